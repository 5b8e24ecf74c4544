package io.tallow.gateway.routing;

import io.tallow.wire.ChangeId;
import io.tallow.wire.fair.Job;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Chain;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writes that one gateway has on their way to storage nodes, and the ids of their batches. */
final class WriteDeliveries {
  private final Links links;
  private final CoordinatorClient coordinator;
  private final long sender;
  private final Chain<WriteDelivery> underWay = new Chain<>();
  private long serial;

  WriteDeliveries(Links links, CoordinatorClient coordinator, long bootId) {
    this.links = links;
    this.coordinator = coordinator;
    this.sender = bootId;
    links.mirror().onChange(() -> underWay.toList().forEach(WriteDelivery::advance));
  }

  CompletableFuture<Delivered> start(Job job, List<RegionBatch> batches, Deadline deadline) {
    WriteDelivery delivery = new WriteDelivery(this::nextId, links, job, batches, deadline);
    delivery.start(underWay.add(delivery));
    return delivery;
  }

  private @Nullable ChangeId nextId() {
    return coordinator.isVersionOn(5) ? new ChangeId(sender, serial++) : null;
  }
}
