package io.tallow.gateway.routing;

import io.tallow.model.SchemaChange;
import io.tallow.wire.CoordinatorRequest.TakeTicket;
import io.tallow.wire.CoordinatorRequest.Ticket;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the ticket for a connection's next schema change (S18) while that statement is still being
 * bound, so that the ticket costs no round trip of its own.
 */
public final class EarlyTicket {
  private final Router router;
  private @Nullable CompletableFuture<Ticket> taken;

  public EarlyTicket(Router router) {
    this.router = router;
  }

  /** Call it as each schema change begins. A ticket from before that could not order it. */
  public void ask() {
    taken = router.ask(new TakeTicket(), Router.PATIENCE);
  }

  /** Gives the ticket once. A block commits long after its statements began, so it gets none. */
  @Nullable CompletableFuture<Ticket> useFor(SchemaChange change) {
    CompletableFuture<Ticket> ticket = taken;
    taken = null;
    return change instanceof SchemaChange.Block ? null : ticket;
  }
}
