package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Delivered;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest.ChangeSchema;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores requests' rows, planning each again until it fits the catalog. Use it on its loop. */
public final class Writer {
  /** A request that brings many new tables makes them in rounds, and leaves room for others. */
  private static final int CHANGES_PER_ROUND = 64;

  private static final Duration PAUSE_WHEN_STALE = Duration.ofMillis(5);

  /** By then a write that waits for the coordinators stores the lines that need none. */
  private static final Duration LAST_CHANCE = Duration.ofMillis(750);

  private record Need(long databaseId, EnsureTable change) {}

  private final Router router;
  private final Door door;
  private final Loop loop;
  private final Quotas quotas;
  private final Backfills backfills;
  private final IngestCounts counts = new IngestCounts();
  private final Map<Need, CompletableFuture<Catalog>> ensuring = new HashMap<>();

  public Writer(Router router, Door door) {
    this.door = door;
    this.router = router;
    this.loop = router.loop();
    this.quotas = new Quotas(loop);
    this.backfills = new Backfills(router);
  }

  /** Always ends within {@link Router#PATIENCE}. Rows are encoded on {@code encoder}. */
  public CompletableFuture<WriteOutcome> write(
      Job job, String database, RowSource rows, Executor encoder) {
    Write write = new Write(job, database, rows, encoder);
    Loop.Timer expiry = loop.schedule(write.deadline.remaining(), write::expire);
    write.result.whenComplete((outcome, _) -> {
      expiry.cancel();
      job.answered();
      write.releasePlan();
      counts.count(router.mirror().current(), database, outcome);
    });
    write.then(door.admit(job, Kind.ofWrite(job)).thenApply(write::hold), _ -> write.plan());
    return write.result;
  }

  public IngestCounts counts() {
    return counts;
  }

  /** Collectors that bring the same new columns at once share one schema change. */
  private CompletableFuture<Catalog> ensure(Need need) {
    CompletableFuture<Catalog> running = ensuring.get(need);
    if (running == null) {
      running =
          router
              .changeSchema(
                  new ChangeSchema(
                      need.change().seenAt(router.mirror().current().index()),
                      router.randomKey(),
                      need.databaseId()),
                  Router.PATIENCE)
              .whenComplete((_, _) -> ensuring.remove(need));
      ensuring.put(need, running);
    }
    return running;
  }

  /** One request. Each of its steps starts the next through {@link #then}. */
  private final class Write {
    final Job job;
    final String database;
    final RowSource rows;
    final Executor encoder;
    final Deadline deadline;
    final long nowNanos = loop.wallNanos();
    final long expiryNanos = router.expiryNanos();
    final CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    final Map<String, String> unalterable = new HashMap<>();
    final Set<Target> stored = new LinkedHashSet<>();
    @Nullable Shipment shipped;
    boolean confirmed;
    boolean sent;
    long chargedAtRate;
    @Nullable String waitingFor = "admission; the cluster is overloaded";
    Door.@Nullable Pass pass;
    @Nullable WritePlan latest;

    Write(Job job, String database, RowSource rows, Executor encoder) {
      this.job = job;
      this.database = database;
      this.rows = rows;
      this.encoder = encoder;
      this.deadline = Deadline.after(loop, Router.PATIENCE.minusNanos(job.heldUpNanos()));
    }

    Door.Pass hold(Door.Pass admitted) {
      pass = admitted;
      result.whenComplete((_, _) -> {
        if (stored.isEmpty()) {
          admitted.leave();
        } else {
          admitted.finish();
        }
      });
      return admitted;
    }

    void plan() {
      Catalog catalog = router.mirror().current();
      if (!confirmed && !catalog.databases().containsKey(database)) {
        confirmThenPlan(null);
        return;
      }
      WritePlan plan = new WritePlan(catalog.database(database), nowNanos, Map.copyOf(unalterable));
      releasePlan();
      latest = plan;
      plan.chargeTo(job.memory());
      plan.expireBy(expiryNanos);
      plan.allowRowsOf(router.mirror().mostRowBytes());
      if (shipped != null) {
        plan.follow(shipped);
      }
      plan.limitTo(quotas.seriesOf(catalog, plan.database()));
      waitingFor = "a free thread; the gateway is overloaded";
      then(
          loop.adopt(CompletableFuture.supplyAsync(() -> fillUnlessLate(plan), encoder)),
          this::act);
    }

    /** A plan is charged only while it is in use, since its job may go on to further writes. */
    void releasePlan() {
      if (latest != null) {
        latest.keepCharged(0);
      }
    }

    WritePlan fillUnlessLate(WritePlan plan) {
      job.check();
      return result.isDone() ? plan : plan.fill(rows);
    }

    void act(WritePlan plan) {
      List<EnsureTable> missing = plan.missing();
      List<TableSchema> backfilled = plan.backfilled();
      if (!missing.isEmpty()) {

        var made =
            missing.stream()
                .limit(CHANGES_PER_ROUND)
                .map(change -> make(plan.database().id(), change));
        planAfter(
            CompletableFuture.allOf(made.toArray(CompletableFuture[]::new)),
            "new tables or columns",
            plan);
      } else if (!backfilled.isEmpty()) {
        planAfter(
            backfills.prepare(database, backfilled.getFirst()),
            "the removal of rows that expired under the table's earlier TTL",
            plan);
      } else if (plan.needsConfirmation() && !confirmed) {
        confirmThenPlan(plan);
      } else {
        deliver(plan);
      }
    }

