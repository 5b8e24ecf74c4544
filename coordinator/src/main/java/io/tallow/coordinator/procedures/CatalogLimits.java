package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.Database;
import io.tallow.model.draft.Checks;
import java.util.LongSummaryStatistics;

/** What the catalog refuses to hold. */
public final class CatalogLimits {
  public static final int NAME_LENGTH = Checks.NAME_LENGTH;
  public static final int REGIONS = 4096;
  public static final int KEPT_REGIONS = 100_000;
  public static final int TABLES = 20_000;
  public static final int DATABASES = 10_000;
  public static final int TOKENS = 100_000;
  public static final int ALERTS = 2000;

  private static final int REGIONS_OF_A_SMALL_DATABASE = 64;

  private CatalogLimits() {}

  public static void checkName(String kind, String name) {
    Checks.checkName(kind, name);
  }

  public static void checkCount(String what, long count, int limit) {
    Checks.checkCount(what, count, limit);
  }

  static void checkRoom(ClusterState state, int newRegions) {
    checkCount(
        "regions for the memory of the storage nodes",
        (long) state.regions().countOwned() + newRegions,
        room(state));
  }

  /** The same, and a large database must leave a quarter of what the others leave. */
  static void checkShareOfRoom(ClusterState state, long databaseId, int newRegions) {
    checkRoom(state, newRegions);
    int own = state.regions().countOwnedOfDatabase(databaseId);
    int left = room(state) - (state.regions().countOwned() - own);
    checkCount(
        "regions for one database's share of the storage nodes' memory",
        (long) own + newRegions,
        Math.max(REGIONS_OF_A_SMALL_DATABASE, left - left / 4));
  }

  /** Keeps room for the regions of any one node that fails, unless there is no other. */
  private static int room(ClusterState state) {
    LongSummaryStatistics nodes = state.capacities();
    long room = nodes.getSum() - (nodes.getCount() > 1 ? nodes.getMax() : 0);
    return nodes.getCount() == 0 ? Integer.MAX_VALUE : Math.clamp(room, 0, Integer.MAX_VALUE);
  }

  static void check(Database.Options options) {
    Checks.checkNotNegative("ttl", options.ttlNanos());
    Checks.checkNotNegative("regions", options.regions());
    checkCount("regions in a table", options.regions(), REGIONS);
    Checks.checkNotNegative("a quota", options.maxSeries());
    Checks.checkNotNegative("a quota", options.maxSamplesPerSecond());
    Checks.checkNotNegative("a quota", options.maxConcurrentQueries());
  }
}
