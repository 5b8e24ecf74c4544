package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.routing.WriteDelivery;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One write at its gateway. It passes the door, is encoded against the catalog, and is delivered.
 * If the catalog lacks something or has changed, it is encoded again (S5).
 */
final class PendingWrite extends WriteDelivery<WriteOutcome> {
  /** A request that brings many new tables makes them in rounds, and leaves room for others. */
  private static final int CHANGES_PER_ROUND = 64;

  private static final Duration PAUSE_WHEN_STALE = Duration.ofMillis(5);

  /** By then a write that waits for the coordinators stores the lines that need none. */
  private static final Duration LAST_CHANCE = Duration.ofMillis(750);

  private final Writer writer;
  private final Router router;

  private final String database;
  private final RowSource rows;
  private final Executor encoder;

  private final long nowNanos;
  private final long expiryNanos;

  private Map<String, String> unalterable = Map.of();

  /** Null until a region has refused a batch. */
  private @Nullable ChangedTables changed;

  /** How many of the stored batches came from earlier plans. */
  private int storedEarlier;

  /** Why the write fails once its complete lines are stored, if only those are being sent. */
  private @Nullable Throwable lastChance;

  private boolean confirmed;
  private boolean metClosedTimes;

  private long chargedAtRate;

  private Door.@Nullable Pass pass;
  private @Nullable WritePlan latest;
  private @Nullable WriteOutcome outcome;

  PendingWrite(
      Writer writer, Router router, Job job, String database, RowSource rows, Executor encoder) {
    super(
        router, job, Deadline.after(router.loop(), Router.PATIENCE.minusNanos(job.heldUpNanos())));
    this.writer = writer;
    this.router = router;

    this.database = database;
    this.rows = rows;
    this.encoder = encoder;
    nowNanos = router.presentNanos();
    expiryNanos = router.expiryNanos();
  }

  void start(Door door) {
    CompletableFuture<Door.Pass> admitted = door.admit(job, Kind.ofWrite(job));
    if (!admitted.isDone()) {
      waitFor("admission; the cluster is overloaded");
      admitted =
          admitted.thenApply(late -> {
            if (hasEnded()) {
              late.leave();
            }
            return late;
          });
    }
    after(
        admitted,
        granted -> {
          pass = granted;
          plan();
        });
  }

  private void plan() {
    Catalog catalog = router.mirror().current();
    DatabaseView known = catalog.databases().get(database);
    if (!confirmed && (known == null || known.database().isBeingRestored())) {
      confirmThenPlan(null);
      return;
    } else if (known != null && known.database().isBeingRestored()) {
      throw known.database().notYetRestored();
    }
    WritePlan plan = new WritePlan(catalog.database(database), nowNanos, unalterable);
    if (changed == null || !changed.plan().equals(latest)) {
      plan.keepPartialRowsOf(latest);
    }
    releasePlan();
    latest = plan;
    plan.chargeTo(job.memory());
    plan.expireBy(
        expiryNanos,
        router.isOnOneHost(),
        rows.isAllOrNothing() ? loop.nanoTime() - job.arrival() : 0);
    plan.keepOutOf(writer.closedTimes);
    metClosedTimes = false;
    plan.allowFloatCells(router.isOn(Feature.FLOAT_CELLS));
    plan.allowRowsOf(router.mirror().mostRowBytes());
    if (changed != null) {
      plan.follow(changed);
    }
    plan.limitTo(
        rows.isMetered() ? writer.quotas.seriesOf(catalog, plan.database(), nowNanos) : null);
    plan.predictWith(writer.usualLines);
    var filled = CompletableFuture.supplyAsync(() -> fillUnlessLate(plan), encoder);
    if (!filled.isDone()) {
      waitFor("a free thread; the gateway is overloaded");
    }
    after(loop.adopt(filled), this::act);
  }

  /** A plan is charged only while it is in use, since its job may go on to further writes. */
  private void releasePlan() {
    if (latest != null) {
      latest.keepCharged(0);
    }
  }

  private WritePlan fillUnlessLate(WritePlan plan) {
    job.check();
    return isDone() ? plan : plan.fill(rows);
  }

  private void act(WritePlan plan) {
    List<EnsureTable> missing = plan.missing();
    List<TableSchema> backfilled = plan.backfilled();
    if (!missing.isEmpty()) {
      var made = missing.stream().limit(CHANGES_PER_ROUND).map(change -> make(plan, change));
      planAfter(
          CompletableFuture.allOf(made.toArray(CompletableFuture[]::new)),
          "new tables or columns",
          plan);
    } else if (!backfilled.isEmpty()) {
      planAfter(
          writer.backfills.prepare(database, backfilled.getFirst()),
          "the removal of rows that expired under the table's earlier TTL",
          plan);
    } else if (plan.hasRowsToLookUp()) {
      planAfter(
          plan.partialRows().lookUp(router, job.tenant(), deadline),
          "the rows that its lines correct",
          null);
    } else if (plan.needsConfirmation() && !confirmed) {
      confirmThenPlan(plan);
    } else {
      store(plan);
    }
  }