    /**
     * A final refusal, such as of too many columns, costs only the lines that needed the change.
     */
    CompletableFuture<Catalog> make(long databaseId, EnsureTable change) {
      return ensure(new Need(databaseId, change))
          .exceptionallyCompose(failure -> {
            TallowException error = TallowException.of(failure);
            ErrorCode code = error.code();
            if (code == ErrorCode.CANCELLED) {
              throw new TallowException(ErrorCode.UNAVAILABLE, "a schema change was cancelled");
            } else if (code.httpStatus() >= 500) {
              throw error;
            } else if (code.httpStatus() == 400) {
              unalterable.put(change.table(), error.getMessage());
            }
            return router.mirror().confirmed();
          });
    }

    void charge(WritePlan plan) {
      long rate = plan.database().options().maxSamplesPerSecond();
      if (rate != chargedAtRate) {
        quotas.charge(plan.database(), plan.samples());
        chargedAtRate = rate;
      }
    }

    void deliver(WritePlan plan) {
      charge(plan);
      Shipment shipment = new Shipment(plan, router.mirror(), rows.mayOutliveTruncation());
      ship(shipment, shipment.rounds().next());
    }

    void ship(Shipment shipment, List<RegionBatch> batches) {
      waitingFor = null;
      then(
          send(batches),
          delivered -> {
            stored.addAll(delivered.stored());
            shipment.noteStored(delivered);
            if (delivered.stale()) {
              waitingFor = "a schema change";
              then(
                  loop.sleep(PAUSE_WHEN_STALE).thenCompose(_ -> router.mirror().confirmed()),
                  _ -> ship(shipment, shipment.remainderOf(delivered)));
            } else if (shipment.rounds().hasNext()) {
              ship(shipment, shipment.rounds().next());
            } else if (shipment.withdrawn().isEmpty()) {
              WritePlan plan = shipment.plan();
              result.complete(
                  new WriteOutcome(List.copyOf(stored), plan.samples(), plan.refusals()));
            } else {
              shipped = shipment;
              confirmed = true;
              plan();
            }
          });
    }

    void confirmThenPlan(@Nullable WritePlan plan) {
      planAfter(router.mirror().confirmed().thenRun(() -> confirmed = true), "a coordinator", plan);
    }

    /**
     * Plans again after a step that needs the coordinators. If it fails or takes too long, the
     * plan's complete lines are stored before the 503, so that one new label does not hold back a
     * farm's readings.
     */
    void planAfter(CompletableFuture<?> step, String what, @Nullable WritePlan plan) {
      waitingFor = what;
      requireNonNull(pass).leave();
      if (plan == null || plan.batches().isEmpty() || rows.isAllOrNothing()) {
        then(step, _ -> plan());
        return;
      }
      then(
          Deadline.after(loop, deadline.remaining().minus(LAST_CHANCE))
              .bound(step, timedOut(what))
              .handle((_, failure) -> failure),
          failure -> {
            if (failure == null) {
              plan();
            } else {
              charge(plan);
              waitingFor = null;
              then(
                  storeUntilRefused(new Rounds(plan.batches(), router.mirror())),
                  _ -> result.completeExceptionally(partlyStored(failure)));
            }
          });
    }

    CompletableFuture<Delivered> storeUntilRefused(Rounds rounds) {
      return send(rounds.next())
          .thenCompose(delivered ->
              !delivered.stale() && rounds.hasNext()
                  ? storeUntilRefused(rounds)
                  : CompletableFuture.completedFuture(delivered));
    }

    CompletableFuture<Delivered> send(List<RegionBatch> batches) {
      sent = true;
      return router.write(job, batches, deadline);
    }

    /** A write that never left is in no doubt, so a try under the same key may run. */
    void fail(Throwable failure) {
      result.completeExceptionally(
          !sent && TallowException.unwrap(failure) instanceof TallowException error
              ? error.withoutEffect()
              : failure);
    }

    <T extends @Nullable Object> void then(CompletableFuture<T> step, Consumer<T> next) {
      step.thenAccept(
              value -> {
                if (!result.isDone()) {
                  next.accept(value);
                }
              })
          .whenComplete((_, failure) -> {
            if (failure != null) {
              fail(stored.isEmpty() ? failure : partlyStored(failure));
            }
          });
    }

    /** A final refusal says that nothing is stored, so after that only a 503 is true. */
    Throwable partlyStored(Throwable failure) {
      TallowException error = TallowException.of(failure);
      return error.code().httpStatus() >= 500
          ? failure
          : new TallowException(
              ErrorCode.UNAVAILABLE, "some lines are stored; " + error.getMessage());
    }

    /** A delivery ends by itself at the same deadline, and names the region that held it up. */
    void expire() {
      if (waitingFor != null) {
        fail(new TallowException(ErrorCode.UNAVAILABLE, timedOut(waitingFor)));
      }
    }
  }

  private static String timedOut(String waitingFor) {
    return "the write timed out waiting for " + waitingFor;
  }
}
