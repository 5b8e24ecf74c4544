package io.tallow.transfer;

import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognises the times that carry no zone of their own. */
final class LocalTimes {
  private final List<TimeSpelling> inUtc;
  private final List<TimeSpelling> elsewhere;

  LocalTimes(CsvOptions options) {
    inUtc = TimeSpelling.candidates(options.timeFormat, ZoneOffset.UTC);
    elsewhere = TimeSpelling.candidates(options.timeFormat, ZoneOffset.MAX);
  }

  /** One reading of the text in UTC, or null if it is no time or the same in every zone. */
  @Nullable Moment read(String text) {
    List<Moment> readings = TimeSpelling.readings(inUtc, text);
    return readings.isEmpty() || readings.equals(TimeSpelling.readings(elsewhere, text))
        ? null
        : readings.getFirst();
  }
}
