package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.ReadContext;
import io.tallow.gateway.routing.ReadPoint;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.SpillFile;
import io.tallow.sql.api.SqlLimits;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement on its gateway: its turns, its memory and its time limits. It works in steps, one
 * for each page of its result. Use it on the loop.
 */
final class RunningStatement {
  /** The statement's tokens, tree and plan, for each character of its text. */
  private static final long BYTES_PER_CHARACTER = 24;

  /** A value, its copy while it is sorted, and its encoded form. */
  private static final long BYTES_PER_VALUE = 32;

  private static final long BYTES_PER_STATEMENT = 16 << 10;
  private static final long NO_LIMIT = Long.MAX_VALUE;
  private static final Duration LONGEST_STEP = SqlLimits.DEFAULT.time();

  /** The statement's own timer rings first, since it knows which limit was passed. */
  private static final Duration SLACK = Duration.ofSeconds(1);

  private final Loop loop;
  private final CatalogMirror mirror;

  /** The databases whose time limits count, as they were last seen. */
  private final List<Database> databases = new ArrayList<>(1);

  private boolean passedLimitOfDatabase;

  /** Its waits for the door, its parsing and the coordinators, before which it may be a repeat. */
  private int waits;

  /** How long this step has waited for other nodes since its last write, which the next lacks. */
  private long awaitedNanos;

  private final Job job;
  private final MemoryBudget memory;
  private final Origin origin;
  private final List<String> nodes = new ArrayList<>(1);
  private Latencies.Kind kind = Latencies.Kind.QUERY;
  private boolean failed;
  private boolean writesInPieces;
  private boolean isCommitting;
  private boolean monitoring;
  private final Admission admission;
  private final Executor turns;
  private final SharedWorkers workers;
  private final AtomicLong keptBytes = new AtomicLong();
  private final IdleResults idleResults;
  private final CompletableFuture<TallowException> interruption = new CompletableFuture<>();
  private final List<SpillFile> spillFiles = new ArrayList<>(0);
  private long heldBytes;
  private @Nullable ReadPoints readPoints;
  private boolean readsToChange;
  private final long ownLimitNanos;
  private long limitNanos;
  private long workedNanos;
  private long stepStart;
  private long stepEnd;
  private final Patience patience;

  /** It is set while a step runs. */
  private Loop.@Nullable Timer timer;

  RunningStatement(Backends shared, Origin origin, Duration timeout) {
    Resources resources = shared.resources;
    this.loop = shared.router.loop();
    this.origin = origin;
    this.job = new Job(loop, origin.line(), shared.statements.nextId(), resources.queries());
    job.received(origin.text().length());
    this.admission = new Admission(resources.door(), job, origin.text());
    this.turns = resources.loop().of(job);
    this.workers = resources.workers();
    this.mirror = shared.router.mirror();
    this.ownLimitNanos = timeout.isZero() ? NO_LIMIT : timeout.toNanos();
    this.limitNanos = ownLimitNanos;
    this.stepStart = loop.nanoTime();
    this.stepEnd = stepStart;
    this.idleResults = shared.statements.idleResults();
    this.memory = resources.queries();
    this.patience = new Patience(loop, job);
  }

  Job job() {
    return job;
  }

  Admission admission() {
    return admission;
  }

  Origin origin() {
    return origin;
  }

  Latencies.Kind kind() {
    return kind;
  }

  /** Notes that the statement changes something, and so is beyond cancelling. */
  Job changing(Latencies.Kind change) {
    kind = change;
    if (!isCancellable()) {
      // A database's limit is for queries. Here it would report as stopped what goes on.
      databases.clear();
      applyLimits();
    }
    admission.leave();
    job.heldUp(awaitedNanos);
    awaitedNanos = 0;
    return job;
  }

  void keepCancellable() {
    writesInPieces = true;
    isCommitting = false;
  }

  /** Notes that its pieces now take effect together, which a cancel could no longer prevent. */
  void committing() {
    writesInPieces = false;
    isCommitting = true;
  }

  boolean isCancellable() {
    return kind == Latencies.Kind.QUERY || writesInPieces;
  }

  /** Notes that it reads a system table. Watching the traffic should not add to it. */
  RunningStatement monitoring() {
    monitoring = true;
    return this;
  }

  boolean isMonitoring() {
    return monitoring;
  }

  /** The storage nodes that it waits for, once for each call. */
  List<String> nodes() {
    return nodes;
  }

  boolean isWorking() {
    return timer != null;
  }

  /** How long it has waited for its client. */
  long idleNanosAt(long now) {
    return isWorking() ? 0 : now - stepEnd;
  }

  /** Stops it, also between two steps, when only its client's connection can free its rows. */
  void interrupt(TallowException reason) {
    job.stop(reason);
    loop.execute(() -> interruption.complete(reason));
  }

  CompletableFuture<TallowException> interruption() {
    return interruption;
  }

  /** Whether it has done all that was asked of it, without an error. */
  boolean hasSucceeded() {
    return !failed && !isWorking();
  }

