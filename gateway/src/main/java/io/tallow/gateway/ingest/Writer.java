package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWindow;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores requests' rows, planning each again until it fits the catalog. Use it on its loop. */
public final class Writer {
  /** A request that brings many new tables makes them in rounds, and leaves room for others. */
  private static final int CHANGES_PER_ROUND = 64;

  private static final Duration PAUSE_WHEN_STALE = Duration.ofMillis(5);

  /** A tenant gets half: for each core, one large write being parsed and one being stored. */
  private static final int PLACES_PER_CORE = 4;

  private final Router router;
  private final SharedWindow window;
  private final Loop loop;
  private final Quotas quotas;
  private final Backfills backfills;
  private final IngestCounts counts = new IngestCounts();
  private final Map<EnsureTable, CompletableFuture<Catalog>> ensuring = new HashMap<>();

  public Writer(Router router, int cores) {
    this.window = new SharedWindow(router.loop(), PLACES_PER_CORE * cores);
    this.router = router;
    this.loop = router.loop();
    this.quotas = new Quotas(loop);
    this.backfills = new Backfills(router);
  }

  /** Throws OVERLOADED if the write would only wait. Call it before the body is read. */
  public void admit(Job job) {
    window.admit(job);
  }

  /** Always ends within {@link Router#PATIENCE}. Rows are encoded on {@code encoder}. */
  public CompletableFuture<WriteOutcome> write(
      Job job, String database, RowSource rows, Executor encoder) {
    Write write = new Write(job, database, rows, encoder);
    Loop.Timer expiry = loop.schedule(Router.PATIENCE, write::expire);
    write.result.whenComplete((outcome, _) -> {
      expiry.cancel();
      counts.count(router.mirror().current(), database, outcome);
    });
    write.then(window.run(job, write::begin), _ -> {});
    return write.result;
  }

  public IngestCounts counts() {
    return counts;
  }

  /** Collectors that bring the same new columns at once share one schema change. */
  private CompletableFuture<Catalog> ensure(EnsureTable change) {
    CompletableFuture<Catalog> running = ensuring.get(change);
    if (running == null) {
      running =
          router
              .changeSchema(change, router.randomKey(), Router.PATIENCE)
              .whenComplete((_, _) -> ensuring.remove(change));
      ensuring.put(change, running);
    }
    return running;
  }

  /** One request. Each of its steps starts the next through {@link #then}. */
  private final class Write {
    final Job job;
    final String database;
    final RowSource rows;
    final Executor encoder;
    final Deadline deadline = Deadline.after(loop, Router.PATIENCE);
    final long nowNanos = loop.wallNanos();
    final long expiryNanos = router.expiryNanos();
    final CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    final Map<String, String> unalterable = new HashMap<>();
    final List<Target> stored = new ArrayList<>();
    @Nullable Shipment shipped;
    boolean confirmed;
    boolean charged;
    @Nullable String waitingFor = "the database's earlier writes";
    @Nullable WritePlan latest;

    Write(Job job, String database, RowSource rows, Executor encoder) {
      this.job = job;
      this.database = database;
      this.rows = rows;
      this.encoder = encoder;
    }

    CompletableFuture<WriteOutcome> begin() {
      if (!result.isDone()) {
        plan();
      }
      return result;
    }

    void plan() {
      Catalog catalog = router.mirror().current();
      if (!confirmed && !catalog.databases().containsKey(database)) {
        confirmThenPlan();
        return;
      }
      WritePlan plan = new WritePlan(catalog.database(database), nowNanos, Map.copyOf(unalterable));
      if (latest != null) {
        latest.keepCharged(0);
      }
      latest = plan;
      plan.chargeTo(job.memory());
      plan.expireBy(expiryNanos);
      if (shipped != null) {
        plan.follow(shipped);
      }
      plan.limitTo(quotas.seriesOf(catalog, plan.database()));
      waitingFor = "a free thread; the gateway is overloaded";
      then(
          loop.adopt(CompletableFuture.supplyAsync(() -> fillUnlessLate(plan), encoder)),
          this::act);
    }

    WritePlan fillUnlessLate(WritePlan plan) {
      job.check();
      return result.isDone() ? plan : plan.fill(rows);
    }

    void act(WritePlan plan) {
      List<EnsureTable> missing = plan.missing();
      List<TableSchema> backfilled = plan.backfilled();
      if (!missing.isEmpty()) {
        waitingFor = "new tables or columns";
        var made = missing.stream().limit(CHANGES_PER_ROUND).map(this::make);
        then(CompletableFuture.allOf(made.toArray(CompletableFuture[]::new)), _ -> plan());
      } else if (!backfilled.isEmpty()) {
        waitingFor = "the removal of rows that expired under the table's earlier TTL";
        then(backfills.prepare(database, backfilled.getFirst()), _ -> plan());
      } else if (plan.needsConfirmation() && !confirmed) {
        confirmThenPlan();
      } else {
        deliver(plan);
      }
    }

    /**
     * A final refusal, such as of too many columns, costs only the lines that needed the change.
     */
    CompletableFuture<Catalog> make(EnsureTable change) {
      return ensure(change)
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

    void deliver(WritePlan plan) {
      if (!charged) {
        quotas.charge(plan.database(), plan.samples());
        charged = true;
      }
      ship(new Shipment(plan, router.mirror()), plan.batches());
    }

    void ship(Shipment shipment, List<RegionBatch> batches) {
      waitingFor = null;
      then(
          router.write(job, batches, deadline),
          delivered -> {
            stored.addAll(delivered.stored());
            if (delivered.stale()) {
              waitingFor = "a schema change";
              then(
                  loop.sleep(PAUSE_WHEN_STALE).thenCompose(_ -> router.mirror().confirmed()),
                  _ -> ship(shipment, shipment.remainderOf(delivered)));
            } else if (shipment.withdrawn().isEmpty()) {
              WritePlan plan = shipment.plan();
              result.complete(new WriteOutcome(stored, plan.samples(), plan.refusals()));
            } else {
              shipped = shipment;
              confirmed = true;
              plan();
            }
          });
    }

    void confirmThenPlan() {
      waitingFor = "a coordinator";
      then(
          router.mirror().confirmed(),
          _ -> {
            confirmed = true;
            plan();
          });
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
              result.completeExceptionally(stored.isEmpty() ? failure : partlyStored(failure));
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
        result.completeExceptionally(
            new TallowException(
                ErrorCode.UNAVAILABLE, "the write timed out waiting for " + waitingFor));
      }
    }
  }
}
