package io.tallow.wire;

import io.tallow.wire.CoordinatorRequest.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * A request that must not follow a later one (S18). A gateway of 0.5.1 sends its ticket as a hint
 * until it has heard the cluster's version.
 */
public interface Ticketed {
  @Nullable Ticket ticket();

  @Nullable Ticket hintedTicket();

  /** Null if the request may run however late it arrives. */
  default @Nullable Ticket anyTicket() {
    return ticket() != null ? ticket() : hintedTicket();
  }
}
