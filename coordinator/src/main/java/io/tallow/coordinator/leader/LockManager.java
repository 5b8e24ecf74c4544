package io.tallow.coordinator.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.leader.LockWaiters.Waiter;
import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.LockTable;
import io.tallow.coordinator.state.LockTable.Holding;
import io.tallow.model.SessionLock;
import io.tallow.model.TallowException;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.LockHolder.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Grants clients' connections their advisory locks and row locks (S21).
 *
 * <p>Who holds what is replicated, so a lock outlasts a change of leader. Who waits is not, since
 * gateways keep asking. A connection whose gateway falls silent loses its locks. That time-out can
 * cost work but never a right answer: such a connection's changes are refused from then on, and no
 * lock is released while a procedure that was submitted under it still runs.
 */
final class LockManager {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int SILENT_PERIODS = 8;
  private static final int LONGEST_WAIT_MILLIS = 2000;
  private static final int MOST_OF_A_DATABASE = 10_000;
  private static final int MOST = 50_000;

  private final Workspace workspace;
  private final LockTable table;
  private final LockWaiters waiters;
  private final Map<Long, Integer> silentPeriods = new TreeMap<>();

  /**
   * Those that have lately given up all locks. A late copy of a first request would take them
   * again.
   */
  private final Set<Long> ended = new HashSet<>();

  LockManager(Workspace workspace) {
    this.workspace = workspace;
    table = workspace.state().sessionLocks();
    waiters = new LockWaiters(table);
  }

  void start() {
    table.all().forEach(each -> silentPeriods.put(each.holder().id(), 0));
    workspace.term().every(PERIOD, this::sweep);
  }

  CompletableFuture<LockHolder.Answer> set(CoordinatorRequest.SetLocks request) {
    return decide(request)
        .thenCompose(outcome -> workspace.answer(() -> new LockHolder.Answer(outcome)));
  }

  private CompletableFuture<Outcome> decide(CoordinatorRequest.SetLocks request) {
    LockHolder wanted = request.holder();
    Holding known = table.find(wanted.id());
    Waiter earlier = waiters.find(wanted.id());
    if (known == null && (request.hasHeld() || ended.contains(wanted.id()))) {
      return completedFuture(Outcome.LOST);
    }
    silentPeriods.put(wanted.id(), 0);
    if (known != null && wanted.sequence() <= known.holder().sequence()) {
      return completedFuture(Outcome.HELD);
    }
    if (earlier != null && wanted.sequence() < earlier.wanted.sequence()) {
      return completedFuture(Outcome.WAITING);
    }
    // Only a new wait can close a cycle, so a repeat needs no search for one.
    if (earlier != null && earlier.wanted.equals(wanted)) {
      // A renewal may come while the request that it repeats still waits.
      earlier.reply = earlier.reply.isDone() ? workspace.promise() : earlier.reply;
      return answerInTime(earlier.reply, request);
    }
    return answerInTime(begin(wanted), request);
  }

  private CompletableFuture<Outcome> begin(LockHolder wanted) {
    var waiter = new Waiter(wanted, lacking(wanted), workspace.promise());
    waiters.remove(wanted.id());
    try {
      requireRoom(waiter.lacking);
      if (!canGrant(waiter)) {
        if (waiters.waitsForItself(waiter)) {
          waiter.reply.complete(Outcome.DEADLOCK);
        } else {
          waiters.add(waiter);
        }
        return waiter.reply;
      }
    } catch (TallowException refusal) {
      waiter.reply.completeExceptionally(refusal);
      return waiter.reply;
    }
    if (grant(waiter)) {
      grantWaiters();
    }
    return waiter.reply;
  }

  private CompletableFuture<Outcome> answerInTime(
      CompletableFuture<Outcome> reply, CoordinatorRequest.SetLocks request) {
    if (!reply.isDone()) {
      workspace
          .term()
          .schedule(
              Duration.ofMillis(Math.clamp(request.waitMillis(), 0, LONGEST_WAIT_MILLIS)),
              () -> reply.complete(Outcome.WAITING));
    }
    return reply;
  }

