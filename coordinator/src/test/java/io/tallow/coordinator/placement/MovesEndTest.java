package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Gathering a tenant unbalances nodes, and levelling them could spread it again. {@code
 * -Dtallow.hosts=480} runs a larger cluster.
 */
final class MovesEndTest {
  private static final int HOSTS = Integer.getInteger("tallow.hosts", 160);
  private static final int HOSTS_OF_ALL_RANKS = 160;
  private static final int REGIONS_OF_A_LARGEST_TABLE = 296;

  /** A little longer than a region rests after its move. */
  private static final int REST_SECONDS = 310;

  /** The largest tenants come first, and so spread over the empty cluster. */
  @Test
  void afterFaultsEvenIfTenantsAreOnTooManyNodesAndSomeNodesHaveTooMuchWork() {
    var fleet = new PaperFleet(1, HOSTS, _ -> null);
    fleet.bytesARegionSecond = 14_000;
    for (int rank = 1; rank <= 30; rank++) {
      for (int copy = 0; copy < HOSTS / HOSTS_OF_ALL_RANKS; copy++) {
        for (int table = 0; table < 5; table++) {
          int regions = Math.ceilDiv(REGIONS_OF_A_LARGEST_TABLE, rank);
          fleet.addTable("tenant" + rank + "_" + copy, "table" + table, regions);
        }
      }
    }
    long atFirst = moves(fleet);
    int excess = excessNodesOfTenants(fleet);
    fleet.run(60);
    assertThat(excessNodesOfTenants(fleet)).as("once gathering has begun").isLessThan(excess);

    for (int victim : fleet.world.random().ints(0, HOSTS).distinct().limit(HOSTS / 10).toArray()) {
      fleet.silence(victim);
      fleet.world.schedule(Duration.ofSeconds(20), () -> fleet.restart(victim));
      fleet.run(1);
    }
    runUntilMovesEnd(fleet, () -> {});

    assertThat(moves(fleet) - atFirst)
        .as("moves, of which a fifth of all regions are failovers and returns")
        .isLessThan(fleet.state().regions().all().size() / 2);
  }

  /** Gathering would make nodes so heavy that levelling would spread the tenant again. */
  @Test
  void ifOneTenantNeedsMoreThanItsUsualNodes() {
    var fleet = new PaperFleet(1, 100, _ -> null);
    for (int table = 0; table < 10; table++) {
      fleet.addTable("large", "table" + table, 400);
    }
    int excess = excessNodesOfTenants(fleet);
    assertThat(excess).isPositive();

    runUntilMovesEnd(
        fleet, () -> assertThat(excessNodesOfTenants(fleet)).isGreaterThanOrEqualTo(excess));
  }

  /** Each node that levelling gave the tenant would be one for gathering to take away. */
  @Test
  void ifNewHostsJoinThoseOfATenantAtItsLimit() {
    var fleet = new PaperFleet(1, TenantSpread.USUAL_MOST_NODES, _ -> null);
    for (int table = 0; table < 10; table++) {
      fleet.addTable("large", "table" + table, 180);
    }
    for (int tenant = 0; tenant < 30; tenant++) {
      fleet.addTable("small" + tenant, "table", 40);
    }
    long atFirst = moves(fleet);
    fleet.addHosts(20);

    runUntilMovesEnd(fleet, () -> assertThat(excessNodesOfTenants(fleet)).isZero());

    assertThat(moves(fleet) - atFirst).as("moves that fill the new hosts").isGreaterThan(20 * 20);
  }

  private static void runUntilMovesEnd(PaperFleet fleet, Runnable everyTenSeconds) {
    long before;
    int rests = 0;
    do {
      assertThat(++rests).as("stretches of five minutes until one without a move").isLessThan(8);
      before = moves(fleet);
      for (int passed = 0; passed < REST_SECONDS; passed += 10) {
        fleet.run(10);
        everyTenSeconds.run();
      }
    } while (moves(fleet) > before);
  }

  private static int excessNodesOfTenants(PaperFleet fleet) {
    var spread = new TenantSpread(fleet.state().regions());
    return fleet.state().catalog().databases().stream()
        .mapToInt(tenant -> spread.excess(tenant.id()))
        .sum();
  }

  private static long moves(PaperFleet fleet) {
    return fleet.state().regions().all().stream().mapToLong(Region::epoch).sum();
  }
}
