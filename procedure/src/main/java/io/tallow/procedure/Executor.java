package io.tallow.procedure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the procedures of a ledger, for one term of one leader. It keeps nothing that a successor
 * would miss: a new executor simply runs the current step of every unfinished procedure.
 */
public final class Executor<P extends Step<P>, C> {
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(250);
  private static final long FIRST_RETRY_MILLIS = 20;
  private static final long LONGEST_RETRY_MILLIS = 1000;

  /** Bounds how long the thread is kept from other work, such as detecting failures. */
  private static final int STEPS_PER_TURN = 256;

  /** What has happened at a procedure's current step. */
  private static final class Attempt {
    @Nullable String waitingFor;
    @Nullable String error;
    int errors;
    boolean busy;

    /** Whether the checkpoint of this step is known to have committed. */
    boolean durable;
  }

  private final Ledger<P> ledger;
  private final Host<P, C> host;
  private final Limits limits;
  private final Scheduler<P> scheduler;
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final Map<Long, List<Consumer<Result>>> listeners = new HashMap<>();
  private boolean turnIsDue;

  /** The ledger is the working one, to which the host applies events. */
  public Executor(Ledger<P> ledger, Host<P, C> host, Limits limits) {
    this.ledger = ledger;
    this.host = host;
    this.limits = limits;
    this.scheduler = new Scheduler<>(ledger, limits);
  }

  public void start() {
    recheck();
    scheduleAging();
  }

  /** Whether the limits leave room for one more of a tenant's procedures. */
  public boolean hasRoomFor(String tenant) {
    return scheduler.unfinishedOf(tenant) < limits.unfinishedPerTenant()
        && ledger.unfinished().size() + ledger.results().size() < limits.records();
  }

  /** About how many of the tenants' steps wait for nothing but their turn. */
  public int backlog() {
    return scheduler.countReady();
  }

  /** Starts a procedure, unless its key is known, and returns the id of the one that counts. */
  public long submit(Submission<P> submission) {
    Long known = submission.key() == null ? null : ledger.idOf(submission.key());
    return known != null ? known : submitAnew(submission);
  }

  /** Fails a procedure, or starts to roll it back, even while it waits for its locks. */
  public void fail(long id, Failure failure) {
    abandon(ledger.get(id), failure);
  }

  /** Starts a procedure, which takes its key over from any earlier one. */
  public long submitAnew(Submission<P> submission) {
    return add(submission, Procedure.NO_PARENT);
  }

  /** Calls the listener once the procedure's end has committed, or can no longer be another. */
  public void whenFinished(long id, Consumer<Result> listener) {
    Result result = ledger.result(id);
    if (result == null) {
      listeners.computeIfAbsent(id, _ -> new ArrayList<>()).add(listener);
    } else {
      host.afterCommit(() -> listener.accept(result));
    }
  }

  /** Drops a listener whose client has stopped waiting. */
  public void stopListening(long id, Consumer<Result> listener) {
    List<Consumer<Result>> waiting = listeners.get(id);
    if (waiting != null) {
      waiting.remove(listener);
    }
  }

  /** Resumes the steps that were put off because the last entry was full. */
  public void entryClosed() {
    requestTurn();
  }

  /** Tells the procedures that wait on a topic to look again. */
  public void signal(Object topic) {
    if (scheduler.signal(topic)) {
      requestTurn();
    }
  }

  /** Starts to roll a procedure back. Returns false if it is past its commit point. */
  public boolean cancel(long id) {
    return cancel(id, "cancelled by an operator");
  }

  public boolean cancel(long id, String reason) {
    Procedure<P> procedure = ledger.get(id);
    if (procedure.failure() == null && procedure.step().undo() instanceof Undo.Impossible<P>) {
      return false;
    }
    if (procedure.suspended()) {
      suspend(id, false);
    }
    if (procedure.failure() == null) {
      for (long child : scheduler.childrenOf(id)) {
        cancel(child, reason);
      }
      abandon(ledger.get(id), new Failure(Failure.CANCELLED, reason));
    }
    return true;
  }

  /** The nearest earlier procedure that asks for one of this one's locks. */
  public @Nullable Procedure<P> blockerOf(Procedure<P> procedure) {
    return scheduler.blockerOf(procedure);
  }

