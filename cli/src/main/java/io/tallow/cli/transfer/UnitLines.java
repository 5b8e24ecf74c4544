package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;

import io.tallow.cli.transfer.CsvFile.Line;
import io.tallow.cli.transfer.HeaderSearch.Candidate;
import java.util.List;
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
   * Columns may be called kW, so a line of units can be the names, under a title. That is open if
   * the line above does not name its time, and is a comment, or this one has a name in that place
   * or names the table's columns.
   */
  static void requireNotToBeNames(CsvHeader header, ColumnClaims claims) throws TransferException {
    Line names = header.line();
    if (header.units().isEmpty() || TimeWords.nameATime(header.time().text(names))) {
      return;
    }
    Line units = header.units().getFirst();
    String timeCell = header.time().text(units);
    if (names.cell(0).startsWith("#")
        || TimeWords.nameATime(timeCell)
        || (!TimeWords.areAll(timeCell) && ZoneNames.inHeading(timeCell).isEmpty())
        || units.cells().stream().anyMatch(claims::isColumn)) {
      throw unclear(names, units);
    }
  }

  /**
   * Names that read as units may be those of a comment above them, if it has a word for each. It is
   * prose if only it has spaces after its separators.
   */
  static void requireNotToBeUnits(Candidate names, ColumnClaims claims) throws TransferException {
    Line line = names.line();
    if (!areUnits(names.valueNames()) || names.valueNames().stream().allMatch(claims::isColumn)) {
      return;
    }
    for (Line above : names.top().lines()) {
      if (above.number() == line.number() - 1
          && above.cell(0).startsWith("#")
          && above.filledCells() == line.filledCells()
          && above.cells().stream().noneMatch(NumberStyle::isNumber)
          && (isSpaced(line) || !isSpaced(above))) {
        throw unclear(above, line);
      }
    }
  }

  private static boolean isSpaced(Line line) {
    return line.cells().stream().skip(1).allMatch(cell -> cell.startsWith(" "));
  }

  private static TransferException unclear(Line upper, Line lower) {
    return new TransferException(
        ("line %d may be a title, or the names with their units under them (%s); give --header %d"
                + " if the names are in line %3$d, or else --header %1$d")
            .formatted(upper.number(), quote(String.join(",", lower.cells())), lower.number()));
  }
}
