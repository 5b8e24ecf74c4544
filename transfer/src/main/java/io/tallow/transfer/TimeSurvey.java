package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Narrows the spellings of a time column down to those that fit every row. */
final class TimeSurvey {
  // Nanoseconds since 1970 must fit in 64 bits.
  private static final Instant EARLIEST = Instant.EPOCH.plusNanos(Long.MIN_VALUE + 2);
  private static final Instant LATEST = Instant.EPOCH.plusNanos(Long.MAX_VALUE - 1);

  private static final Pattern UNIX_HEADING =
      Pattern.compile("(?i)unix|epoch|posix|(?<!\\p{L})(?:s|secs?|seconds)(?!\\p{L})");

  /** Ten digits that read as Unix seconds may spell a date too. */
  private static final List<TimeSpelling> LIKE_UNIX_TIME =
      Stream.of("ddMMyyyyHH", "MMddyyyyHH", "yyMMddHHmm")
          .flatMap(pattern -> TimeSpelling.candidates(pattern, ZoneOffset.UTC).stream())
          .toList();

  private List<TimeSpelling> spellings;
  private List<TimeSpelling> rivals;
  private @Nullable String previous;
  private @Nullable String firstAmbiguous;
  private @Nullable String firstRivalled;
  private boolean hasRepeatedHour;

  TimeSurvey(List<TimeSpelling> spellings, String heading) {
    this.spellings = spellings;
    rivals =
        spellings.size() > 1 && !UNIX_HEADING.matcher(heading).find() ? LIKE_UNIX_TIME : List.of();
  }

  /** Returns false, and learns nothing, if no remaining spelling reads the cell. */
  boolean accepts(String cell, long line) {
    if (cell.equals(previous)) {
      return true;
    }
    var readings = new LinkedHashMap<TimeSpelling, Moment>();
    for (TimeSpelling spelling : spellings) {
      Moment time = spelling.read(cell);
      if (time != null && !time.earlier().isBefore(EARLIEST) && !time.later().isAfter(LATEST)) {
        hasRepeatedHour |= time.isRepeated();
        readings.put(spelling, time);
      }
    }
    if (readings.isEmpty()) {
      return false;
    }
    previous = cell;
    spellings = List.copyOf(readings.keySet());
    if (firstAmbiguous == null && Set.copyOf(readings.values()).size() > 1) {
      firstAmbiguous = "line %d: %s".formatted(line, quote(cell));
    }
    if (!rivals.isEmpty()) {
      boolean unix = spellings.getFirst().name().equals(TimeSpelling.UNIX_TIME);
      rivals = rivals.stream().filter(rival -> unix && isRecent(rival.read(cell))).toList();
      firstRivalled =
          firstRivalled == null ? "line %d: %s".formatted(line, quote(cell)) : firstRivalled;
    }
    return true;
  }

  private static boolean isRecent(@Nullable Moment time) {
    int year = time == null ? 0 : time.earlier().atZone(ZoneOffset.UTC).getYear();
    return year >= 1970 && year < 2100;
  }

  boolean hasRepeatedHour() {
    return hasRepeatedHour;
  }

  TimeSpelling conclusion() throws TransferException {
    if (spellings.size() > 1 && firstAmbiguous != null) {
      throw new TransferException(
          "%s can be read in more than one way, and no row tells which; give --time-format %s"
              .formatted(
                  firstAmbiguous,
                  spellings.stream().map(TimeSpelling::name).collect(joining(" or "))));
    }
    if (!rivals.isEmpty() && firstRivalled != null) {
      throw new TransferException(
          "%s may be Unix time or a date, and no row tells which; give --time-format s or %s"
              .formatted(
                  firstRivalled, rivals.stream().map(TimeSpelling::name).collect(joining(" or "))));
    }
    return spellings.getFirst();
  }
}
