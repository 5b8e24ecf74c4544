package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Timestamps;
import io.tallow.sql.api.Digits;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;

/**
 * Writes times of whole seconds as text. A series mostly rises, so the date and the offset are
 * spelled once and kept until midnight or the next clock change.
 */
final class TimeWriter {
  private static final int CLOCK_START = "2025-01-13 ".length();
  private static final int CLOCK_END = "2025-01-13 00:00:00".length();
  private static final int SECONDS_A_DAY = 86_400;

  private final ZoneId zone;
  private byte[] model = new byte[0];
  private long from;
  private long until;
  private int clockAtFrom;

  TimeWriter(ZoneId zone) {
    this.zone = zone;
  }

  void write(long second, ByteSink output) {
    if (second < from || second >= until) {
      spell(second);
    }
    output.put(model, 0, CLOCK_START);
    int clock = clockAtFrom + (int) (second - from);
    output.resize(Digits.writeClock(clock, output.reserve(CLOCK_END), output.size()));
    output.put(model, CLOCK_END, model.length - CLOCK_END);
  }

  private void spell(long second) {
    Instant time = Instant.ofEpochSecond(second);
    model = Timestamps.format(second * Timestamps.SECOND, zone).getBytes(US_ASCII);
    from = second;
    clockAtFrom = time.atZone(zone).toLocalTime().toSecondOfDay();
    ZoneOffsetTransition change = zone.getRules().nextTransition(time);
    until =
        Math.min(
            second - clockAtFrom + SECONDS_A_DAY,
            change == null ? Long.MAX_VALUE : change.toEpochSecond());
  }
}
