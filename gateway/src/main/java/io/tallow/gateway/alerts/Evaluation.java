package io.tallow.gateway.alerts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.model.Alert;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.AlertRequest.AlarmState;
import io.tallow.wire.AlertRequest.AlertState;
import io.tallow.wire.CatalogDelta.Evaluator;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one alert on this gateway. Its runs fall on fixed moments of the clock, so that its
 * evaluators see the same rows and write the same history.
 */
final class Evaluation implements History.Follower {
  /** The name of the alarm that a failing alert raises. */
  static final String FAILING = "TallowAlertFailing";

  /** A firing alarm outlasts an outage of the whole cluster for this long. */
  private static final Duration LIFE = Duration.ofDays(1);

  /** A failure is one gateway's own, so nobody else would resolve its alarm. */
  private static final Duration LIFE_OF_A_FAILURE = Duration.ofMinutes(5);

  /** For the rounding of a date, and the time that its list took to read. */
  private static final Duration DATE_SLACK = Duration.ofSeconds(5);

  private static final Duration FIRST_RUN_WITHIN = Duration.ofSeconds(5);
  private static final Backoff AFTER_FAILURE =
      Backoff.doubling(Duration.ofSeconds(1), Duration.ofSeconds(30));

  /** How soon an alert with a long period runs again, to finish a resolution or a FOR. */
  private static final Duration WHILE_ENDING = Duration.ofSeconds(10);

  private static final Duration WHILE_HOLDING = Duration.ofMinutes(1);

  /** A longer gap between two results was a pause of the gateway, and shortens no hold. */
  private static final long LONGEST_STEADY_GAP = WHILE_HOLDING.plusSeconds(30).toNanos();

  /** A run that begins this far from its planned moment is dated by the clock. */
  private static final long OVERDUE_NANOS = Duration.ofSeconds(3).toNanos();

  /** All runs on a gateway. */
  static final class Counts {
    long succeeded;
    long failed;
  }

  /** One run of the query. */
  private record Run(Alert definition, Reading reading, Alarms.Run moment, Findings findings) {}

  private final Router router;
  private final Loop loop;
  private final History history;
  private final Notifier notifier;
  private final Trials trials;
  private final Counts counts;
  private final String name;
  private final long phase;
  private final Audit audit;
  private final Alarms alarms;
  private final Alarms ownAlarm;

  /** Null once it has been dropped or paused. */
  private @Nullable Alert alert;

  private List<Evaluator> others = List.of();
  private List<Evaluator> behind = List.of();

  /** Null until a run of this definition has been tried here, and done once that has ended. */
  private @Nullable CompletableFuture<Done> trial;

  /** While it judges the alarms that a result lacks. Runs go on, so no alarm waits to be raised. */
  private @Nullable Review review;

  /** In monotonic time: until when runs must count out the hold of another site's alarms. */
  private long awaitsPredecessorUntil;

  /** In monotonic time: the end of the latest run, if that was whole. */
  private @Nullable Long wholeAt;

  /** In monotonic time: until when collectors may be catching up after an outage. */
  private long catchingUpUntil;

  /** Why the latest review found that writes fail. Holds stand still meanwhile. */
  private @Nullable TallowException stall;

  private CompletableFuture<?> query = completedFuture(null);
  private Loop.Timer timer = () -> {};

  /** A run's result counts only if nothing has been scheduled since it began. */
  private int turn;

  private long lastTime;
  private long nextRunAt;
  private int failures;
  private long failingSince;
  private @Nullable String error;

