package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.LockLease;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.SessionLock;
import io.tallow.model.TallowException;
import io.tallow.sql.api.LockService;
import io.tallow.wire.LockHolder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A connection's locks, as one of its statements works on them. */
record ClusterLocks(
    Router router, LockLease lease, Principal principal, Supplier<RunningStatement> statement)
    implements LockService {
  @Override
  public CompletableFuture<Boolean> take(List<SessionLock> locks, Duration wait) {
    RunningStatement waiting = statement.get();
    // Its place at the door may be needed by the very statement that would release the locks.
    waiting.admission().leave();
    long since = router.loop().nanoTime();

    return waiting
        .resume(
            waiting
                .job()
                .failOnStop(completedFuture(this).thenCompose(_ -> ask(waiting, locks, wait))))
        .thenApply(outcome -> {
          waiting.noteWait(since);
          waiting.renewPatience();
          waiting.restartStepLimit();
          return isHeld(outcome);
        });
  }

  private CompletableFuture<LockHolder.Outcome> ask(
      RunningStatement waiting, List<SessionLock> locks, Duration wait) {
    waiting.job().check();

    return lease.set(principal.token().name(), locks, wait);
  }

  private boolean isHeld(LockHolder.Outcome outcome) {
    return switch (outcome) {
      case HELD -> {
        lease.noteHeld();
        yield true;
      }
      case WAITING -> false;
      case DEADLOCK -> throw new TallowException(ErrorCode.DEADLOCK, "deadlock detected");
      case LOST -> throw SessionLock.lost();
    };
  }

  @Override
  public CompletableFuture<Boolean> keepOnly(List<SessionLock> locks) {
    return lease.keepOnly(locks);
  }
}
