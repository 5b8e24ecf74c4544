package io.tallow.check.bench.fleet;

import io.tallow.check.bench.fleet.FleetResult.Fault;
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
    of(due / Clock.SECOND).recordValue(Math.max(0, answered - due));
  }

  Map<Long, byte[]> pack() {
    return FleetResult.pack(bySecond);
  }

  void add(Map<Long, byte[]> packed) {
    packed.forEach((second, times) -> of(second).add(FleetResult.unpack(times)));
  }

  private Histogram of(long second) {
    return bySecond.computeIfAbsent(second, _ -> new SynchronizedHistogram(2));
  }

  /** Of all requests that were due while the fault lasted. */
  double p99Millis(Fault fault) {
    return p99Millis(fault.start(), fault.end());
  }

  private double p99Millis(long from, long to) {
    var all = new Histogram(2);
    for (long second = from / Clock.SECOND; second <= to / Clock.SECOND; second++) {
      all.add(bySecond.getOrDefault(second, new Histogram(2)));
    }
    return all.getValueAtPercentile(99) / 1e3;
  }

  /** The seconds until the end of the last second whose p99 was 100 ms or more. */
  double secondsUntilCalm(Fault fault) {
    long from = fault.start();
    long to = fault.end();
    for (long second = to / Clock.SECOND; second >= from / Clock.SECOND; second--) {
      if (p99Millis(second * Clock.SECOND, second * Clock.SECOND) * 1e3 >= CALM_MICROS) {
        return (Math.min(to, (second + 1) * Clock.SECOND) - from) / 1e6;
      }
    }
    return 0;
  }
}