  Evaluation(
      History history,
      Notifier notifier,
      Trials trials,
      MemoryBudget memory,
      Counts counts,
      String name) {
    this.router = history.sql().router();
    this.loop = router.loop();
    this.history = history;
    this.notifier = notifier;
    this.trials = trials;
    this.counts = counts;
    this.name = name;
    String database = history.sql().database().name();
    catchingUpUntil = loop.nanoTime();
    awaitsPredecessorUntil = loop.nanoTime();
    phase = Rota.hash(database, name);
    audit = new Audit(history);
    alarms =
        new Alarms(
            new Alarms.Setting(
                loop, router::checkedWallNanos, notifier, LIFE, memory, audit::record),
            database,
            name);
    // It must be raised when there is no memory left for alarms, and it is only one.
    var unlimited = new MemoryBudget("a failure's memory", 1L << 30, ErrorCode.LIMIT_EXCEEDED);
    ownAlarm =
        new Alarms(
            new Alarms.Setting(
                loop, router::checkedWallNanos, notifier, LIFE_OF_A_FAILURE, unlimited, _ -> true),
            database,
            FAILING);
  }

  /** Starts or goes on under this definition. Its alarms stay until a run finds otherwise. */
  void follow(Alert next, Rota.Place place) {
    others = place.others();
    behind = place.behind();
    if (alert == null) {
      audit.reset();
      history.follow(name, this);
    }
    if (!next.equals(alert)) {
      alert = next;
      stopWork();
      Duration spread = Duration.ofNanos(Math.floorMod(phase, Duration.ofSeconds(1).toNanos()));
      schedule(next, next.rule().everyNanos() > FIRST_RUN_WITHIN.toNanos() ? spread : null);
    }
  }

  /** Stops its runs. Its alarms are resolved by the next ticks. */
  void retire() {
    alert = null;
    error = null;
    failures = 0;
    stopWork();
    audit.retire();
    history.unfollow(name);
  }

  private void stopWork() {
    turn++;
    timer.cancel();
    query.cancel(false);
    forgetTrial();
    stopReview();
    wholeAt = null;
    stall = null;
  }

  private void forgetTrial() {
    if (trial != null) {
      trial.complete(Done.DONE);
      trial = null;
    }
  }

  private void stopReview() {
    if (review != null) {
      review.stop();
      review = null;
    }
  }

  /** Leaves its alarms to other gateways. */
  void standDown() {
    retire();
    alarms.close();
  }

  /** Call it every second. Gives false once it has nothing left to do. */
  boolean tick() {
    long time = router.checkedWallNanos();
    for (Alarms each : List.of(alarms, ownAlarm)) {
      each.settle();
      // A run repeats them sooner, when it knows that they still hold.
      each.repeat(Alarms.REPEAT_NANOS + FIRST_RUN_WITHIN.toNanos());
    }
    if (alert != null) {
      alarms.repeatExposed();
    } else {
      ownAlarm.endAll(time);
      endAllIfStillRetired();
    }
    return alert != null || !alarms.isEmpty() || !ownAlarm.isEmpty();
  }

  /** The alert may have been resumed or made again while Alertmanager was out of reach. */
  private void endAllIfStillRetired() {
    if (!alarms.isEmpty()) {
      router
          .mirror()
          .confirmed()
          .thenRun(() -> {
            if (alert == null) {
              alarms.endAll(router.checkedWallNanos());
            }
          });
    }
  }

  List<String> objectToEnding(List<String> keys, long runAgeNanos) {
    List<String> found = alarms.objectToEnding(keys, runAgeNanos);
    runSoon();
    return found;
  }

  @Nullable AlertState state() {
    if (alert == null) {
      return null;
    }
    String trouble = notifier.trouble();
    List<AlarmState> states = alarms.states();
    // Only an alarm shows the trouble, and an empty list must mean that all is well.
    boolean isMute = error == null && states.isEmpty() && notifier.reachesNone();
    return new AlertState(
        alert.id(),
        router.self().name(),
        isMute ? trouble : error,
        isMute ? router.checkedWallNanos() - notifier.nanosWithoutReach() : failingSince,
        trouble != null ? trouble : history.trouble(),
        states);
  }

  @Override
  public void read(Map<String, History.Entry> open, Predicate<String> isUnsettled) {
    audit.read(open, isUnsettled, alarms);
    alarms.recordOpen(router.checkedWallNanos());
  }

  @Override
  public void readingFailed() {
    audit.readingFailed();
    alarms.recordOpen(router.checkedWallNanos());
  }

