package io.tallow.sql.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.SessionLock;
import io.tallow.model.TallowException;
import io.tallow.model.draft.Checks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The locks of one connection: those of its session, and those that end with its transaction. */
public final class HeldLocks {
  /** How soon a waiting statement notices that its client has cancelled it. */
  private static final Duration POLL = Duration.ofMillis(500);

  /** A request over HTTP must be answered within seconds. */
  private static final Duration LONGEST_WAIT_OF_A_REQUEST = Duration.ofSeconds(2);

  public enum Scope {
    SESSION,
    TRANSACTION
  }

  private final Backend connection;

  /** A lock that was taken several times must be released as often. */
  private final Map<SessionLock, Integer> ofSession = new LinkedHashMap<>();

  private final SequencedSet<SessionLock> ofTransaction = new LinkedHashSet<>();
  private CompletableFuture<Boolean> released = completedFuture(true);

  /**
   * False if the transaction has unlocked a lock that it may have lost. Its changes may then name
   * no holder, so the leader cannot refuse them (S21).
   */
  private CompletableFuture<Boolean> heldUntilUnlocked = completedFuture(true);

  HeldLocks(Backend connection) {
    this.connection = connection;
  }

  public boolean isEmpty() {
    return ofSession.isEmpty() && ofTransaction.isEmpty();
  }

  public boolean isHeldByTransaction(SessionLock lock) {
    return ofTransaction.contains(lock);
  }

  public int countOfTransaction() {
    return ofTransaction.size();
  }

  /**
   * Takes all of some locks, or none. If it {@code waits}, it does so until the statement is
   * cancelled or has timed out. Otherwise it gives false if others hold one.
   */
  public CompletableFuture<Boolean> take(
      Session statement, List<SessionLock> wanted, Scope scope, boolean waits) {
    List<SessionLock> held = all();
    List<SessionLock> together = Stream.concat(held.stream(), wanted.stream()).distinct().toList();
    Checks.checkCount("locks of a connection", together.size(), SessionLock.MOST_OF_A_CONNECTION);
    var outcome = new CompletableFuture<Boolean>();
    poll(statement, together, waits, statement.backend().nanoTime(), outcome);
    return outcome
        .handle((isTaken, failure) -> {
          if (failure != null || !isTaken) {
            return release().thenCompose(_ -> outcome);
          }
          if (scope == Scope.SESSION) {
            wanted.forEach(lock -> ofSession.merge(lock, 1, Integer::sum));
          } else {
            ofTransaction.addAll(wanted);
          }
          return outcome;
        })
        .thenCompose(ended -> ended);
  }

  private static void poll(
      Session statement,
      List<SessionLock> locks,
      boolean waits,
      long since,
      CompletableFuture<Boolean> outcome) {
    completedFuture(statement.backend())
        .thenCompose(backend ->
            backend.locks().take(locks, waits ? nextWait(statement, since) : Duration.ZERO))
        .whenComplete((isTaken, failure) -> {
          // A connection waits for as long as its client has chosen, apart from other waits.
          if (failure == null && statement.isLasting()) {
            statement.backend().noteProgress();
          }
          if (failure == null && !isTaken && waits) {
            poll(statement, locks, true, since, outcome);
          } else if (failure == null) {
            outcome.complete(isTaken);
          } else if (!waits && TallowException.of(failure).code() == ErrorCode.DEADLOCK) {
            outcome.complete(false);
          } else {
            outcome.completeExceptionally(TallowException.of(failure).withoutEffect());
          }
        });
  }

  /** Throws if the statement may wait no longer. */
  private static Duration nextWait(Session statement, long since) {
    if (statement.cancellations() > 0) {
      throw Session.cancelled();
    }
    Duration limit =
        statement.isLasting() ? statement.settings().lockTimeout() : LONGEST_WAIT_OF_A_REQUEST;
    if (limit.isZero()) {
      return POLL;
    }
    long left = limit.toNanos() - (statement.backend().nanoTime() - since);
    if (left <= 0) {
      throw statement.isLasting()
          ? new TallowException(
              ErrorCode.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
          : new TallowException(
              ErrorCode.UNAVAILABLE,
              "another client holds a lock that the statement needs; system.session_locks shows it");
    }
    return Duration.ofNanos(Math.min(left, POLL.toNanos()));
  }

  /** Fails if the cluster has taken the locks away. */
  CompletableFuture<?> confirm(Backend statement) {
    requireNoKnownLoss();
    return isEmpty() ? completedFuture(this) : statement.locks().take(all(), Duration.ZERO);
  }

  /** Throws if the transaction has worked under locks that were gone when it unlocked them. */
  void requireNoKnownLoss() {
    if (!heldUntilUnlocked.getNow(true)) {
      throw SessionLock.lost();
    }
  }

  void forgetLoss() {
    heldUntilUnlocked = completedFuture(true);
  }

  /** Gives false if the session does not hold the lock. */
  public CompletableFuture<Boolean> unlock(SessionLock lock) {
    if (!ofSession.containsKey(lock)) {
      return completedFuture(false);
    }
    ofSession.computeIfPresent(lock, (_, count) -> count == 1 ? null : count - 1);
    return releaseUnlocked().thenApply(_ -> true);
  }

  public CompletableFuture<?> unlockAllOfSession() {
    if (ofSession.isEmpty()) {
      return released;
    }
    ofSession.clear();
    return releaseUnlocked();
  }

  /** Releases those that the transaction took after it had so many. */
  CompletableFuture<?> rollBackTo(int count) {
    if (ofTransaction.size() <= count) {
      return released;
    }
    while (ofTransaction.size() > count) {
      ofTransaction.removeLast();
    }
    return release();
  }

  /** Completes once other connections can take what this one has released. */
  public CompletableFuture<?> released() {
    return released;
  }

  private CompletableFuture<?> releaseUnlocked() {
    heldUntilUnlocked = heldUntilUnlocked.thenCombine(release(), Boolean::logicalAnd);
    released = heldUntilUnlocked;
    return released;
  }

  private CompletableFuture<Boolean> release() {
    released = connection.locks().keepOnly(all());
    return released;
  }

  private List<SessionLock> all() {
    return Stream.concat(ofSession.keySet().stream(), ofTransaction.stream()).distinct().toList();
  }
}
