package io.tallow.coordinator.time;

import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What time it is, by the middle of the hosts' wall clocks. Each clock is kept as its offset from
 * this process's monotonic time.
 */
public final class HostClocks {
  /** One wrong clock puts neither end on the wrong side of the true time. */
  public record Range(long earliest, long latest) {
    static final Range UNKNOWN = new Range(Probe.UNKNOWN_TIME, Probe.UNKNOWN_TIME);
  }

  /** An older reading may be of a clock that has since been set right. */
  private static final Duration FRESHNESS = Duration.ofSeconds(5);

  private static final Duration SORTING_PERIOD = Duration.ofMillis(100);

  private record Reading(long offset, long at) {}

  private final Loop loop;
  private final Map<String, Reading> others = new HashMap<>();
  private long[] sorted = {};
  private long sortedAt;
  private boolean unsortedHost;
  private @Nullable Reading followed;
  private long reached = Long.MIN_VALUE;

  public HostClocks(Loop loop) {
    this.loop = loop;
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
      followed = read(leadersTime);
    }
  }

  /** Returns what the last leader's time would be by now, which shows that it has not leapt. */
  long followedTime() {
    return followed == null ? Probe.UNKNOWN_TIME : loop.nanoTime() + followed.offset();
  }

  /** Notes a time by which a node hides rows. An earlier leader may have told it that time. */
  void noteReached(long nanos) {
    reached = Math.max(reached, nanos);
  }

  /** For when nothing can have expired by it, as by the wrong clock of a cluster's first host. */
  void forgetReached() {
    reached = Long.MIN_VALUE;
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
