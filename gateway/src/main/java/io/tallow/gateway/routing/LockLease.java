package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.SessionLock;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the leader informed of the locks that one connection holds or wants (S21). Every request
 * states all of them, so a lost one is made up for by the next. Use it on the router's loop.
 */
public final class LockLease {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Router router;
  private final BooleanSupplier entitled;
  private @Nullable LockHolder holder;
  private Loop.@Nullable Timer renewal;
  private boolean hasHeld;

  /** When patience ends for the oldest request since the leader's last answer. */
  private @Nullable Deadline silence;

  /** It lets the locks expire once the connection is no longer {@code entitled} to any. */
  public LockLease(Router router, BooleanSupplier entitled) {
    this.router = router;
    this.entitled = entitled;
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
      silence = null;
      renewal = router.loop().schedule(PERIOD, this::renew);
    }
    return send(changed(holder, locks), wait);
  }

  /**
   * Gives up all other locks, and any wait. If the leader cannot be told now, it learns later.
   * Gives false unless the leader confirms that the connection had kept its locks until then.
   */
  public CompletableFuture<Boolean> keepOnly(List<SessionLock> locks) {
    if (holder == null) {
      return completedFuture(true);
    }
    LockHolder rest = changed(holder, locks);
    Deadline patience = beginSilence();
    CompletableFuture<LockHolder.Outcome> told = send(rest, PERIOD);
    if (locks.isEmpty()) {
      requireNonNull(renewal).cancel();
      holder = null;
      if (hasHeld) {
        repeatUntilReleased(rest, told);
      }
    }
    return patience
        .bound(told, "no coordinator answered in time")
        .handle((outcome, failure) -> failure == null && outcome != LockHolder.Outcome.LOST);
  }

  /** Each new leader gives a holder its full time again, so expiry alone might never come. */
  private void repeatUntilReleased(LockHolder ended, CompletableFuture<LockHolder.Outcome> told) {
    told.whenComplete((outcome, failure) -> {
      if (failure == null ? outcome == LockHolder.Outcome.WAITING : isUnanswered(failure)) {
        router.loop().schedule(PERIOD, () -> repeatUntilReleased(ended, ask(ended, true, PERIOD)));
      }
    });
  }

  private LockHolder changed(LockHolder old, List<SessionLock> locks) {
    holder =
        old.locks().equals(locks)
            ? old
            : new LockHolder(old.id(), old.gateway(), old.token(), old.sequence() + 1, locks);
    return holder;
  }

  private CompletableFuture<LockHolder.Outcome> send(LockHolder wanted, Duration wait) {
    beginSilence();
    return ask(wanted, hasHeld, wait)
        .whenComplete((_, failure) -> {
          if (failure == null || !isUnanswered(failure)) {
            silence = null;
          }
        });
  }

  private Deadline beginSilence() {
    if (silence == null) {
      silence = Deadline.after(router.loop(), Router.PATIENCE);
    }
    return silence;
  }

  private static boolean isUnanswered(Throwable failure) {
    return TallowException.of(failure).code().isTemporary();
  }

  private CompletableFuture<LockHolder.Outcome> ask(
      LockHolder wanted, boolean held, Duration wait) {
    return router
        .ask(new CoordinatorRequest.SetLocks(wanted, held, (int) wait.toMillis()), Router.PATIENCE)
        .thenApply(LockHolder.Answer::outcome);
  }

  /** Call it before the client hears that it holds a lock. */
  public void noteHeld() {
    hasHeld = true;
  }

  private void renew() {
    if (entitled.getAsBoolean()) {
      var _ = send(requireNonNull(holder), PERIOD);
    }
    renewal = router.loop().schedule(PERIOD, this::renew);
  }
}
