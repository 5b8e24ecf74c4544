package io.tallow.coordinator.procedures;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Charges;
import io.tallow.wire.Role;

/**
 * Bounds the catalog, and the procedures that change it, by the heaps that must hold them. Only
 * growth is refused, so a cluster that is past a limit can always shrink.
 */
public record CatalogRoom(ClusterState state, CoordinatorConfig config) {
  /** A coordinator needs several times the charge, for its second copy and a snapshot. */
  private static final int PARTS_OF_A_HEAP = 8;

  /** Every coordinator and gateway holds the whole catalog. */
  public long limit() {
    return Math.min(coordinatorShare(), state.smallestHeap(Role.GATEWAY) / PARTS_OF_A_HEAP);
  }

  /** A database may use half of what the others leave. One storage node may hold all its tables. */
  public void require(long databaseId, long growth) {
    requireInAll(growth);
    Charges<Long> charges = state.catalogCharges();
    long own = charges.of(databaseId);
    long half = (limit() - (charges.total() - own)) / 2;
    long onStorage = state.smallestHeap(Role.STORAGE) / PARTS_OF_A_HEAP;
    if (growth > 0 && own + growth > Math.min(half, onStorage)) {
      throw refusal(
          "this database's tables",
          own + growth,
          Math.min(half, onStorage),
          half < onStorage
              ? "half of what other databases leave of an eighth of the smallest coordinator's or gateway's heap"
              : "an eighth of the smallest storage node's heap");
    }
  }

  /** For what belongs to no database yet, and for a restore, which must fit in any order. */
  public void requireInAll(long growth) {
    long wanted = state.catalogCharges().total() + growth;
    if (growth > 0 && wanted > limit()) {
      throw refusal(
          "all databases",
          wanted,
          limit(),
          "an eighth of the smallest coordinator's or gateway's heap");
    }
  }

  /** Whether one more procedure fits. One that frees room may use all that others cannot. */
  public boolean takesProcedure(Charges<String> charges, String tenant, long bytes, boolean frees) {
    long left = coordinatorShare() - charges.total() - bytes;
    return frees ? left >= -coordinatorShare() / 4 : charges.of(tenant) + bytes <= left;
  }

  private long coordinatorShare() {
    return Math.min(config.heapBytes(), state.smallestHeap(Role.COORDINATOR)) / PARTS_OF_A_HEAP;
  }

  private static TallowException refusal(String what, long bytes, long limit, String rule) {
    return new TallowException(
        ErrorCode.LIMIT_EXCEEDED,
        "the catalog is full: %s would take %d bytes, limit %d (%s); drop tables with PURGE, or give those nodes more memory"
            .formatted(what, bytes, limit, rule));
  }
}
