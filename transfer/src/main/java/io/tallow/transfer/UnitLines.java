package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import io.tallow.transfer.HeaderSearch.Candidate;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognises the lines of units and the like that loggers put between the names and the rows. */
final class UnitLines {
  private static final Pattern UNIT =
      Pattern.compile(
          "(?i)\\[.*]|\\(.*\\)|[kmg]?(?:w|wh|v|va|var|varh|a|hz|pa|bar|nm|j)|hpa|[kcm]?m|m?s|sec|min|h|k"
              + "|kg|rpm|pp[mb]|db|volts|deg(?:rees)?\\h?[cf]?|\\u00B0\\h?[cf]?|%|-"
              + "|(?:[kcm]?m|k?w|k?g|l|1|m[3\\u00B3])/[\\w^\\u00B2\\u00B3]{1,4}|avg|smp|std|tot|rn");

  private UnitLines() {}

  static boolean isUnit(String cell) {
    return UNIT.matcher(cell).matches();
  }

  static boolean areUnits(List<String> cells) {
    return 2 * cells.stream().filter(UnitLines::isUnit).count() > cells.size();
  }

  /**
   * The lines under the header that say more about its columns. They have no time, and words where
   * rows have numbers. Unless the header is certain they must read as units, since the names might
   * otherwise be among them.
   */
  static List<Line> under(FileTop top, Line header, TimeColumns time, boolean headerIsCertain) {
    List<Line> rows = top.rows(header, time);
    List<Integer> numeric =
        IntStream.range(0, header.cells().size())
            .filter(at -> !time.contains(at))
            .filter(at -> rows.stream().anyMatch(row -> NumberStyle.isNumber(row.cell(at))))
            .boxed()
            .toList();
    return top.below(header).stream()
        .filter(line -> line.filledCells() > 0)
        .takeWhile(line -> {
          String timeCell = time.text(line).strip();
          List<String> words =
              numeric.stream().map(line::cell).filter(cell -> !cell.isEmpty()).toList();
          return !top.isTime(timeCell)
              && (timeCell.isEmpty() || !Character.isDigit(timeCell.charAt(0)))
              && !words.isEmpty()
              && words.stream().noneMatch(NumberStyle::isNumber)
              && (areUnits(words) || (headerIsCertain && !TimeChoice.isTimeName(timeCell)));
        })
        .toList();
  }

  /**
   * A title can be as wide as the rows, with the names under it as a comment or looking like units.
   * Where both lines could be the names, only the user or an existing table can choose.
   */
  static void requireNotToBeTitle(CsvHeader header, Candidate names, ColumnClaims claims)
      throws TransferException {
    Line line = names.line();
    for (Line below : header.top().below(line)) {
      if (!header.isDecoration(below)) {
        return;
      }
      boolean mayBeNames = header.units().contains(below) || isCommentLike(below, line);
      if (mayBeNames
          && (couldSwap(header, names, below, claims) || isOpen(header, names, below, claims))) {
        throw unclear(line, below);
      }
    }
  }

  /**
   * Whether the lower line qualifies as the names too: its cells differ from each other, and either
   * it names the time or the upper line holds a value, such as a number or a weekday.
   */
  private static boolean couldSwap(
      CsvHeader header, Candidate names, Line below, ColumnClaims claims) {
    List<String> upper = names.valueNames();
    List<String> lower = below.cells().stream().filter(cell -> !cell.isBlank()).toList();
    if (upper.stream().allMatch(claims::isColumn) || Set.copyOf(lower).size() < lower.size()) {
      return false;
    }
    String timeCell = header.time().text(below);
    boolean namesTime = isComment(below) ? TimeWords.nameATime(timeCell) : mayBeAName(timeCell);
    // Campbell's loggers write TS as the unit of their times.
    return (namesTime && !timeCell.equals("TS"))
        || upper.stream().anyMatch(name -> name.matches("\\d[^_]*"))
        || TimeWords.nameADayOrMonth(upper.getFirst());
  }

  /**
   * Where the upper line does not head the time, units may be the names if only it is a comment, or
   * they have a name in that place or name the table's columns.
   */
  private static boolean isOpen(
      CsvHeader header, Candidate names, Line below, ColumnClaims claims) {
    boolean yields =
        TimeWords.nameATime(header.time().text(below))
            && names.timeColumns().stream().map(names.line()::cell).noneMatch(TimeWords::nameATime);
    if ((names.headsItsTime() && !yields)
        || TimeWords.nameATime(header.time().text(names.line()))) {
      return false;
    }
    if (!header.units().contains(below)) {
      return header.units().isEmpty() && !names.valueNames().stream().allMatch(claims::isColumn);
    }
    return below.equals(header.units().getFirst())
        && ((isComment(names.line()) && !isComment(below))
            || mayBeAName(header.time().text(below))
            || below.cells().stream().anyMatch(claims::isColumn));
  }

  /** A line of units has a format or a zone above the times, or nothing. */
  private static boolean mayBeAName(String timeCell) {
    return TimeWords.nameATime(timeCell)
        || (!TimeWords.areAll(timeCell) && ZoneNames.inHeading(timeCell).isEmpty());
  }

  private static boolean isComment(Line line) {
    return line.cell(0).startsWith("#");
  }

  /** Names that read as units may be those of a comment above them. */
  static void requireNotToBeUnits(Candidate names, ColumnClaims claims) throws TransferException {
    Line line = names.line();
    if (!areUnits(names.valueNames()) || names.valueNames().stream().allMatch(claims::isColumn)) {
      return;
    }
    for (Line above : names.top().lines().reversed()) {
      if (above.number() >= line.number() || above.filledCells() == 0) {
        continue;
      }
      if (!isComment(above)) {
        return;
      }
      if (isCommentLike(above, line)) {
        throw unclear(above, line);
      }
    }
  }

  /**
   * A comment with a word for each name. It is prose if only it has spaces after its separators,
   * and it does not start like the heading of a time.
   */
  private static boolean isCommentLike(Line comment, Line names) {
    return isComment(comment)
        && comment.filledCells() == names.filledCells()
        && !comment.cells().equals(names.cells())
        && comment.cells().stream().noneMatch(NumberStyle::isNumber)
        && (isSpaced(names) || !isSpaced(comment) || TimeWords.mayNameATime(comment.cell(0)));
  }

  static boolean isSpaced(Line line) {
    return line.cells().stream().skip(1).allMatch(cell -> cell.startsWith(" "));
  }

  private static TransferException unclear(Line upper, Line lower) {
    return new TransferException(
        ("line %d may be a title, or the names with units or a remark under them (%s); give"
                + " --header %d if the names are in line %3$d, or else --header %1$d")
            .formatted(upper.number(), quote(String.join(",", lower.cells())), lower.number()));
  }
}
