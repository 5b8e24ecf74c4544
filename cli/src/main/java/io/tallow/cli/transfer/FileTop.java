package io.tallow.cli.transfer;

import io.tallow.cli.transfer.CsvFile.Line;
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

  static FileTop read(CsvFile file, CsvOptions options) throws IOException {
    var lines = new ArrayList<Line>();
    long header = options.header == null ? 0 : options.header;
    IOException malformed = null;
    try {
      file.read(
          line -> lines.add(line) && (lines.size() < LINES || line.number() < header + LINES));
    } catch (TransferException failure) {
      malformed = failure;
    }
    return new FileTop(
        file, lines, TimeSpelling.candidates(options.timeFormat, ZoneOffset.UTC), malformed);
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
