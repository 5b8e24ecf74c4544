package io.tallow.simulation;

import io.tallow.coordinator.state.Table;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.CoordinatorRequest.TableVersion;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.DeputyRequest.Delivery;
import io.tallow.wire.DeputyRequest.Share;
import io.tallow.wire.GatheredAnswers;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.node.Gathering;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the answers that a deputy gives in the leader's or an owner's place. A wrong one seldom
 * meets the further faults that would make a client see it.
 */
final class ErrandChecks {
  private final Invariant.Violations violations;
  private final SimulatedCluster cluster;
  private final Map<List<Long>, Long> confirmedByLeaseAndRegion = new HashMap<>();

  /** The earliest index from which a coordinator gave each delta. */
  private final Map<List<Object>, Long> sinceByDelta = new HashMap<>();

  /** For each forwarded check, the tables that had changed before it first arrived. */
  private final IdentityHashMap<Request<?>, List<Long>> outdated = new IdentityHashMap<>();

  ErrandChecks(Invariant.Violations violations, SimulatedCluster cluster) {
    this.violations = violations;
    this.cluster = cluster;
  }

  void arrived(Request<?> request) {
    if (request instanceof DeputyRequest.Forward(CheckVersions check, boolean _)) {
      outdated.putIfAbsent(
          request,
          check.known().stream().filter(this::isOutdated).map(TableVersion::tableId).toList());
    }
  }

  private boolean isOutdated(TableVersion known) {
    Table table = cluster.committedState().catalog().findTable(known.tableId());
    return table != null && table.schema().version() > known.version();
  }

  void answered(Address node, Request<?> request, Object reply) {
    if (reply == null) {
      return;
    }
    switch (request) {
      case StorageRequest.ApplyTables orders ->
          ((StorageRequest.Applied) reply)
              .regions()
              .forEach(status ->
                  confirmedByLeaseAndRegion.merge(
                      List.of(orders.lease(), status.regionId()), status.index(), Math::max));
      case DeputyRequest.Spread spread -> {
        List<Long> unconfirmed = ((DeputyRequest.Unconfirmed) reply).leases();
        checkConfirmed(node, spread, spread.deliveries(), unconfirmed);
        spread
            .branches()
            .forEach(each -> checkConfirmed(node, spread, each.deliveries(), unconfirmed));
      }
      case FetchCatalog fetch ->
          sinceByDelta.merge(keyOf((CatalogDelta) reply), fetch.sinceIndex(), Math::min);
      case DeputyRequest.FollowCatalog(FetchCatalog fetch) -> {
        var delta = (CatalogDelta) reply;
        violations.check(
            Invariant.DEPUTIES_ONLY_PASS_ON,
            delta.index() == fetch.sinceIndex()
                || sinceByDelta.getOrDefault(keyOf(delta), Long.MAX_VALUE) <= fetch.sinceIndex(),
            () -> node + " left a gap between " + fetch + " and " + delta);
      }
      case DeputyRequest.Forward(CheckVersions check, boolean _) -> {
        var answer = (GatheredAnswers.Answer) reply;
        violations.check(
            Invariant.DEPUTIES_ONLY_PASS_ON,
            answer.code() != null
                || Gathering.read(check, answer).unchanged().stream()
                    .noneMatch(outdated.get(request)::contains),
            () -> node + " gave an answer from before " + check);
      }
      default -> {}
    }
  }

  private void checkConfirmed(
      Address node, DeputyRequest.Spread spread, List<Delivery> calls, List<Long> unconfirmed) {
    for (Delivery call : calls) {
      for (Share share : unconfirmed.contains(call.lease()) ? List.<Share>of() : call.shares()) {
        long orderedAt = spread.notices().get(share.notice()).orderedAt();
        violations.check(
            Invariant.DEPUTIES_ONLY_PASS_ON,
            share.regionIds().stream()
                .map(id -> confirmedByLeaseAndRegion.getOrDefault(List.of(call.lease(), id), 0L))
                .allMatch(index -> index >= orderedAt),
            () -> node + " confirmed orders of " + orderedAt + " for the silent " + call.owner());
      }
    }
  }

  private static List<Object> keyOf(CatalogDelta delta) {
    return List.of(
        delta.index(),
        delta.tables(),
        delta.revisions(),
        delta.routes(),
        delta.removed(),
        delta.packed() == null ? 0 : delta.packed().deflated().length);
  }
}
