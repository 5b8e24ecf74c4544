package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;

import io.tallow.cli.transfer.CsvFile.Line;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps UTC from being assumed for a file that names another zone. */
final class StatedZone {
  private static final Pattern SPEAKS_OF_ZONE =
      Pattern.compile(
          "(?i)(?<!\\bo)zone|offset|\\b(?:tz|times|time.?stamps?|time (?:is|in)|zeit(?:en|angaben|stempel))\\b");
  private static final Pattern ZONE_COLUMN =
      Pattern.compile(
          "(?i)(?:time|zeit).?zone|(?<!\\p{L})tz(?:id|name|offset)?(?!\\p{L})|(?:utc|gmt).?offset");

  /** Such a column counts only where its cell is plainly a zone. */
  private static final Pattern POSSIBLE_ZONE_COLUMN =
      Pattern.compile("(?i)^$|(?<!\\bo)zone|offset");

  private static final Pattern UTC = Pattern.compile("(?i)(?:Z|UTC|GMT)?[-+0:.]*");

  private final CsvHeader header;
  private final boolean assumesUtc;
  private final List<Integer> zoneColumns;
  private final List<Integer> possibleZoneColumns;
  private final Optional<String> inHeading;
  private final LocalTimes localTimes;

  StatedZone(CsvHeader header, CsvOptions options) {
    this.header = header;
    assumesUtc = options.zone == null && !header.time().isNone();
    zoneColumns = columnsLike(ZONE_COLUMN);
    possibleZoneColumns = columnsLike(POSSIBLE_ZONE_COLUMN);
    inHeading = assumesUtc ? inHeading(header) : Optional.empty();
    localTimes = new LocalTimes(options);
  }

  private List<Integer> columnsLike(Pattern name) {
    return IntStream.range(0, header.names().size())
        .filter(position -> name.matcher(header.names().get(position)).find())
        .boxed()
        .toList();
  }

  /** Any row may be the first without an offset, or the first of summer time. */
  void check(Line row) throws TransferException {
    if (!assumesUtc) {
      return;
    }
    for (int position : zoneColumns) {
      requireUtc(row, position);
    }
    for (int position : possibleZoneColumns) {
      if (ZoneNames.isZone(row.cell(position))) {
        requireUtc(row, position);
      }
    }
    if (inHeading.isPresent() && dependsOnZone(row)) {
      throw new TransferException(
          ("the file's heading says %s, and its times have no offset; give their zone with"
                  + " --zone, such as Europe/Berlin, +01:00 or UTC")
              .formatted(quote(inHeading.get())));
    }
  }

  private static Optional<String> inHeading(CsvHeader header) {
    Stream<String> inCaptions =
        Stream.concat(Stream.of(header.line()), header.units().stream())
            .map(header.time()::text)
            .flatMap(text -> ZoneNames.inCaption(text).stream());
    Stream<String> inTitles =
        header.top().lines().stream()
            .filter(line -> line.number() < header.line().number() || isNoteAboveRows(header, line))
            .map(line -> String.join(" ", line.cells()))
            .flatMap(text ->
                ZoneNames.inProse(text)
                    .or(() ->
                        SPEAKS_OF_ZONE.matcher(text).find()
                            ? ZoneNames.inCaption(text)
                            : Optional.empty())
                    .stream());
    return Stream.concat(inCaptions, inTitles).findFirst();
  }

  private static boolean isNoteAboveRows(CsvHeader header, Line line) {
    return line.number() > header.line().number()
        && line.cell(0).startsWith("#")
        && header.top().below(header.line()).stream()
            .takeWhile(each -> each.number() <= line.number())
            .allMatch(header::isDecoration);
  }

  private void requireUtc(Line row, int position) throws TransferException {
    if (!UTC.matcher(row.cell(position)).matches() && dependsOnZone(row)) {
      throw new TransferException(
          ("line %d: column %s names a zone, %s, and the time has no offset; give --zone, or add"
                  + " the column to --time if it holds offsets such as +01:00")
              .formatted(
                  row.number(), quote(header.names().get(position)), quote(row.cell(position))));
    }
  }

  private boolean dependsOnZone(Line row) {
    return localTimes.read(header.time().text(row)) != null;
  }
}
