package io.tallow.cli.transfer;

import io.tallow.cli.transfer.CsvFile.Line;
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

  static boolean areUnits(List<String> cells) {
    return 2 * cells.stream().filter(UNIT.asMatchPredicate()).count() > cells.size();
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
}
