package io.tallow.disk.client;

import io.tallow.wire.CoordinatorRequest.ChooseDisks;
import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds disk nodes for a writer's next segment, that the coordinator offers and the writer reaches.
 */
final class DiskSearch {
  private static final Duration COORDINATOR_LIMIT = Duration.ofSeconds(2);
  private static final Duration TRIAL_TIMEOUT = Duration.ofMillis(500);

  private final Network network;
  private final CoordinatorClient coordinator;
  private final long lease;

  DiskSearch(Network network, CoordinatorClient coordinator, long lease) {
    this.network = network;
    this.coordinator = coordinator;
    this.lease = lease;
  }

  /** Fails when the coordinator is away, or has too few disks left to offer. */
  CompletableFuture<Disks> find(List<NodeIdentity> keep, List<String> avoid) {
    return coordinator
        .call(new ChooseDisks(keep, avoid, lease), COORDINATOR_LIMIT)
        .thenCompose(offer -> tryOut(offer, keep, avoid));
  }

  private CompletableFuture<Disks> tryOut(
      Disks offer, List<NodeIdentity> keep, List<String> avoid) {
    List<NodeIdentity> working = new ArrayList<>();
    List<String> failed = new ArrayList<>(avoid);
    CompletableFuture<?>[] trials =
        offer.disks().stream()
            .map(disk ->
                (keep.contains(disk) ? CompletableFuture.completedFuture(true) : answers(disk))
                    .thenApply(good -> good ? working.add(disk) : failed.add(disk.name())))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(trials)
        .thenCompose(_ ->
            working.size() == offer.disks().size()
                ? CompletableFuture.completedFuture(offer)
                : find(working, failed));
  }

  /** A fenced disk passes: the roll is then refused, which tells the writer that its log ended. */
  private CompletableFuture<Boolean> answers(NodeIdentity disk) {
    return network
        .call(disk.address(), new ConfirmOpen(lease, disk.bootId()), TRIAL_TIMEOUT)
        .handle((verdict, failure) -> failure == null && verdict != AppendStatus.RESTARTED);
  }
}
