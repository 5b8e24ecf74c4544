package io.tallow.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tallow.wire.GatewayRequest.ListTraffic;
import io.tallow.wire.GatewayRequest.Traffic;
import io.tallow.wire.Token;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecentTrafficTest {
  private long now;
  private final RecentTraffic recent = new RecentTraffic(() -> now);

  @Test
  void percentilesOfAddedTalliesAreWithinThirteenPercent() {
    var quick = new Tally();
    var slow = new Tally();
    for (int millis = 1; millis <= 1000; millis++) {
      (millis <= 900 ? quick : slow).count(millis * 1_000_000L, false);
    }
    quick.add(slow.toLoad(1, "write"));

    assertThat(quick.percentileMillis(0.5)).isCloseTo(500, withinPercentage(13));
    assertThat(quick.percentileMillis(0.99)).isCloseTo(990, withinPercentage(13));
    assertThat(new Tally().percentileMillis(0.5)).isNull();
  }

  @Test
  void reportsOnlyWholeIntervalsAndForgetsOldOnes() {
    run(200, 2);
    recent.of(1, "write").count(1, false);

    assertThat(requests(recent.read(new ListTraffic(Token.ALL_DATABASES, false)))).isEqualTo(360);
    assertThat(requests(recent.read(new ListTraffic(1, false)))).isEqualTo(180);
    assertThat(requests(recent.read(new ListTraffic(1, true)))).isEqualTo(12);
  }

  @Test
  void manyTenantsShortenEachOnesHistoryButNotTheClusters() {
    int tenants = RecentTraffic.MOST_TALLIES / 10;
    run(30, tenants);

    Traffic own = recent.read(new ListTraffic(1, false));
    assertThat(own.intervals()).isEqualTo(11);
    assertThat(requests(own)).isEqualTo(11);
    assertThat(requests(recent.read(new ListTraffic(Token.ALL_DATABASES, false))))
        .isEqualTo(30 * tenants);
  }

  private void run(int intervals, int tenants) {
    for (int interval = 0; interval < intervals; interval++) {
      for (int tenant = 1; tenant <= tenants; tenant++) {
        recent.of(tenant, "write").count(1, false);
      }
      now += RecentTraffic.INTERVAL.toNanos();
    }
  }

  private static int requests(Traffic traffic) {
    return traffic.loads().stream().flatMapToInt(load -> Arrays.stream(load.histogram())).sum();
  }
}
