package io.tallow.coordinator.time;

import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * What time it is, by the middle of the hosts' wall clocks. Each clock is kept as its offset from
 * this process's monotonic time. A lone host has only its own past to compare with.
 */
public final class HostClocks {
  /** One wrong clock puts neither end on the wrong side of the true time. */
  public record Range(long earliest, long latest) {
    static final Range UNKNOWN = new Range(Probe.UNKNOWN_TIME, Probe.UNKNOWN_TIME);
  }

  /** An older reading may be of a clock that has since been set right. */
  private static final Duration FRESHNESS = Duration.ofSeconds(5);

  private static final Duration SORTING_PERIOD = Duration.ofMillis(100);

  /** A lone host's clock is followed at once if it moves by less. */
  private static final Duration LEAST_JUMP = Duration.ofSeconds(1);

  /** A jump that lasts was a correction, and ignoring it for good would stop all expiry. */
  private static final Duration UNTIL_A_JUMP_COUNTS = Duration.ofDays(1);

  private record Reading(long offset, long at) {}

  private final Loop loop;
  private final Map<String, Reading> others = new HashMap<>();
  private long[] sorted = {};
  private long sortedAt;
  private boolean unsortedHost;
  private Reading steady;
  private boolean jumped;
  private long jumpedAt;
  private long reached = Long.MIN_VALUE;

  public HostClocks(Loop loop) {
    this.loop = loop;
    steady = read(loop.wallNanos());
  }

  void heard(String otherHost, long wallNanos) {
    if (wallNanos != Probe.UNKNOWN_TIME && others.put(otherHost, read(wallNanos)) == null) {
      unsortedHost = true;
    }
  }

  /** Notes the leader's time, so that this coordinator does not turn it back once it leads. */
  public void follow(long leadersTime) {
    if (leadersTime != Probe.UNKNOWN_TIME) {
      reached = leadersTime;
    }
  }

  /** Notes a time by which a node hides rows. An earlier leader may have told it that time. */
  void noteReached(long nanos) {
    reached = Math.max(reached, nanos);
  }

  /** It is unknown until another host has answered. While none does, the last time runs on. */
  Range amongHosts() {
    long now = loop.nanoTime();
    if (unsortedHost || now - sortedAt > SORTING_PERIOD.toNanos()) {
      sort();
    }
    if (sorted.length == 0) {
      return Range.UNKNOWN;
    }
    return between(now + sorted[(sorted.length - 1) / 2], now + sorted[sorted.length / 2]);
  }

  private void sort() {
    Reading own = read(loop.wallNanos());
    others.values().removeIf(reading -> own.at() - reading.at() > FRESHNESS.toNanos());
    if (!others.isEmpty()) {
      LongStream offsets = others.values().stream().mapToLong(Reading::offset);
      sorted = LongStream.concat(offsets, LongStream.of(own.offset())).sorted().toArray();
    }
    sortedAt = own.at();
    unsortedHost = false;
  }

  /** Spans this host's clock, and what that would say had it not jumped. */
  Range alone() {
    Reading own = read(loop.wallNanos());
    Duration jump = Duration.ofNanos(own.offset() - steady.offset());
    if (jump.abs().compareTo(LEAST_JUMP) < 0
        || (jumped && own.at() - jumpedAt > UNTIL_A_JUMP_COUNTS.toNanos())) {
      steady = own;
      jumped = false;
    } else if (!jumped) {
      jumped = true;
      jumpedAt = own.at();
      LoggerFactory.getLogger(HostClocks.class)
          .warn(
              "The clock has jumped by {} s. For a day, or until a restart, rows expire by the earlier time",
              jump.toSeconds());
    }
    return between(
        own.at() + Math.min(own.offset(), steady.offset()),
        own.at() + Math.max(own.offset(), steady.offset()));
  }

  /** What has expired stays so, unless even the later clock goes back. */
  private Range between(long earlier, long later) {
    reached = Math.clamp(reached, earlier, later);
    return new Range(reached, later);
  }

  private Reading read(long wallNanos) {
    long now = loop.nanoTime();
    return new Reading(wallNanos - now, now);
  }
}
