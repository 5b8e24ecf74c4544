package io.tallow.gateway.routing;

import io.tallow.wire.ChangeId;
import io.tallow.wire.runtime.Chain;

/** The writes that one gateway has on their way to storage nodes, and the ids of their batches. */
final class WriteDeliveries {
  private final Links links;

  private final long sender;
  private final Chain<WriteDelivery<?>> underWay = new Chain<>();
  private long serial;

  WriteDeliveries(Links links, long bootId) {
    this.links = links;

    this.sender = bootId;
    links.mirror().onChange(() -> underWay.toList().forEach(WriteDelivery::reconsider));
  }

  Links links() {
    return links;
  }

  /** The write hears of changes to the catalog until it removes the link. */
  Chain.Link<?> add(WriteDelivery<?> write) {
    return underWay.add(write);
  }

  ChangeId nextId() {
    return new ChangeId(sender, serial++);
  }
}
