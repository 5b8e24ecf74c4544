package io.tallow.coordinator.procedures;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.procedure.Charges;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Role;

/**
 * Bounds the catalog, and the procedures that change it, by the heaps that must hold them. Only
 * growth is refused, so a cluster that is past a limit can always shrink.
 */
public record CatalogRoom(ClusterState state, CoordinatorConfig config) {
  /** A coordinator needs several times the charge, for its second copy and a snapshot. */
  private static final int PARTS_OF_A_HEAP = 8;

  private static final String FREE_TABLES = "drop tables with PURGE";
  private static final String FREE_KEPT_TABLES =
      "free some with PURGE TABLE, shorten the database's undrop_window";

  private record Share(long bytes, String rule) {}

  /** Every coordinator and gateway holds the whole catalog. */
  public long limit() {
    return Math.min(coordinatorShare(), state.smallestHeap(Role.GATEWAY) / PARTS_OF_A_HEAP);
  }

  public void require(long databaseId, long growth) {
    requireInAll(growth);
    Share share = shareOf(databaseId);
    long wanted = state.catalogCharges().of(databaseId) + growth;
    if (growth > 0 && wanted > share.bytes()) {
      long kept = keptBytes(databaseId);
      throw refusal(
          "this database's tables",
          wanted,
          share,
          kept == 0
              ? FREE_TABLES
              : "those kept for UNDROP take %d: %s".formatted(kept, FREE_KEPT_TABLES));
    }
  }

  /**
   * For the rows that a truncation keeps. It is refused first, so that present tables can still
   * grow: a write that needs a new column would be refused for good.
   */
  void requireToKeep(long databaseId, long growth) {
    require(databaseId, growth);
    long kept = keptBytes(databaseId);
    long most = toKeep(databaseId, kept);
    if (kept + growth > most) {
      throw refusal(
          "the tables kept for UNDROP",
          kept + growth,
          new Share(most, "seven eighths of the room that this database's present tables leave"),
          "truncate with PURGE, " + FREE_KEPT_TABLES);
    }
  }

  /** By how much a database may grow. */
  long left(long databaseId) {
    return shareOf(databaseId).bytes() - state.catalogCharges().of(databaseId);
  }

  /** The most that a database's kept tables may take, which now take {@code kept}. */
  long toKeep(long databaseId, long kept) {
    long left = left(databaseId) + kept;
    return left - left / 8;
  }

  /** For what belongs to no database yet, and for a restore, which must fit in any order. */
  public void requireInAll(long growth) {
    long wanted = state.catalogCharges().total() + growth;
    if (growth > 0 && wanted > limit()) {
      throw refusal(
          "all databases",
          wanted,
          new Share(limit(), "an eighth of the smallest coordinator's or gateway's heap"),
          FREE_TABLES);
    }
  }

  /** Whether one more procedure fits. One that frees room may use all that others cannot. */
  public boolean takesProcedure(Charges<String> charges, String tenant, long bytes, boolean frees) {
    long left = coordinatorShare() - charges.total() - bytes;
    return frees ? left >= -coordinatorShare() / 4 : charges.of(tenant) + bytes <= left;
  }

  private long coordinatorShare() {
    return Math.min(
            config.heapBytes(),
            Math.min(state.smallestHeap(Role.COORDINATOR), state.smallestHeap(Role.ARBITER)))
        / PARTS_OF_A_HEAP;
  }

  /** A database may use half of what the others leave. One storage node may hold all its tables. */
  private Share shareOf(long databaseId) {
    Charges<Long> charges = state.catalogCharges();
    long half = (limit() - (charges.total() - charges.of(databaseId))) / 2;
    long onStorage = state.smallestHeap(Role.STORAGE) / PARTS_OF_A_HEAP;
    return half < onStorage
        ? new Share(
            half,
            "half of what other databases leave of an eighth of the smallest coordinator's or gateway's heap")
        : new Share(onStorage, "an eighth of the smallest storage node's heap");
  }

  private long keptBytes(long databaseId) {
    return state.catalog().droppedOf(databaseId).stream()
        .mapToLong(kept -> bytesOf(kept.schema()))
        .sum();
  }

  long bytesOf(TableSchema table) {
    return CatalogBytes.of(table)
        + (long) state.regions().ofTable(table.id()).size() * CatalogBytes.REGION;
  }

  private static TallowException refusal(String what, long bytes, Share share, String remedy) {
    return new TallowException(
        ErrorCode.LIMIT_EXCEEDED,
        "the catalog is full: %s would take %d bytes, limit %d (%s); %s, or give the nodes more memory"
            .formatted(what, bytes, share.bytes(), share.rule(), remedy));
  }
}
