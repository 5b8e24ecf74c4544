package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps UTC from being assumed for a file that names another zone. */
final class StatedZone {
  private final CsvHeader header;
  private final List<ZoneColumn> columns;
  private final Optional<String> inHeading;
  private final LocalTimes localTimes;
  private final boolean assumesUtc;
  private boolean assumed;
  private int lastLength;

  StatedZone(CsvHeader header, CsvOptions options, List<Integer> tags) {
    this.header = header;
    assumesUtc = options.zone == null && !header.time().isNone();
    columns = assumesUtc ? ZoneColumn.allOf(header, options, tags) : List.of();
    inHeading = assumesUtc ? inHeading(header, options.hasTypeLine) : Optional.empty();
    localTimes = new LocalTimes(options);
  }

  /** Any row may be the first without an offset, or the first of summer time. */
  void check(Line row) throws TransferException {
    if (assumesUtc && !assumed) {
      // Reading every time twice is slow, and one that loses its offset changes its length.
      int length = header.time().text(row).length();
      assumed = length != lastLength && dependsOnZone(row);
      lastLength = length;
    }
    for (ZoneColumn column : columns) {
      if (column.observe(row, this::dependsOnZone)) {
        column.requireUtc();
      }
    }
    if (inHeading.isPresent() && dependsOnZone(row)) {
      throw new TransferException(
          ("the file's heading says %s, and its times have no offset; give their zone with"
                  + " --zone, such as Europe/Berlin, +01:00 or UTC")
              .formatted(quote(inHeading.get())));
    }
  }

  /** Whether a row's time was taken for UTC for want of an offset and of the option. */
  boolean assumedUtc() {
    return assumed;
  }

  /** Some columns tell only once all their cells are known. */
  void checkColumns() throws TransferException {
    for (ZoneColumn column : columns) {
      column.requireUtc();
    }
  }

  private static Optional<String> inHeading(CsvHeader header, boolean hasTypeLine) {
    Stream<String> inCaptions =
        Stream.concat(Stream.of(header.line()), header.units().stream())
            .map(header.time()::text)
            .flatMap(text -> ZoneNames.inHeading(text).stream());
    List<Line> titles =
        header.top().lines().stream()
            .skip(hasTypeLine ? 1 : 0)
            .filter(line -> line.number() < header.line().number() || isNoteAboveRows(header, line))
            .toList();
    boolean saysUtc = ZoneNames.saysUtc(header.time().text(header.line()));
    return inCaptions.findFirst().or(() -> ZoneTitles.in(titles, saysUtc));
  }

  private static boolean isNoteAboveRows(CsvHeader header, Line line) {
    return line.number() > header.line().number()
        && line.cell(0).startsWith("#")
        && header.top().below(header.line()).stream()
            .takeWhile(each -> each.number() <= line.number())
            .allMatch(header::isDecoration);
  }

  private boolean dependsOnZone(Line row) {
    return localTimes.read(header.time().text(row)) != null;
  }
}
