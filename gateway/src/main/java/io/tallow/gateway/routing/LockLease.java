package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.SessionLock;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the leader informed of the locks that one connection holds or wants (S21). Every request
 * states all of them, so a lost one is made up for by the next. Use it on the router's loop.
 */
public final class LockLease {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Router router;
  private @Nullable LockHolder holder;
  private Loop.@Nullable Timer renewal;
  private boolean hasHeld;

  public LockLease(Router router) {
    this.router = router;
  }

  /**
   * The id that this connection's changes must carry, or 0 if it believes that it holds nothing.
   */
  public long holderId() {
    return holder != null && hasHeld ? holder.id() : 0;
  }

  /** Asks for just these locks, and gives the answer within about {@code wait}. */
  public CompletableFuture<LockHolder.Outcome> set(
      String token, List<SessionLock> locks, Duration wait) {
    if (holder == null) {
      holder =
          new LockHolder(
              router.loop().random().nextLong() | 1, router.self().name(), token, 0, List.of());
      hasHeld = false;
      renewal = router.loop().schedule(PERIOD, this::renew);
    }
    return send(changed(holder, locks), wait);
  }

  /** Gives up all other locks, and any wait. If the leader cannot be told now, it learns later. */
  public CompletableFuture<?> keepOnly(List<SessionLock> locks) {
    if (holder == null) {
      return completedFuture(this);
    }
    CompletableFuture<?> told = send(changed(holder, locks), PERIOD).handle((_, _) -> this);
    if (locks.isEmpty()) {
      requireNonNull(renewal).cancel();
      holder = null;
    }
    return told;
  }

  private LockHolder changed(LockHolder old, List<SessionLock> locks) {
    holder =
        old.locks().equals(locks)
            ? old
            : new LockHolder(old.id(), old.gateway(), old.token(), old.sequence() + 1, locks);
    return holder;
  }

  private CompletableFuture<LockHolder.Outcome> send(LockHolder wanted, Duration wait) {
    return router
        .ask(
            new CoordinatorRequest.SetLocks(wanted, hasHeld, (int) wait.toMillis()),
            Router.PATIENCE)
        .thenApply(LockHolder.Answer::outcome);
  }

  /** Call it before the client hears that it holds a lock. */
  public void noteHeld() {
    hasHeld = true;
  }

  private void renew() {
    var _ = send(requireNonNull(holder), PERIOD);
    renewal = router.loop().schedule(PERIOD, this::renew);
  }
}
