package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.LoopShare;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Observer;
import io.tallow.coordinator.time.ClusterClock;
import io.tallow.coordinator.time.HostClocks;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Event;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Host;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.wire.TableRevision;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's working copy of the state, which runs ahead of the log. Decisions are made against
 * it and applied to it at once. Nothing that follows from them leaves the node before they commit
 * (S1), and the copy is thrown away when the term ends.
 */
public final class Workspace implements Host<Task, Change> {
  private static final int MOST_UNANSWERED = 200_000;
  private static final String HELD = "held steps";

  private final Term term;
  private final Committed committed;
  private final ClusterState state;
  private final Ledger<Task> ledger;
  private final Liveness liveness;
  private final Fitness fitness;
  private final ClusterClock clock;
  private final TimeSharing timeSharing = new TimeSharing(this);
  private final Context context;
  private final Executor<Task, Change> executor;
  private final EntryWriter writer;
  private final Observer observer;
  private final Priorities priorities;
  private final Runnable resumeSteps;
  private final Runnable checkRestores = new DoomedRestores(this)::checkAll;
  private final ClusterVersion version;
  private final FaultySteps faultySteps;
  private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
  private Predicate<Task> isHeld = _ -> false;
  private long promises;

  Workspace(
      Term term,
      CoordinatorConfig config,
      Consensus consensus,
      long termNumber,
      Committed committed,
      Committed copy,
      LongSupplier unconfirmedSince,
      HostClocks clocks,
      FaultySteps faultySteps) {
    this.faultySteps = faultySteps;
    this.term = term;
    this.committed = committed;
    state = copy.cluster();
    ledger = copy.ledger();
    liveness = new Liveness(term.environment().loop(), state, config);
    fitness = new Fitness(liveness, state, config);
    clock = new ClusterClock(term.environment().loop(), clocks, state, committed::time, config);
    context = new Context(state, ledger, liveness, fitness, clock, config, term.environment());
    context.takeVotersFrom(consensus);
    context.takeCutsFrom(timeSharing::wishForCut);
    executor = new Executor<>(ledger, this, config.limits());
    writer =
        new EntryWriter(
            term,
            consensus,
            termNumber,
            committed.sequence(),
            unconfirmedSince,
            clock::toStore,
            timeSharing::cutOfEntry,
            executor::runReadySteps,
            executor::entryClosed);
    priorities = new Priorities(term);
    resumeSteps = executor::entryClosed;
    LongConsumer touched = executor::signal;
    observer = new Observer(touched.andThen(id -> writer.touched(regionsAffected(id))), _ -> {});
    version = new ClusterVersion(this, config.versions());
  }

  private int regionsAffected(long id) {
    return state.pendingTables().orderedAt(id) == 0 ? 1 : state.regions().countOfTable(id);
  }

  public Term term() {
    return term;
  }

  public ClusterState state() {
    return state;
  }

  /** The only state that other nodes may be told of. */
  public Committed committed() {
    return committed;
  }

  public Ledger<Task> ledger() {
    return ledger;
  }

  public Liveness liveness() {
    return liveness;
  }

  public Fitness fitness() {
    return fitness;
  }

  public ClusterClock clock() {
    return clock;
  }

  public Context context() {
    return context;
  }

  public CoordinatorConfig config() {
    return context.config();
  }

  public Executor<Task, Change> executor() {
    return executor;
  }

  /**
   * Answers once all changes so far have committed and this node has proved that it still leads.
   */
  public <R> CompletableFuture<R> answer(Supplier<R> reply) {
    CompletableFuture<R> future = promise();
    writer.afterBarrier(() -> complete(future, reply));
    return future;
  }

  /** Writes an entry soon, even an empty one. */
  void writeEntry() {
    writer.atLeisure(() -> writer.afterBarrier(() -> {}));
  }

  /** For an answer that no client waits for. It shares another's entry, and counts as a chore. */
  <R> CompletableFuture<R> answerAtLeisure(Supplier<R> reply) {
    CompletableFuture<R> future = promise();
    writer.atLeisure(() -> writer.afterBarrier(() -> chores().run(() -> complete(future, reply))));
    return future;
  }

  /** The same for a change. A step that it lets run commits it at once. */
  void changeAtLeisure(Change change) {
    writer.atLeisure(() -> change(change));
  }

  private static <R> void complete(CompletableFuture<R> future, Supplier<R> reply) {
    try {
      future.complete(reply.get());
    } catch (RuntimeException failure) {
      future.completeExceptionally(failure);
    }
  }

  /** A reply to be given later. It fails by itself if the term ends first. */
  public <R> CompletableFuture<R> promise() {
    CompletableFuture<R> future = new CompletableFuture<>();
    long ticket = promises++;
    unanswered.put(ticket, future);
    future.whenComplete((_, _) -> unanswered.remove(ticket));
    return future;
  }

