package io.tallow.check.bench.fleet;

import io.tallow.check.bench.load.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** The latencies of all requests, by the second in which they were due. Thread-safe. */
final class Turmoil {
  private static final long CALM_MICROS = 100_000;

  private final Map<Long, Histogram> bySecond = new ConcurrentHashMap<>();

  void record(long due, long answered) {
    bySecond
        .computeIfAbsent(due / Clock.SECOND, _ -> new SynchronizedHistogram(2))
        .recordValue(Math.max(0, answered - due));
  }

  double p99Millis(long from, long to) {
    var all = new Histogram(2);
    for (long second = from / Clock.SECOND; second <= to / Clock.SECOND; second++) {
      all.add(bySecond.getOrDefault(second, new Histogram(2)));
    }
    return all.getValueAtPercentile(99) / 1e3;
  }

  /** The seconds until the end of the last second whose p99 was 100 ms or more. */
  double secondsUntilCalm(long from, long to) {
    for (long second = to / Clock.SECOND; second >= from / Clock.SECOND; second--) {
      if (p99Millis(second * Clock.SECOND, second * Clock.SECOND) * 1e3 >= CALM_MICROS) {
        return (Math.min(to, (second + 1) * Clock.SECOND) - from) / 1e6;
      }
    }
    return 0;
  }
}