  void adopt(Orphans.Orphan orphan) {
    if (alert == null) {
      return;
    }
    if (orphan.subject().cluster().equals(notifier.cluster())) {
      alarms.adopt(orphan, router.checkedWallNanos());
      runSoon();
    } else if (wasLeftTo(alert, orphan)) {
      if (alarms.answersFor(orphan.subject().key())) {
        var _ = notifier.resolve(orphan, loop.nanoTime() + Alarms.FRESH_NANOS);
      } else {
        awaitsPredecessorUntil = loop.nanoTime() + Alarms.HOLD_NANOS;
        runSoon();
      }
    }
  }

  private void runSoon() {
    if (alert != null && nextRunAt - loop.nanoTime() > WHILE_ENDING.toNanos()) {
      schedule(alert, WHILE_ENDING);
    }
  }

  /** A cluster that has repeated an alarm since the attach was only copied, and keeps it. */
  private boolean wasLeftTo(Alert heir, Orphans.Orphan orphan) {
    Alert.Predecessor former = heir.predecessor();
    Instant repeatedAt = Instant.EPOCH.plusNanos(router.checkedWallNanos()).minus(orphan.silence());
    return former != null
        && former.cluster().equals(orphan.subject().cluster())
        && repeatedAt.isBefore(Instant.ofEpochMilli(former.replacedAtMillis()).plus(DATE_SLACK));
  }

  /** Sets the next run for its next moment, or for {@code soon} if that comes first. */
  private void schedule(Alert current, @Nullable Duration soon) {
    long now = router.checkedWallNanos();
    long every = current.rule().everyNanos();
    long wait =
        every - Math.floorMod(now - Math.floorMod(phase, every) / 1_000_000 * 1_000_000, every);
    // The timer may ring a moment before the clock shows its time.
    wait += now + wait == lastTime ? every : 0;
    wait = soon == null ? wait : Math.min(wait, soon.toNanos());
    long time = now + wait;
    long due = loop.nanoTime() + wait;
    nextRunAt = due;
    int own = ++turn;
    timer.cancel();
    timer = loop.schedule(Duration.ofNanos(wait), () -> begin(current, own, time, due));
  }

  private void begin(Alert current, int own, long planned, long due) {
    if (trial != null) {
      run(current, own, planned, due);
      return;
    }
    trial = new CompletableFuture<>();
    trials
        .begin(phase ^ Rota.hash(name, current.rule().query()), behind, trial)
        .whenComplete((_, ban) -> {
          if (own == turn && ban == null) {
            run(current, own, planned, due);
          } else if (own == turn) {
            forgetTrial();
            report(TallowException.of(ban), planned);
            schedule(current, AFTER_FAILURE.after(failures));
          }
        });
  }

  private void run(Alert current, int own, long planned, long due) {
    var reading = new Reading(router);
    long time = Math.abs(reading.now - planned) < OVERDUE_NANOS ? planned : reading.now;
    lastTime = planned;
    var moment = new Alarms.Run(time, due, new Sighting(reading.now, reading.tables));
    var run = new Run(current, reading, moment, new Findings(current.rule()));
    query =
        history.sql().query(current.rule().query(), current.rule().zone(), reading, run.findings);
    query.whenComplete((_, failure) -> {
      if (own == turn) {
        ended(run, failure);
        requireNonNull(trial).complete(Done.DONE);
      }
    });
  }

  private void ended(Run run, @Nullable Throwable failure) {
    long time = run.moment.time();
    // Part of a result can raise alarms, though it can end none.
    TallowException refusal =
        alarms.found(
            run.findings.rows(),
            run.moment,
            router.checkedWallNanos(),
            run.definition.rule().forNanos());
    audit.giveStarts(alarms);
    if (failure == null) {
      // A result is whole even if its new alarms have no room, and only ending others makes any.
      conclude(run, refusal);
    } else {
      stopReview();
      wholeAt = null;
      catchingUpUntil = loop.nanoTime() + Alarms.CATCH_UP_NANOS;
      report(TallowException.of(failure), time);
    }
    alarms.recordOpen(time);
    alarms.repeat(Alarms.REPEAT_NANOS);
    schedule(
        run.definition,
        failure != null || refusal != null ? AFTER_FAILURE.after(Math.max(1, failures)) : pause());
  }

