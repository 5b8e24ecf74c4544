package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.query.StallWatcher;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Alert;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.AlertRequest.AlertState;
import io.tallow.wire.CatalogDelta.Evaluator;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** How soon an alert with a long period runs again, to finish a resolution. */
  private static final Duration WHILE_ENDING = Duration.ofSeconds(10);

  /** A result that comes this much after its time has been held up by a fault. */
  private static final long OVERDUE_NANOS = Duration.ofSeconds(3).toNanos();

  /** All runs on a gateway. */
  static final class Counts {
    long succeeded;
    long failed;
  }

  /** One run of the query. */
  private final class Run implements StallWatcher {
    final Alert definition;
    final long time;

    /** In monotonic time. */
    final long due;

    final Findings findings;
    @Nullable String refusingTable;

    Run(Alert definition, long time, long due) {
      this.definition = definition;
      this.time = time;
      this.due = due;
      findings = new Findings(definition.rule());
    }

    @Override
    public void stalled(String table, long millisAgo) {
      stalledAt = Math.max(stalledAt, loop.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millisAgo));
      refusingTable = millisAgo == 0 ? table : refusingTable;
    }
  }

  private final Router router;
  private final Loop loop;
  private final History history;
  private final Notifier notifier;
  private final Counts counts;
  private final String name;
  private final long phase;
  private final Alarms alarms;
  private final Alarms ownAlarm;

  /** Null once it has been dropped or paused. */
  private @Nullable Alert alert;

  private List<Evaluator> others = List.of();

  /**
   * While a result waits for leave to end alarms: its keys, and those of later runs. No alarm waits
   * to be raised meanwhile.
   */
  private @Nullable Set<String> spared;

  /** In monotonic time: when a region that the query reads last kept refusing writes. */
  private long stalledAt;

  private Loop.Timer timer = () -> {};

  /** A run's result counts only if nothing has been scheduled since it began. */
  private int turn;

  private long lastTime;
  private long nextRunAt;
  private boolean hasReadHistory;
  private int failures;
  private long failingSince;
  private @Nullable String error;

  Evaluation(History history, Notifier notifier, MemoryBudget memory, Counts counts, String name) {
    this.router = history.sql().router();
    this.loop = router.loop();
    this.history = history;
    this.notifier = notifier;
    this.counts = counts;
    this.name = name;
    String database = history.sql().database().name();
    stalledAt = loop.nanoTime() - Alarms.HOLD_NANOS;
    phase = Rota.hash(database, name);
    alarms =
        new Alarms(
            new Alarms.Setting(loop, notifier, LIFE, () -> memory.open(database), history::add),
            database,
            name);
    // It must be raised when there is no memory left for alarms, and it is only one.
    var unlimited = new MemoryBudget("a failure's memory", 1L << 30, ErrorCode.LIMIT_EXCEEDED);
    ownAlarm =
        new Alarms(
            new Alarms.Setting(
                loop, notifier, LIFE_OF_A_FAILURE, () -> unlimited.open(database), _ -> true),
            database,
            FAILING);
  }

  /** Starts or goes on under this definition. Its alarms stay until a run finds otherwise. */
  void follow(Alert next, List<Evaluator> othersInLine) {
    others = othersInLine;
    if (alert == null) {
      hasReadHistory = false;
      history.follow(name, this);
    }
    if (!next.equals(alert)) {
      alert = next;
      spared = null;
      Duration spread = Duration.ofNanos(Math.floorMod(phase, Duration.ofSeconds(1).toNanos()));
      schedule(next, next.rule().everyNanos() > FIRST_RUN_WITHIN.toNanos() ? spread : null);
    }
  }

  /** Stops its runs. Its alarms are resolved by the next ticks. */
  void retire() {
    alert = null;
    spared = null;
    error = null;
    failures = 0;
    turn++;
    timer.cancel();
    history.unfollow(name);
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
      each.repeat(time, Alarms.REPEAT_NANOS + FIRST_RUN_WITHIN.toNanos());
    }
    if (alert != null) {
      alarms.repeatExposed(time);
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
    return alarms.objectToEnding(keys, runAgeNanos);
  }

  @Nullable AlertState state() {
    String trouble = notifier.trouble();
    return alert == null
        ? null
        : new AlertState(
            alert.id(),
            router.self().name(),
            error,
            failingSince,
            trouble != null ? trouble : history.trouble(),
            alarms.states());
  }

  @Override
  public void takeUp(Collection<History.Entry> latest, Predicate<String> isUnsettled) {
    alarms.takeUp(latest, isUnsettled, !hasReadHistory);
    hasReadHistory = true;
  }

  void adopt(Orphans.Orphan orphan) {
    if (alert == null) {
      return;
    }
    if (!orphan.subject().cluster().equals(notifier.cluster())) {
      if (wasLeftTo(alert, orphan) && alarms.answersFor(orphan.subject().key())) {
        notifier.resolve(orphan, loop.nanoTime() + Alarms.FRESH_NANOS);
      }
      return;
    }
    alarms.adopt(
        orphan.subject().key(),
        router.checkedWallNanos() - TimeUnit.NANOSECONDS.convert(orphan.age()));
    if (nextRunAt - loop.nanoTime() > WHILE_ENDING.toNanos() && alarms.areEnding()) {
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
    timer = loop.schedule(Duration.ofNanos(wait), () -> run(current, own, time, due));
  }

  private void run(Alert current, int own, long planned, long due) {
    long now = router.checkedWallNanos();
    long time = Math.abs(now - planned) < OVERDUE_NANOS ? planned : now;
    lastTime = planned;
    var run = new Run(current, time, due);
    history
        .sql()
        .query(current.rule().query(), current.rule().zone(), run.findings, run)
        .whenComplete((_, failure) -> {
          if (own == turn) {
            ended(run, failure);
          }
        });
  }

  private void ended(Run run, @Nullable Throwable failure) {
    Throwable problem = failure;
    doubtIfOverdue(run);
    try {
      // Part of a result can raise alarms, though it can end none.
      alarms.found(run.findings.rows(), run.time, run.due, run.definition.rule().forNanos());
    } catch (TallowException full) {
      problem = problem == null ? full : problem;
    }
    if (problem == null) {
      List<String> missing = alarms.keysNotIn(run.findings.rows().keySet());
      conclude(run, missing);
      schedule(run.definition, !missing.isEmpty() || ownAlarm.areEnding() ? WHILE_ENDING : null);
    } else {
      failed(TallowException.of(problem), run.time);
      schedule(run.definition, AFTER_FAILURE.after(failures));
    }
    alarms.repeat(run.time, Alarms.REPEAT_NANOS);
  }

  private void doubtIfOverdue(Run run) {
    if (loop.nanoTime() - run.due > OVERDUE_NANOS) {
      alarms.doubt();
    }
  }

  /** Ends the alarms whose rows are missing, unless a fault may be why. */
  private void conclude(Run run, List<String> missing) {
    Set<String> found = run.findings.rows().keySet();
    if (missing.isEmpty()) {
      spared = null;
      alarms.endAllBut(found, run.time);
      succeeded(run.time);
    } else if (run.refusingTable != null) {
      failed(History.writesFail("a region of " + run.refusingTable + " refuses them"), run.time);
    } else if (loop.nanoTime() - stalledAt < Alarms.HOLD_NANOS) {
      spared = null;
      succeeded(run.time);
    } else if (spared != null) {
      spared.addAll(found);
    } else {
      endOnceChecked(run, missing);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Another set belongs to another result.
  private void endOnceChecked(Run run, List<String> missing) {
    Set<String> own = new HashSet<>(run.findings.rows().keySet());
    spared = own;
    requireWrites(missing)
        .thenCompose(_ -> SecondOpinion.ask(router, others, run.definition, run.due, missing))
        .whenComplete((foundElsewhere, failure) -> {
          if (spared != own) {
            return;
          }
          spared = null;
          if (failure != null) {
            failed(TallowException.of(failure), run.time);
            return;
          }
          doubtIfOverdue(run);
          own.addAll(foundElsewhere);
          alarms.endAllBut(own, run.time);
          succeeded(run.time);
        });
  }

  /** While disks are full, a collector may never get as far as the table that the query reads. */
  private CompletableFuture<?> requireWrites(List<String> missing) {
    History.Entry entry = alarms.entryOfAny(missing).orElse(null);
    return entry == null ? completedFuture(missing) : history.requireWrites(entry);
  }

  private void succeeded(long time) {
    counts.succeeded++;
    failures = 0;
    error = null;
    ownAlarm.endAllBut(Set.of(), time);
  }

  private void failed(TallowException failure, long time) {
    spared = null;
    counts.failed++;
    failingSince = failures++ == 0 ? time : failingSince;
    error = Findings.shortened(String.valueOf(failure.getMessage()));
    alarms.doubt();
    alarms.forgetAbsences();
    // One refusal during a failover is nothing to wake anyone for.
    if (failures > 1 || !failure.code().isTemporary()) {
      String key = Labels.write(Map.of("alert", name, "gateway", router.self().name()));
      ownAlarm.found(Map.of(key, Labels.write(Map.of("error", error))), time, loop.nanoTime(), 0);
    }
  }
}
