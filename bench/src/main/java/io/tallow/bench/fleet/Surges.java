package io.tallow.bench.fleet;

import static io.tallow.bench.load.TextTable.format;

import io.tallow.bench.fleet.FleetResult.Steady;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Disturbances that are only more load. */
record Surges(
    Load load,
    WriteLoad writes,
    QueryLoad queries,
    ControlRoomLoad controlRoom,
    FleetOptions options) {
  private static final int SURGE_MULTIPLE = 3;
  private static final long NEW_SERIES_TIME = 3 * Clock.SECOND;
  private static final long STRETCH = 5 * Clock.SECOND;
  private static final int HEAVY_QUERIES_AT_ONCE = 32;
  private static final String BESIDE_HOG = "other tenants beside heavy queries";

  /**
   * Capacity is the steady load, scaled up until it would keep all the cores busy, or else the best
   * that a stretch of the surge served.
   */
  String surge(Steady steady) throws IOException {
    load.measurements.beginPhase(_ -> true, "during a surge", "");
    long start = (Clock.second() + 1) * Clock.SECOND;
    raiseTo(SURGE_MULTIPLE);
    Clock.sleepUntil(start + options.surgeSeconds * Clock.SECOND);
    subside();
    double written = multiple(Count.WRITES, steady, start, Clock.now());
    double answered = multiple(Count.QUERIES, steady, start, Clock.now());
    String figure =
        "served %sx the writes and %sx the queries".formatted(format(written), format(answered));
    double busy =
        load.measurements.timeline.rate(Count.NODE_MICROS, steady.start(), steady.end()) / 1e6;
    if (busy == 0) {
      return figure;
    }
    // Requests that queue share work, so a cluster can show a higher capacity than its steady
    // state.
    double best =
        LongStream.iterate(start, from -> from + STRETCH <= Clock.now(), from -> from + STRETCH)
            .mapToDouble(from ->
                (multiple(Count.WRITES, steady, from, from + STRETCH)
                        + multiple(Count.QUERIES, steady, from, from + STRETCH))
                    / 2)
            .max()
            .orElse(0);
    double capacity = Math.min(SURGE_MULTIPLE, Math.max(best, steady.cores() / busy));
    // More of one kind does not make up for starving the other.
    double share = (Math.min(written, capacity) + Math.min(answered, capacity)) / 2 / capacity;
    return "%s: %.0f%% of a capacity of %sx".formatted(figure, 100 * share, format(capacity));
  }

  /** The highest multiple of the load that was held for a whole step, or 0 if not even 1 was. */
  double highest(Consumer<String> progress) throws IOException {
    load.measurements.beginPhase(_ -> true, "while the load was raised", "");
    Timeline timeline = load.measurements.timeline;
    double held = 0;
    for (double multiple = 1; ; multiple += options.highestStep) {
      raiseTo(multiple);
      long start = Clock.now() + NEW_SERIES_TIME;
      long end = start + options.steadySeconds * Clock.SECOND;
      Clock.sleepUntil(end + Sampler.SETTLING);
      double p99 = timeline.percentileMillis(99, start, end);
      progress.accept(
          "%s times the load: p99 %s ms, %s busy cores, and %s of the generator's"
              .formatted(
                  format(multiple),
                  format(p99),
                  format(timeline.rate(Count.NODE_MICROS, start, end) / 1e6),
                  format(timeline.rate(Count.GENERATOR_MICROS, start, end) / 1e6)));
      if (p99 >= options.calmMillis || timeline.most(Count.BEHIND, start, end) > 0) {
        subside();
        return held;
      }
      held = multiple;
    }
  }

  String hog() throws IOException {
    Tenant tenant = load.collectors.getFirst().farm().tenant();
    load.measurements.beginPhase(
        each -> each.farm().tenant().equals(tenant), "the tenant with heavy queries", BESIDE_HOG);
    long end = Clock.now() + options.surgeSeconds * Clock.SECOND;
    var answered = new LongAdder();
    var seeds = new SplittableRandom(options.seed);
    for (int client = 0; client < HEAVY_QUERIES_AT_ONCE; client++) {
      SplittableRandom dice = seeds.split();
      load.start(() -> {
        while (Clock.now() < end) {
          controlRoom.askHeavily(tenant, dice);
          answered.increment();
        }
      });
    }
    Clock.sleepUntil(end);
    return "%d heavy queries; %s".formatted(answered.sum(), harmToOthers(BESIDE_HOG));
  }

  String harmToOthers(String phase) {
    double p99 = load.measurements.p99Millis(phase);
    return "other tenants' p99 %s ms, %sx the usual"
        .formatted(format(p99), format(p99 / load.measurements.p99Millis(null)));
  }

  private double multiple(Count count, Steady steady, long from, long to) {
    Timeline timeline = load.measurements.timeline;
    return timeline.rate(count, from, to) / timeline.rate(count, steady.start(), steady.end());
  }

  private void raiseTo(double multiple) {
    writes.raiseTo(multiple);
    queries.multiplyBy(multiple);
  }

  private void subside() {
    writes.endTwins();
    queries.multiplyBy(1);
  }
}