  /**
   * Lets a procedure run beside the earlier ones that hold its locks, for the rest of this term.
   */
  public void letOvertake(long id) {
    scheduler.letOvertake(id);
    wake(id);
  }

  /** Stops a procedure before its next step, or lets it go on. It keeps its locks meanwhile. */
  public void suspend(long id, boolean suspended) {
    host.record(new Event.Suspended<>(id, suspended));
    attempts.remove(id);
    wake(id);
  }

  public void setHolds(List<Hold> holds) {
    host.record(new Event.HoldsSet<>(holds));
    ledger.unfinished().forEach(procedure -> wake(procedure.id()));
  }

  public Progress progress(Procedure<P> procedure) {
    Attempt attempt = attempts.getOrDefault(procedure.id(), new Attempt());
    boolean holdsLocks = scheduler.holdsLocks(procedure);
    boolean admitted = scheduler.isAdmitted(procedure);
    String waitingFor = scheduler.obstacle(procedure);
    boolean running = procedure.started() || (waitingFor == null && admitted);
    if (waitingFor == null) {
      waitingFor = admitted ? attempt.waitingFor : "admission";
    }
    String error = procedure.failure() == null ? attempt.error : procedure.failure().message();
    return new Progress(running ? Status.RUNNING : Status.QUEUED, holdsLocks, waitingFor, error);
  }

  private long add(Submission<P> submission, long parent) {
    Procedure<P> procedure =
        Procedure.of(ledger.nextId(), parent, submission, host.wallClockMillis());
    host.record(new Event.Submitted<>(procedure));
    scheduler.add(procedure);
    requestTurn();
    return procedure.id();
  }

  private void wake(long id) {
    scheduler.wake(id);
    requestTurn();
  }

  private void requestTurn() {
    if (!turnIsDue) {
      turnIsDue = true;
      host.schedule(Duration.ZERO, this::takeTurn);
    }
  }

  private void takeTurn() {
    turnIsDue = false;
    runReadySteps();
  }

  /** Runs steps now. A host calls this before it closes an entry, so that they share it. */
  public void runReadySteps() {
    for (int steps = 0; steps < STEPS_PER_TURN; steps++) {
      Procedure<P> procedure =
          host.entryIsOverfull() ? null : scheduler.next(host.entryIsFull(), host::admitsMore);
      if (procedure == null) {
        return;
      }
      Attempt attempt = attempts.computeIfAbsent(procedure.id(), _ -> new Attempt());
      if (!attempt.busy) {
        proceed(procedure, attempt, () -> host.run(procedure));
      }
    }
    requestTurn();
  }

  private void proceed(Procedure<P> procedure, Attempt attempt, Supplier<Outcome<P, C>> step) {
    Outcome<P, C> outcome = checked(procedure, step);
    host.apply(procedure, () -> apply(procedure, attempt, outcome));
  }

  private Outcome<P, C> checked(Procedure<P> procedure, Supplier<Outcome<P, C>> step) {
    try {
      return host.check(procedure, step.get());
    } catch (RuntimeException bug) {
      return new Outcome.Fail<>(new Failure(Failure.INTERNAL, bug.toString()));
    }
  }

  private void apply(Procedure<P> procedure, Attempt attempt, Outcome<P, C> outcome) {
    switch (outcome) {
      case Outcome.Next<P, C> next -> {
        next.changes().forEach(host::change);
        advance(procedure, next.step(), procedure.failure());
        next.children().forEach(child -> add(child, procedure.id()));
      }
      case Outcome.Done<P, C> done -> {
        done.changes().forEach(host::change);
        done.sequels().forEach(this::submitAnew);
        Failure failure = procedure.failure();
        // Any successor would reach this same end, so its listeners need not wait for one more
        // entry.
        boolean certain =
            attempt.durable
                && done.changes().isEmpty()
                && procedure.step().undo() instanceof Undo.Impossible<P>;
        List<Consumer<Result>> early = certain ? listeners.remove(procedure.id()) : null;
        Result result =
            finish(
                procedure,
                failure == null ? Status.SUCCEEDED : Status.ROLLED_BACK,
                failure == null ? procedure.step().shortfall() : failure,
                done.count());
        if (early != null) {
          early.forEach(listener -> host.schedule(Duration.ZERO, () -> listener.accept(result)));
        }
      }
      case Outcome.Wait<P, C> wait -> {
        if (attempt.waitingFor == null) {
          host.afterCommit(() -> attempt.durable = true);
        }
        attempt.waitingFor = wait.reason();
        scheduler.sleep(procedure.id(), wait.topic());
      }
      case Outcome.Call<P, C> call -> {
        attempt.waitingFor = call.reason();
        attempt.busy = true;
        host.afterCommit(() -> call(procedure.id(), attempt, call));
      }
      case Outcome.Fail<P, C> fail -> abandon(procedure, fail.failure());
    }
  }

