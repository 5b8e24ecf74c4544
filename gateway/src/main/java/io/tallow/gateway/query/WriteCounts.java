package io.tallow.gateway.query;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a table's owners how much each region has been written to. An owner counts only within its
 * epoch, so a failover, a move or a split also changes the answer.
 */
final class WriteCounts {
  private WriteCounts() {}

  /** Gives each region's id, epoch and count. */
  static CompletableFuture<List<Long>> of(Router router, long tableId) {
    TableView table = router.mirror().table(tableId);
    List<Route> routes = table == null ? List.of() : table.routes();
    Map<NodeIdentity, CompletableFuture<RegionRequest.Load>> asked = new LinkedHashMap<>();
    for (Route route : routes) {
      NodeIdentity owner = route.owner();
      if (owner == null) {
        throw new TallowException(
                ErrorCode.UNAVAILABLE, "region " + route.regionId() + " is failing over")
            .withoutEffect();
      }
      var _ =
          asked.computeIfAbsent(
              owner,
              _ -> router.call(owner.address(), new RegionRequest.ReportLoad(), Router.PATIENCE));
    }
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> {
          if (failure != null) {
            throw new TallowException(ErrorCode.UNAVAILABLE, "an owner of the table did not answer")
                .withoutEffect();
          }
          Map<List<Long>, Long> written = new HashMap<>();
          asked.values().stream()
              .flatMap(answer -> answer.join().regions().stream())
              .forEach(
                  load -> written.put(List.of(load.regionId(), load.epoch()), load.writtenBytes()));
          List<Long> counts = new ArrayList<>();
          for (Route route : routes) {
            List<Long> tenure = List.of(route.regionId(), route.epoch());
            Long count = written.get(tenure);
            if (count == null) {
              throw new TallowException(
                      ErrorCode.UNAVAILABLE,
                      "region " + route.regionId() + " is opening, moving or splitting")
                  .withoutEffect();
            }
            counts.addAll(tenure);
            counts.add(count);
          }
          return counts;
        });
  }
}
