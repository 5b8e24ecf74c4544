package io.tallow.wire.deputy;

import io.tallow.wire.DeputyRequest.Branch;
import io.tallow.wire.DeputyRequest.Delivery;
import io.tallow.wire.DeputyRequest.Share;
import io.tallow.wire.DeputyRequest.Spread;
import io.tallow.wire.DeputyRequest.Unconfirmed;
import io.tallow.wire.StorageRequest.ApplyTables;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.TableOrders;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the calls of the leader's rounds. It calls the owners of its own cell, and has the deputies
 * of other cells call theirs, so it needs no connections beyond its cell and the deputies.
 */
record Spreader(Network network) {
  /** One late owner must not hold up the other tables of a spread for long. */
  private static final Duration OWNER_LIMIT = Duration.ofMillis(400);

  private static final Duration BRANCH_LIMIT = OWNER_LIMIT.plusMillis(100);

  CompletableFuture<Unconfirmed> spread(Spread spread) {
    List<CompletableFuture<List<Long>>> calls = new ArrayList<>();
    spread.branches().forEach(branch -> calls.add(passOn(spread, branch)));
    spread.deliveries().forEach(delivery -> calls.add(deliver(spread, delivery)));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> new Unconfirmed(calls.stream().flatMap(call -> call.join().stream()).toList()));
  }

  private CompletableFuture<List<Long>> passOn(Spread spread, Branch branch) {
    var part = new Spread(spread.index(), spread.notices(), branch.deliveries(), List.of());
    return network
        .call(branch.deputy(), part, BRANCH_LIMIT)
        .handle((reply, failure) ->
            failure == null
                ? reply.leases()
                : branch.deliveries().stream().map(Delivery::lease).toList());
  }

  private CompletableFuture<List<Long>> deliver(Spread spread, Delivery delivery) {
    List<TableOrders> orders =
        delivery.shares().stream()
            .map(share -> spread.notices().get(share.notice()).orders().of(share.regionIds()))
            .toList();
    return network
        .call(
            delivery.owner(),
            new ApplyTables(delivery.lease(), spread.index(), orders),
            OWNER_LIMIT)
        .handle((applied, failure) ->
            failure == null && areConfirmed(spread, delivery, applied.regions().iterator())
                ? List.of()
                : List.of(delivery.lease()));
  }

  private static boolean areConfirmed(
      Spread spread, Delivery delivery, Iterator<RegionStatus> statuses) {
    for (Share share : delivery.shares()) {
      long orderedAt = spread.notices().get(share.notice()).orderedAt();
      for (int i = 0; i < share.regionIds().size(); i++) {
        RegionStatus status = statuses.hasNext() ? statuses.next() : null;
        if (status == null
            || status.regionId() != share.regionIds().get(i)
            || !status.confirms(share.epochs()[i], orderedAt)) {
          return false;
        }
      }
    }
    return true;
  }
}
