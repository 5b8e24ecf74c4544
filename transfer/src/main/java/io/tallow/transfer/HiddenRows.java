package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import io.tallow.transfer.CsvFile.Line;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses rows that would vanish without a word: into a quoted cell, or above the header. */
record HiddenRows(CsvHeader header, CsvOptions options) {
  void check(Line line) throws TransferException {
    if (!options.multiline && line.spansLines() && swallowsRows(line)) {
      throw new TransferException(
          ("line %d: a quoted cell runs on over lines that look like rows; is a quote missing?"
                  + " --no-quotes reads quotes as plain text, and --multiline accepts such cells")
              .formatted(line.number()));
    }
    if (options.header == null && line.number() < header.line().number() && isMeasurement(line)) {
      throw new TransferException(
          ("line %d looks like a row, but stands above the column names in line %d; split the file,"
                  + " or give --header %2$d to leave out all that is above")
              .formatted(line.number(), header.line().number()));
    }
  }

  /** Splits the record as if its quotes were not there, and counts the rows that appear. */
  private boolean swallowsRows(Line record) {
    String separator = String.valueOf(header.file().separator());
    long rows =
        record.cells().stream()
            .map(cell ->
                mayHideRows(cell) ? cell : cell.replace(separator, ".").replaceAll("\\R", " "))
            .collect(joining(separator))
            .lines()
            .map(text -> new Line(0, List.of(text.split(Pattern.quote(separator), -1))))
            .filter(this::isDated)
            .count();
    return rows > (isDated(record) ? 1 : 0);
  }

  /** An export puts an apostrophe before text that looks like rows. */
  private boolean mayHideRows(String cell) {
    return CsvFile.hasLineBreak(cell) && !TextCell.isGuarded(cell);
  }

  private boolean isMeasurement(Line line) {
    return isDated(line)
        && !line.cell(0).startsWith("#")
        && (line.filledCells() >= header.line().filledCells()
            || line.cells().stream().anyMatch(NumberStyle::isNumber));
  }

  private boolean isDated(Line line) {
    if (header.time().isNone()) {
      return line.cells().size() > 1 && line.cells().size() == header.names().size();
    }
    return line.cells().size() > 1 && header.top().isTime(header.time().text(line));
  }
}
