package io.tallow.check.bench.fleet;

import static io.tallow.check.bench.load.TextTable.format;

import io.tallow.check.bench.fleet.FleetResult.Steady;
import io.tallow.check.bench.fleet.Timeline.Count;
import io.tallow.check.bench.load.Clock;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;

/** Disturbances that are only more load. Each returns its figure, in words. */
record Surges(
    Load load,
    WriteLoad writes,
    QueryLoad queries,
    ControlRoomLoad controlRoom,
    FleetOptions options) {
  private static final int SURGE_MULTIPLE = 3;
  private static final int HEAVY_QUERIES_AT_ONCE = 32;
  private static final String BESIDE_HOG = "other tenants beside heavy queries";

  /** Capacity is the steady load, scaled up until it would keep all the cores busy. */
  String surge(Steady steady) throws IOException {
    load.measurements.beginPhase(_ -> true, "during a surge", "");
    long start = Clock.now();
    raiseTo(SURGE_MULTIPLE);
    Clock.sleepUntil(start + options.surgeSeconds * Clock.SECOND);
    subside();
    Timeline timeline = load.measurements.timeline;
    ToDoubleFunction<Count> usual = count -> timeline.rate(count, steady.start(), steady.end());
    ToDoubleFunction<Count> served = count -> timeline.rate(count, start, Clock.now());
    double written = served.applyAsDouble(Count.WRITES) / usual.applyAsDouble(Count.WRITES);
    double answered = served.applyAsDouble(Count.QUERIES) / usual.applyAsDouble(Count.QUERIES);
    String figure =
        "served %sx the writes and %sx the queries".formatted(format(written), format(answered));
    double busy = usual.applyAsDouble(Count.NODE_MICROS) / 1e6;
    if (busy == 0) {
      return figure;
    }
    double capacity = Math.min(SURGE_MULTIPLE, steady.cores() / busy);
    // More of one kind does not make up for starving the other.
    double share = (Math.min(written, capacity) + Math.min(answered, capacity)) / 2 / capacity;
    return "%s: %.0f%% of a capacity of %sx".formatted(figure, 100 * share, format(capacity));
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

  private void raiseTo(double multiple) {
    writes.raiseTo(multiple);
    queries.multiplyBy(multiple);
  }

  private void subside() {
    writes.endTwins();
    queries.multiplyBy(1);
  }
}
