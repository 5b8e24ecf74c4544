package io.tallow.transfer;

import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first lines of a file under one separator, from which its layout is worked out.
 *
 * @param malformed what ended the reading early. Under a wrong separator, anything may.
 */
record FileTop(
    CsvFile file, List<Line> lines, List<TimeSpelling> spellings, @Nullable IOException malformed) {
  private static final int LINES = 200;

  /** Loggers write their settings first, so the top reaches further while it has few rows. */
  private static final int MOST_LINES = 5_000;

  private static final int MOST_CHARACTERS = 1 << 20;
  private static final int ENOUGH_ROWS = 100;

  static FileTop read(CsvFile file, CsvOptions options) throws IOException {
    var top =
        new FileTop(
            file,
            new ArrayList<>(),
            TimeSpelling.candidates(options.timeFormat, ZoneOffset.UTC),
            null);
    long header = options.header == null ? 0 : options.header;
    try {
      file.read(
          new CsvFile.Visitor() {
            long characters;
            int rows;

            @Override
            public boolean visit(Line line) {
              top.lines.add(line);
              characters += line.cells().stream().mapToLong(cell -> 1 + cell.length()).sum();
              rows += line.cells().stream().map(String::strip).anyMatch(top::isTime) ? 1 : 0;
              return top.lines.size() < LINES
                  || line.number() < header + LINES
                  || (options.header == null
                      && rows < ENOUGH_ROWS
                      && top.lines.size() < MOST_LINES
                      && characters < MOST_CHARACTERS);
            }
          });
      return top;
    } catch (TransferException failure) {
      return new FileTop(file, top.lines, top.spellings, failure);
    }
  }

  boolean isTime(String text) {
    return TimeSpelling.anyReads(spellings, text);
  }

  /** The positions of the cells that are times. */
  List<Integer> times(Line line) {
    return IntStream.range(0, line.cells().size())
        .filter(position -> isTime(line.cell(position)))
        .boxed()
        .toList();
  }

  List<Line> below(Line line) {
    return lines.stream().filter(each -> each.number() > line.number()).toList();
  }

  /** The lines below a header that have a time in these columns. */
  List<Line> rows(Line header, TimeColumns time) {
    return below(header).stream().filter(line -> isTime(time.text(line))).toList();
  }
}