  /** How long the next run may wait, if that is not only a matter of the alert's period. */
  private @Nullable Duration pause() {
    if (alarms.needARunSoon() || ownAlarm.needARunSoon()) {
      return WHILE_ENDING;
    }
    return alarms.holdsAny() || loop.nanoTime() - awaitsPredecessorUntil < 0 ? WHILE_HOLDING : null;
  }

  private void conclude(Run run, @Nullable TallowException refusal) {
    long now = loop.nanoTime();
    long time = run.moment.time();
    if (stall != null || run.reading.refusingTable != null) {
      catchingUpUntil = now + Alarms.CATCH_UP_NANOS;
    } else {
      alarms.passSteadily(wholeAt == null ? 0 : Math.min(now - wholeAt, LONGEST_STEADY_GAP));
      audit.closeLeftovers(run.reading, time);
    }
    wholeAt = now;
    boolean keepsPending = run.reading.hasReadClock && now - catchingUpUntil < 0;
    if (!alarms.lackAllBut(run.findings.rows().keySet(), keepsPending, time)) {
      stopReview();
      stall = null;
      report(refusal, time);
    } else if (review == null) {
      endAlarms(run, refusal);
    }
  }

  /** Ends the alarms that data refutes or whose hold is over, unless another gateway objects. */
  private void endAlarms(Run run, @Nullable TallowException refusal) {
    var own = new Review(history.sql(), run.definition.rule(), alarms);
    review = own;
    own.run(run.reading)
        .thenRun(() -> alarms.clearRefuted(run.moment.time()))
        .thenCompose(_ -> findStall(run.reading))
        .thenCompose(found -> {
          if (own.isStopped()) {
            return completedFuture(List.<String>of());
          }
          stall = found.orElse(null);
          return withoutObjections(run, alarms.due(stall == null));
        })
        .whenComplete((keys, failure) -> {
          if (own.isStopped()) {
            return;
          }
          review = null;
          if (failure == null) {
            alarms.end(keys, run.moment.time());
            report(stall != null ? stall : refusal, run.moment.time());
          } else {
            report(TallowException.of(failure), run.moment.time());
          }
        });
  }

  /** While disks are full, a collector may never get as far as the table that the query reads. */
  private CompletableFuture<Optional<TallowException>> findStall(Reading reading) {
    if (reading.refusingTable != null && alarms.holdsAny()) {
      return completedFuture(
          Optional.of(
              History.writesFail("a region of " + reading.refusingTable + " refuses them")));
    }
    History.Entry entry = alarms.entryOfAnyHeld().orElse(null);
    return entry == null
        ? completedFuture(Optional.empty())
        : history
            .requireWrites(entry)
            .handle((_, failure) -> Optional.ofNullable(failure).map(TallowException::of));
  }

  private CompletableFuture<List<String>> withoutObjections(Run run, List<String> keys) {
    return keys.isEmpty()
        ? completedFuture(keys)
        : SecondOpinion.ask(router, others, run.definition, run.moment.began(), keys)
            .thenApply(found -> keys.stream().filter(key -> !found.contains(key)).toList());
  }

  /** Takes how a run has ended. */
  private void report(@Nullable TallowException failure, long time) {
    if (failure == null) {
      counts.succeeded++;
      failures = 0;
      error = null;
      ownAlarm.endAll(time);
      return;
    }
    counts.failed++;
    failingSince = failures++ == 0 ? time : failingSince;
    error = Columns.shortened(String.valueOf(failure.getMessage()));
    // One refusal during a failover is nothing to wake anyone for.
    if (failures > 1 || !failure.code().isTemporary()) {
      String key = Labels.write(Map.of("alert", name, "gateway", router.self().name()));
      var _ =
          ownAlarm.found(
              Map.of(key, Labels.write(Map.of("error", error))),
              new Alarms.Run(time, loop.nanoTime(), new Sighting(time, Map.of())),
              time,
              0);
    }
  }
}
