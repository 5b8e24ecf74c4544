package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;

import io.tallow.cli.transfer.CsvFile.Line;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps UTC from being assumed for a file that names another zone. */
final class StatedZone {
  private static final Pattern SPEAKS_OF_ZONE = Pattern.compile("(?i)zone|offset|\\btz\\b");
  private static final Pattern ZONE_COLUMN =
      Pattern.compile(
          "(?i)(?:(?:time|zeit).?zone|tz)(?:.?(?:id|name|offset))?|(?:utc|gmt).?offset");
  private static final Pattern UTC = Pattern.compile("(?i)(?:Z|UTC|GMT)?[-+0:.]*");

  private StatedZone() {}

  static void check(CsvHeader header, CsvOptions options) throws TransferException {
    if (options.zone != null || !dependsOnZone(header, options)) {
      return;
    }
    checkColumns(header);
    Stream<String> inCaptions =
        Stream.concat(Stream.of(header.line()), header.units().stream())
            .map(header.time()::text)
            .flatMap(text -> ZoneNames.inCaption(text).stream());
    Stream<String> inTitles =
        header.top().lines().stream()
            .filter(line -> line.number() < header.line().number())
            .map(line -> String.join(" ", line.cells()))
            .flatMap(text ->
                ZoneNames.inProse(text)
                    .or(() ->
                        SPEAKS_OF_ZONE.matcher(text).find()
                            ? ZoneNames.inCaption(text)
                            : Optional.empty())
                    .stream());
    Optional<String> zone = Stream.concat(inCaptions, inTitles).findFirst();
    if (zone.isPresent()) {
      throw new TransferException(
          ("the file's heading says %s, and its times have no offset; give their zone with"
                  + " --zone, such as Europe/Berlin, +01:00 or UTC")
              .formatted(quote(zone.get())));
    }
  }

  private static void checkColumns(CsvHeader header) throws TransferException {
    for (String name : header.names().stream().filter(ZONE_COLUMN.asMatchPredicate()).toList()) {
      int position = header.names().indexOf(name);
      if (header.top().rows(header.line(), header.time()).stream()
          .anyMatch(row -> !UTC.matcher(row.cell(position)).matches())) {
        throw new TransferException(
            ("column %s names a zone, and the times have no offset; give --zone, or add the column"
                    + " to --time if it holds offsets such as +01:00")
                .formatted(quote(name)));
      }
    }
  }

  private static boolean dependsOnZone(CsvHeader header, CsvOptions options) {
    List<Line> rows = header.top().rows(header.line(), header.time());
    if (rows.isEmpty()) {
      return false;
    }
    String text = header.time().text(rows.getFirst());
    return !Objects.equals(
        readings(text, options, ZoneOffset.UTC), readings(text, options, ZoneOffset.MAX));
  }

  private static List<Moment> readings(String text, CsvOptions options, ZoneOffset zone) {
    return TimeSpelling.candidates(options.timeFormat, zone).stream()
        .flatMap(spelling -> Stream.ofNullable(spelling.read(text)))
        .toList();
  }
}