  /** Keeps these steps from running, in place of any that were held before. */
  void hold(Predicate<Task> steps) {
    isHeld = steps;
    executor.signal(HELD);
  }

  void mayBeUsable(String node) {
    executor.signal(Fitness.CAPACITY);
    executor.signal(new Fitness.Usable(node));
  }

  TimeSharing timeSharing() {
    return timeSharing;
  }

  Priorities priorities() {
    return priorities;
  }

  LoopShare chores() {
    return priorities.chores;
  }

  ClusterVersion version() {
    return version;
  }

  boolean isOverloaded() {
    return unanswered.size() >= MOST_UNANSWERED;
  }

  @Nullable Entry proposed(byte[] bytes) {
    return writer.proposed(bytes);
  }

  /** Returns false if the entry is not this leader's own. */
  boolean applied(Entry entry) {
    if (!writer.wrote(entry)) {
      return false;
    }
    writer.committed();
    return true;
  }

  void abandon() {
    List.copyOf(unanswered.values())
        .forEach(future -> future.completeExceptionally(Leader.notLeader()));
  }

  @Override
  public Outcome<Task, Change> run(Procedure<Task> procedure) {
    Task step = procedure.step();
    if (isHeld.test(step)) {
      return new Outcome.Wait<>(HELD, "the disk nodes to show that the catalog is current");
    }
    if (procedure.tenant() != null && !(step instanceof Task.Final) && timeSharing.expectsCut()) {
      return new Outcome.Wait<>(Context.CUTS, "the owners to learn the leader's time");
    }
    long start = term.nanoTime();
    Failure fault = faultySteps.failureOf(procedure, start);
    if (fault != null) {
      return new Outcome.Fail<>(fault);
    }
    Outcome<Task, Change> outcome =
        context.attempt(() -> procedure.suspended() ? step.pause(context) : step.run(context));
    if (procedure.tenant() != null) {
      priorities.tenants.chargeSince(start);
    }
    return outcome;
  }

  @Override
  public Outcome<Task, Change> check(Procedure<Task> procedure, Outcome<Task, Change> outcome) {
    return context.attempt(() ->
        new OutcomeCheck(state.catalog(), version, procedure)
            .require(new Overtaking(this).keepingMarks(procedure, outcome)));
  }

  @Override
  public void apply(Procedure<Task> procedure, Runnable effects) {
    try {
      effects.run();
    } catch (RuntimeException bug) {
      // A step's changes must not reach the log without its checkpoint (S1).
      faultySteps.note(procedure, bug, term.nanoTime());
      term.abort();
      throw bug;
    }
  }

  @Override
  public boolean admitsMore() {
    boolean hasTime = priorities.tenants.hasTime();
    if (!hasTime) {
      priorities.tenants.run(resumeSteps);
    }
    return hasTime;
  }

  @Override
  public void change(Change wanted) {
    Change change = abridged(wanted);
    try {
      version.check(change);
      context.freedNames().note(wanted);
      state.apply(change, observer);
    } catch (RuntimeException bug) {
      // The copy may be half changed, so nothing gathered from it may reach the log.
      term.abort();
      throw bug;
    }
    writer.add(change);
    if (change instanceof Change.DatabaseSet) {
      term.soon(() -> chores().run(checkRestores));
    }
  }

  private Change abridged(Change change) {
    if (change instanceof Change.TableAltered(TableSchema next)) {
      return new Change.TableRevised(
          TableRevision.between(state.catalog().table(next.id()).schema(), next));
    }
    return change;
  }

  @Override
  public void record(Event<Task> event) {
    version.check(event);
    ledger.apply(event);
    writer.add(event);
    if (event instanceof Event.Finished<Task> finished) {
      Result result = Objects.requireNonNull(ledger.result(finished.id()));
      afterCommit(() -> Chronicle.finished(result));
      if (result.type().equals(SchemaChanges.DROP_DATABASE)) {
        term.soon(() -> chores().run(checkRestores));
      }
    }
  }

  @Override
  public boolean entryIsFull() {
    return writer.isFull();
  }

  @Override
  public boolean entryIsOverfull() {
    // After a blackout no verdict is due, and small entries would only take longer.
    return writer.isOverfull() && (!fitness.isAfterBlackout() || writer.isHuge());
  }

  @Override
  public void afterCommit(Runnable action) {
    writer.afterCommit(action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    if (delay.isZero()) {
      term.soon(action);
    } else {
      term.schedule(delay, action);
    }
  }

  @Override
  public long wallClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.wallNanos());
  }
}
