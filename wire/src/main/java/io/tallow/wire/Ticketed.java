package io.tallow.wire;

import io.tallow.wire.CoordinatorRequest.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * A request that must not follow a later one (S18). Before cluster version 5 its ticket travels as
 * a hint, since a coordinator of an earlier release would refuse it otherwise.
 */
public interface Ticketed {
  @Nullable Ticket ticket();

  @Nullable Ticket hintedTicket();

  /** Null if the request may run however late it arrives. */
  default @Nullable Ticket anyTicket() {
    return ticket() != null ? ticket() : hintedTicket();
  }
}