  private void call(long id, Attempt attempt, Outcome.Call<P, C> call) {
    if (!isCurrent(id, attempt)) {
      return;
    }
    CompletableFuture.completedFuture(call)
        .thenCompose(_ -> call.start().get())
        .whenComplete((rest, error) ->
            host.schedule(Duration.ZERO, () -> callEnded(id, attempt, rest, error)));
  }

  private void callEnded(
      long id, Attempt attempt, Supplier<Outcome<P, C>> rest, @Nullable Throwable error) {
    if (!isCurrent(id, attempt)) {
      return;
    }
    if (error == null) {
      attempt.busy = false;
      proceed(ledger.get(id), attempt, rest);
    } else {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      String message = cause == null ? null : cause.getMessage();
      retryLater(id, attempt, message == null ? String.valueOf(cause) : message);
    }
  }

  /** A reply to an earlier step, or from before a cancellation, must not move the procedure. */
  private boolean isCurrent(long id, Attempt attempt) {
    return attempt.equals(attempts.get(id));
  }

  private void retryLater(long id, Attempt attempt, String error) {
    attempt.error = error;
    attempt.busy = true;
    long delay = Math.min(LONGEST_RETRY_MILLIS, FIRST_RETRY_MILLIS << Math.min(attempt.errors, 8));
    attempt.errors++;
    host.schedule(
        Duration.ofMillis(delay),
        () -> {
          attempt.busy = false;
          wake(id);
        });
  }

  private void abandon(Procedure<P> procedure, Failure failure) {
    switch (procedure.step().undo()) {
      case Undo.Nothing<P> _ -> {
        boolean traceless = !procedure.started() && !failure.code().equals(Failure.CANCELLED);
        finish(procedure, traceless ? Status.FAILED : Status.ROLLED_BACK, failure, 0);
      }
      case Undo.From<P>(P step) -> advance(procedure, step, failure);
      case Undo.Impossible<P> _ -> {
        Attempt attempt = attempts.computeIfAbsent(procedure.id(), _ -> new Attempt());
        retryLater(procedure.id(), attempt, failure.message());
      }
    }
  }

  private void advance(Procedure<P> procedure, P step, @Nullable Failure failure) {
    host.record(new Event.Advanced<>(procedure.id(), step, failure, host.wallClockMillis()));
    attempts.remove(procedure.id());
    wake(procedure.id());
  }

  private Result finish(
      Procedure<P> procedure, Status status, @Nullable Failure failure, long count) {
    long id = procedure.id();
    host.record(new Event.Finished<>(id, status, failure, host.wallClockMillis(), count));
    attempts.remove(id);
    scheduler.remove(procedure);
    requestTurn();
    List<Consumer<Result>> waiting = listeners.remove(id);
    if (waiting != null) {
      waiting.forEach(listener -> whenFinished(id, listener));
    }
    return Objects.requireNonNull(ledger.result(id));
  }

  private void recheck() {
    scheduler.recheck();
    requestTurn();
    host.schedule(RECHECK_INTERVAL, this::recheck);
  }

  private void scheduleAging() {
    host.schedule(
        limits.keepResults().dividedBy(Ledger.GENERATIONS_KEPT).plusMillis(1),
        () -> {
          if (!ledger.results().isEmpty()) {
            host.record(new Event.Aged<>());
          }
          scheduleAging();
        });
  }
}
