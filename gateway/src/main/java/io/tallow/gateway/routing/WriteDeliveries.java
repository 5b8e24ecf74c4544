package io.tallow.gateway.routing;

import io.tallow.wire.ChangeId;
import io.tallow.wire.fair.Job;
import io.tallow.wire.node.CoordinatorClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writes that one gateway has on their way to storage nodes, and the ids of their batches. */
final class WriteDeliveries {
  private final Links links;
  private final CoordinatorClient coordinator;
  private final long sender;
  private final Set<WriteDelivery> underWay = new LinkedHashSet<>();
  private long serial;

  WriteDeliveries(Links links, CoordinatorClient coordinator, long bootId) {
    this.links = links;
    this.coordinator = coordinator;
    this.sender = bootId;
    links.mirror().onChange(() -> List.copyOf(underWay).forEach(WriteDelivery::advance));
  }

  CompletableFuture<Delivered> start(Job job, List<RegionBatch> batches, Deadline deadline) {
    WriteDelivery delivery = new WriteDelivery(this, links, job, batches, deadline);
    underWay.add(delivery);
    delivery.start();
    return delivery;
  }

  @Nullable ChangeId nextId() {
    return coordinator.isVersionOn(5) ? new ChangeId(sender, serial++) : null;
  }

  @SuppressWarnings("CollectionUndefinedEquality") // A delivery is known by its identity.
  void forget(WriteDelivery ended) {
    underWay.remove(ended);
  }
}
