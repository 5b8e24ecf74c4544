package io.tallow.gateway.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorClient;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks the heirs of a scan's regions, once their owner has been silent for a moment. */
final class Hedges {
  static final Duration AFTER = Duration.ofMillis(100);
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private final Network network;
  private final CoordinatorClient coordinator;

  Hedges(Network network, CoordinatorClient coordinator) {
    this.network = network;
    this.coordinator = coordinator;
  }

  /** Gives each heir's answer, or none unless they all have one. */
  CompletableFuture<List<Scanned>> ask(Scan scan) {
    return coordinator
        .call(new CoordinatorRequest.Locate(scan.targets()), LIMIT)
        .thenCompose(located -> askHeirs(located.specs(), scan))
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<List<Scanned>> askHeirs(List<RegionSpec> specs, Scan scan) {
    Map<Address, List<RegionSpec>> byHeir = new LinkedHashMap<>();
    for (RegionSpec spec : specs) {
      if (spec.heir() == null) {
        return completedFuture(List.of());
      }
      byHeir.computeIfAbsent(spec.heir(), _ -> new ArrayList<>()).add(spec);
    }
    List<CompletableFuture<Scanned>> calls = new ArrayList<>();
    byHeir.forEach((heir, own) ->
        calls.add(network.call(heir, new StorageRequest.HedgedScan(own, scan), LIMIT)));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList())
        .thenApply(
            all -> all.stream().allMatch(each -> each.outcome() == Outcome.DONE) ? all : List.of());
  }
}
