package io.tallow.gateway.query;

import io.tallow.wire.GatewayRequest.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The recent requests of all gateways that answered, added up. */
final class ClusterTraffic {
  private static final double INTERVAL_SECONDS = (double) RecentTraffic.INTERVAL.toSeconds();

  /** Requests of one kind, over so many seconds. */
  record Rates(Tally tally, double seconds) {
    double requests() {
      return tally.requests() / seconds;
    }

    double errors() {
      return tally.errors() / seconds;
    }

    double samples() {
      return tally.samples() / seconds;
    }
  }

  /** One kind's requests in the interval that begins at a time. */
  record Moment(long nanos, String kind, Rates rates, long gateways, @Nullable Long missing) {}

  private final List<Traffic> answers;
  private final @Nullable Integer asked;
  private final long currentInterval;
  private final int intervals;
  private final Map<RecentTraffic.Key, Tally> sums = new HashMap<>();

  ClusterTraffic(OtherGateways.Answers<Traffic> all, long currentInterval) {
    answers = all.given();
    asked = all.asked();
    this.currentInterval = currentInterval;
    intervals = answers.stream().mapToInt(Traffic::intervals).max().orElse(0);
    answers.forEach(answer ->
        answer
            .loads()
            .forEach(load -> RecentTraffic.sum(sums, load.group(), load.kind()).add(load)));
  }

  /** For answers by interval. The oldest comes first. */
  List<Moment> moments() {
    List<Moment> moments = new ArrayList<>();
    for (int age = intervals; age >= 1; age--) {
      long nanos = (currentInterval - age) * RecentTraffic.INTERVAL.toNanos();
      for (String kind : Latencies.Kind.TRAFFIC) {
        var rates = new Rates(RecentTraffic.sum(sums, age, kind), INTERVAL_SECONDS);
        moments.add(new Moment(nanos, kind, rates, gatewaysCovering(age), missingAt(age)));
      }
    }
    return moments;
  }

  /** For answers by database. */
  Rates of(long databaseId, Latencies.Kind kind) {
    return new Rates(
        RecentTraffic.sum(sums, databaseId, kind.traffic),
        Math.max(1, intervals) * INTERVAL_SECONDS);
  }

  /**
   * For answers by database: how many gateways lack some of the time, or null if that is unknown.
   */
  @Nullable Long missing() {
    return missingAt(intervals);
  }

  private @Nullable Long missingAt(int age) {
    return asked == null ? null : asked - gatewaysCovering(age);
  }

  private long gatewaysCovering(int age) {
    return answers.stream().filter(answer -> answer.intervals() >= age).count();
  }
}