  /** Submits a procedure, unless its client has lost the locks that it believes it holds. */
  long submitFor(@Nullable Author author, LongSupplier submission) {
    if (author == null || author.lockHolder() == 0) {
      return submission.getAsLong();
    }
    Holding holding = table.find(author.lockHolder());
    if (holding == null) {
      throw SessionLock.lost();
    }
    long id = submission.getAsLong();
    List<Long> running = new ArrayList<>(runningFor(holding));
    running.add(id);
    workspace.change(new Change.LocksSet(new Holding(holding.holder(), List.copyOf(running))));
    workspace.executor().whenFinished(id, _ -> workspace.term().soon(this::grantWaiters));
    return id;
  }

  LockHolder.Listing list(long databaseId) {
    return new LockHolder.Listing(
        within(databaseId, table.all().stream().map(Holding::holder)),
        within(
            databaseId, waiters.all().stream().map(each -> each.wanted.withLocks(each.lacking))));
  }

  private static List<LockHolder> within(long databaseId, Stream<LockHolder> holders) {
    Predicate<SessionLock> isAskedFor = lock -> databaseId == 0 || lock.databaseId() == databaseId;
    return holders
        .map(each -> each.withLocks(each.locks().stream().filter(isAskedFor).toList()))
        .filter(each -> !each.locks().isEmpty())
        .toList();
  }

  /**
   * In the order in which they came. A request that gives locks up may let earlier ones through.
   */
  private void grantWaiters() {
    boolean released = true;
    while (released) {
      released = false;
      for (Waiter waiter : waiters.all()) {
        released |= canGrant(waiter) && grant(waiter);
      }
    }
  }

  /** Returns whether that has released a lock. Others may have used up the room while it waited. */
  private boolean grant(Waiter waiter) {
    LockHolder wanted = waiter.wanted;
    waiters.remove(wanted.id());
    try {
      requireRoom(waiter.lacking);
    } catch (TallowException refusal) {
      waiter.reply.completeExceptionally(refusal);
      return false;
    }
    boolean released = releases(wanted);
    if (wanted.locks().isEmpty()) {
      ended.add(wanted.id());
    }
    workspace.change(new Change.LocksSet(new Holding(wanted, runningFor(table.find(wanted.id())))));
    waiter.reply.complete(Outcome.HELD);
    return released;
  }

  private boolean canGrant(Waiter waiter) {
    LockHolder wanted = waiter.wanted;
    return !waiters.isBlocked(waiter)
        && (runningFor(table.find(wanted.id())).isEmpty() || !releases(wanted));
  }

  private boolean releases(LockHolder wanted) {
    return !Set.copyOf(wanted.locks()).containsAll(heldBy(wanted.id()));
  }

  private List<SessionLock> lacking(LockHolder wanted) {
    Set<SessionLock> held = Set.copyOf(heldBy(wanted.id()));
    return wanted.locks().stream().filter(lock -> !held.contains(lock)).toList();
  }

  private List<SessionLock> heldBy(long holderId) {
    Holding holding = table.find(holderId);
    return holding == null ? List.of() : holding.holder().locks();
  }

  private List<Long> runningFor(@Nullable Holding holding) {
    return holding == null
        ? List.of()
        : holding.procedures().stream().filter(id -> workspace.ledger().find(id) != null).toList();
  }

  /** No database may hold more than are left free, so that a newcomer finds room. */
  private void requireRoom(List<SessionLock> added) {
    int most = Math.min(MOST_OF_A_DATABASE, MOST - table.count());
    for (SessionLock lock : added) {
      CatalogLimits.checkCount(
          "locks in a database", (long) table.countOf(lock.databaseId()) + added.size(), most);
    }
  }

  private void sweep() {
    silentPeriods.replaceAll((_, periods) -> periods + 1);
    silentPeriods
        .entrySet()
        .removeIf(each -> each.getValue() > SILENT_PERIODS && expire(each.getKey()));
    grantWaiters();
  }

  /** Returns false if the locks must stay for now. */
  private boolean expire(long holderId) {
    waiters.remove(holderId);
    ended.remove(holderId);
    Holding holding = table.find(holderId);
    if (!runningFor(holding).isEmpty()) {
      return false;
    }
    if (holding != null) {
      workspace.change(
          new Change.LocksSet(new Holding(holding.holder().withLocks(List.of()), List.of())));
    }
    return true;
  }
}