  /** A final refusal, such as of too many columns, costs only the lines that needed the change. */
  private CompletableFuture<Catalog> make(WritePlan plan, EnsureTable change) {
    return writer
        .ensure(plan.database().id(), change, plan.token())
        .exceptionallyCompose(failure -> {
          TallowException error = TallowException.of(failure);
          ErrorCode code = error.code();
          if (code == ErrorCode.CANCELLED) {
            throw new TallowException(ErrorCode.UNAVAILABLE, "a schema change was cancelled");
          } else if (code.httpStatus() >= 500) {
            throw error;
          } else if (code.httpStatus() == 400) {
            // An earlier plan keeps the map that it was given.
            unalterable = new HashMap<>(unalterable);
            unalterable.put(change.table(), error.getMessage());
          }
          return router.mirror().confirmed();
        });
  }

  private void charge(WritePlan plan) {
    long rate = plan.database().options().maxSamplesPerSecond();
    if (rate != chargedAtRate && rows.isMetered()) {
      writer.quotas.charge(plan.database(), plan.samples());
      chargedAtRate = rate;
    }
  }

  private void store(WritePlan plan) {
    // One region must not take its rows while another refuses them.
    if (rows.isInMicroseconds() && plan.batches().size() > 1) {
      rows.forgetStoredRows();
    }
    charge(plan);
    storedEarlier = stored.size();
    deliver(rows.isSent() ? plan.batches() : List.of());
  }

  @Override
  protected void delivered() {
    WritePlan plan = requireNonNull(latest);
    if (lastChance != null) {
      fail(partlyStored(lastChance));
    } else if (changed != null && changed.plan().equals(plan) && !changed.withdrawn().isEmpty()) {
      confirmed = true;
      rows.forgetStoredRows();
      plan();
    } else {
      outcome = new WriteOutcome(stored, plan.samples(), plan.refusals());
      succeed(outcome);
    }
  }

  @Override
  protected void closedBefore(long time, RegionBatch batch) {
    metClosedTimes = true;
    writer.closedTimes.note(batch, time);
  }

  @Override
  protected void refused(List<RegionBatch> batches) {
    if (metClosedTimes && stored.size() > storedEarlier) {
      fail(
          new TallowException(
              ErrorCode.UNAVAILABLE,
              "some lines are stored, and others expired on their way; send them again"));
      return;
    }
    if (lastChance != null) {
      fail(partlyStored(lastChance));
      return;
    }
    WritePlan plan = requireNonNull(latest);
    ChangedTables tables =
        changed != null && changed.plan().equals(plan)
            ? changed
            : new ChangedTables(plan, router.mirror(), rows);
    changed = tables;
    waitFor("a schema change");
    after(
        loop.sleep(PAUSE_WHEN_STALE).thenCompose(_ -> router.mirror().confirmed()),
        _ ->
            resume(
                tables.remainderOf(batches, stored.subList(storedEarlier, stored.size())),
                tables.withdrawn()));
  }

  private void confirmThenPlan(@Nullable WritePlan plan) {
    planAfter(router.mirror().confirmed().thenRun(() -> confirmed = true), "a coordinator", plan);
  }

  /**
   * Plans again after a step that needs the coordinators. If it fails or takes too long, the plan's
   * complete lines are stored before the 503, so that one new label does not hold back a farm's
   * readings.
   */
  private void planAfter(CompletableFuture<?> step, String what, @Nullable WritePlan plan) {
    waitFor(what);
    requireNonNull(pass).leave();
    if (plan == null || plan.batches().isEmpty() || rows.isAllOrNothing()) {
      after(step, _ -> plan());
      return;
    }
    after(
        Deadline.after(loop, deadline.remaining().minus(LAST_CHANCE))
            .bound(step, timedOut(what))
            .handle((_, failure) -> failure),
        failure -> {
          if (failure == null) {
            plan();
          } else {
            lastChance = failure;
            store(plan);
          }
        });
  }

  /** A write that never left is in no doubt, so a try under the same key may run. */
  @Override
  protected void fail(Throwable failure) {
    if (!mayHaveSent() && TallowException.unwrap(failure) instanceof TallowException error) {
      super.fail(error.withoutEffect());
    } else {
      super.fail(stored.isEmpty() ? failure : partlyStored(failure));
    }
  }

  @Override
  protected void release() {
    super.release();
    job.answered();
    releasePlan();
    if (rows.isMetered()) {
      writer.counts().count(router.mirror().current(), database, outcome);
    }
    if (pass != null && (outcome == null || stored.isEmpty())) {
      pass.leave();
    } else if (pass != null) {
      pass.finish();
    }
  }

  /** A final refusal says that nothing is stored, so after that only a 503 is true. */
  private static Throwable partlyStored(Throwable failure) {
    TallowException error = TallowException.of(failure);
    return error.code().httpStatus() >= 500
        ? failure
        : new TallowException(
            ErrorCode.UNAVAILABLE, "some lines are stored; " + error.getMessage());
  }
}