  long workedNanos() {
    return workedNanos + (isWorking() ? loop.nanoTime() - stepStart : 0);
  }

  /** Works for one page. The time that the client takes between pages is not the statement's. */
  <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    stepStart = loop.nanoTime();
    noteProgress();
    patience.spend(job.heldUpNanos());
    setTimer();
    return new Step<>(work).begin();
  }

  /**
   * It waits for the door, works in the statement's turns, and then answers in a turn of its own.
   */
  private final class Step<T> extends NextTurn<Object, T> {
    private final Supplier<CompletableFuture<T>> work;
    private boolean returned;

    Step(Supplier<CompletableFuture<T>> work) {
      super(RunningStatement.this);
      this.work = work;
    }

    CompletableFuture<T> begin() {
      waits++;
      var _ = after(admission.enter());
      returned = true;
      return result;
    }

    @Override
    void goOn(Object admitted) {
      waits--;
      admission.hasItsTurn();
      try {
        origin.principal().requireValid();
        hold(0);
        work.get().whenComplete(this::end);
      } catch (RuntimeException | Error failure) {
        end(null, failure);
      }
    }

    @Override
    void fail(Throwable refusal) {
      waits--;
      end(null, refusal);
    }

    private void end(@Nullable T value, @Nullable Throwable failure) {
      stopTimer();
      admission.end(failure == null);
      failed |= failure != null;
      stepEnd = loop.nanoTime();
      workedNanos += stepEnd - stepStart;
      idleResults.watch(memory);
      // What the client does next must not be charged to this turn.
      Runnable answer = () -> answer(value, failure);
      if (returned) {
        inTurn(answer);
      } else {
        // What the caller does with the page must be inside that turn too.
        loop.execute(() -> inTurn(answer));
      }
    }

    private void answer(@Nullable T value, @Nullable Throwable failure) {
      if (failure == null) {
        result.complete(value);
      } else {
        withConfirmedLimit(failure).thenAccept(result::completeExceptionally);
      }
    }
  }

  /**
   * No region need have confirmed the limit that stopped the statement, so the coordinator must.
   */
  private CompletableFuture<Throwable> withConfirmedLimit(Throwable failure) {
    if (!passedLimitOfDatabase) {
      return completedFuture(failure);
    }
    return mirror
        .confirmed()
        .handle((catalog, unconfirmed) ->
            unconfirmed == null && hasSameLimits(catalog)
                ? failure
                : new TallowException(
                    ErrorCode.UNAVAILABLE,
                    TallowException.of(failure).getMessage()
                        + "; that limit may have changed, so run it again"));
  }

  private boolean hasSameLimits(Catalog catalog) {
    return databases.stream()
        .allMatch(seen -> {
          DatabaseView now = catalog.databases().get(seen.name());
          return now != null && limitOf(now.database()) == limitOf(seen);
        });
  }

  private static long limitOf(Database database) {
    long nanos = database.options().statementTimeoutNanos();
    return nanos == 0 ? NO_LIMIT : nanos;
  }

  /** Holds the statement to a database's limit too, in place of an earlier one of that database. */
  void limitTo(Database database) {
    int place = 0;
    while (place < databases.size() && databases.get(place).id() != database.id()) {
      place++;
    }
    if (place == databases.size()) {
      databases.add(database);
    } else {
      databases.set(place, database);
    }
    applyLimits();
  }

  private void applyLimits() {
    long lowest = ownLimitNanos;
    for (int i = 0; i < databases.size(); i++) {
      lowest = Math.min(lowest, limitOf(databases.get(i)));
    }
    if (lowest != limitNanos) {
      limitNanos = lowest;
      if (timer != null) {
        setTimer();
      }
    }
  }

  private void setTimer() {
    stopTimer();
    boolean own = limitNanos - workedNanos < LONGEST_STEP.toNanos();
    long millis = (own ? Duration.ofNanos(limitNanos) : LONGEST_STEP).toMillis();
    timer =
        loop.schedule(
            deadline().remaining(),
            () -> {
              boolean ofDatabase = own && limitNanos < ownLimitNanos && !job.isStopped();
              if (ofDatabase && waits > 0) {
                // A final error would deny a change that an earlier try has made.
                job.stop(
                    new TallowException(
                        ErrorCode.UNAVAILABLE,
                        "the statement was still waiting for its turn or for a coordinator after its database's limit of "
                            + millis
                            + " ms"));
                return;
              }
              if (!own && isCommitting) {
                job.stop(
                    new TallowException(
                        ErrorCode.UNAVAILABLE,
                        "the change was still under way after " + millis + " ms"));
                return;
              }
              passedLimitOfDatabase |= ofDatabase;
              job.stop(
                  new TallowException(
                      ErrorCode.CANCELLED,
                      "canceling statement due to statement timeout of " + millis + " ms"));
            });
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private Deadline deadline() {
    return new Deadline(
        loop, stepStart + Math.min(limitNanos - workedNanos, LONGEST_STEP.toNanos()));
  }

  ReadPoints readPoints() {
    readPoints = readPoints == null ? new ReadPoints() : readPoints;
    return readPoints;
  }

  /** See {@code RowChanges}. */
  void setReadsToChange(boolean reads) {
    readsToChange = reads;
    readPoints().beginReading(false);
  }

  ReadPoint pointOfScan(TableSchema table, int regions, boolean isLaterPage) {
    return readsToChange ? readPoints().forScanOf(table, regions, isLaterPage) : ReadPoint.PRESENT;
  }

  ReadContext context(ReadContext.Observer observer) {
    Duration left = timer == null ? LONGEST_STEP : deadline().remaining().plus(SLACK);
    return new ReadContext(job, Deadline.after(loop, left), patience(), observer);
  }

  Deadline patience() {
    return timer == null ? Deadline.after(loop, Router.PATIENCE) : patience.deadline();
  }

  /**
   * Waiting for a lock counts against a statement's time-out, but not against the limit on a step.
   */
  void restartStepLimit() {
    if (isWorking()) {
      workedNanos = workedNanos();
      stepStart = loop.nanoTime();
      setTimer();
    }
  }

  /** Forgets the waits so far. */
  void noteProgress() {
    awaitedNanos = 0;
    noteWork();
  }

  /** The time so far went into work, of which the job may not know. */
  void noteWork() {
    patience.restart();
  }

  /** The statement has got what it waited for. */
  void renewPatience() {
    patience.renew();
  }

  /** Waits for another node, but not past the statement's patience or its end. */
  <T> CompletableFuture<T> await(CompletableFuture<T> answer) {
    long since = loop.nanoTime();
    return counted(
        resume(job.failOnStop(patience().bound(answer, "no coordinator answered in time")))
            .whenComplete((_, _) -> noteWait(since)));
  }

  /** A write that follows has so much less time. */
  void noteWait(long since) {
    awaitedNanos += loop.nanoTime() - since;
  }

  <T> CompletableFuture<T> counted(CompletableFuture<T> wait) {
    waits++;
    return wait.whenComplete((_, _) -> waits--);
  }

  /** Until a key has been looked up, a final error could deny what an earlier try has done. */
  <T> CompletableFuture<T> undecidedIfCancelled(CompletableFuture<T> lookUp) {
    return lookUp.exceptionallyCompose(failure -> {
      TallowException error = TallowException.of(failure);
      // A cancel that did not stop this try is the earlier one's outcome, and final.
      return CompletableFuture.failedFuture(
          error.code() == ErrorCode.CANCELLED && job.isStopped()
              ? new TallowException(
                  ErrorCode.UNAVAILABLE,
                  error.getMessage() + ", before its idempotency key had been looked up")
              : failure);
    });
  }

  <T> CompletableFuture<T> compute(Supplier<T> work) {
    CompletableFuture<T> computed =
        CompletableFuture.supplyAsync(
            () -> {
              job.check();
              return charged(work);
            },
            workers.of(job));
    return afterOwnWork(loop.adopt(computed));
  }

  /** Goes on after work on another thread, which does not use up the statement's patience. */
  <T> CompletableFuture<T> afterOwnWork(CompletableFuture<T> work) {
    return resume(job.failOnStop(work.copy()).whenComplete((_, _) -> renewPatience()));
  }

  SpillFile newSpillFile(SpillSpace space) {
    job.check();
    spillFiles.add(space.open(this));
    return spillFiles.getLast();
  }

  void forget(SpillFile closed) {
    spillFiles.remove(closed);
  }

  /** Goes on after a wait, in the statement's next turn on the loop. */
  <T> CompletableFuture<T> resume(CompletableFuture<T> awaited) {
    return new NextTurn<T, T>(this) {
      @Override
      void goOn(T value) {
        result.complete(value);
      }
    }.after(awaited);
  }

  void inTurn(Runnable task) {
    turns.execute(task);
  }

  /** What a turn has built may wait for the next, so the most that any turn took stays charged. */
  <T> T charged(Supplier<T> turn) {
    return Scratch.during(
        job.memory(),
        () -> {
          T result = turn.get();
          long used = Scratch.used();
          Scratch.keep(Math.max(0, used - keptBytes.getAndAccumulate(used, Math::max)));
          return result;
        });
  }

  /** Reserves memory for this many values, unless it already has. Any thread may call it. */
  synchronized void hold(long values) {
    long total =
        BYTES_PER_STATEMENT
            + BYTES_PER_CHARACTER * origin.text().length()
            + BYTES_PER_VALUE * values;
    if (total > heldBytes) {
      job.memory().charge(total - heldBytes);
      heldBytes = total;
    }
  }

  long mostHeld() {
    return job.memory().largest() / BYTES_PER_VALUE;
  }

  void close() {
    admission.end(false);
    job.close();
    while (!spillFiles.isEmpty()) {
      spillFiles.getLast().close();
    }
  }
}
