package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest.ChangeSchema;
import io.tallow.wire.fair.Job;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Stores requests' rows, planning each again until it fits the catalog. Use it on its loop. */
public final class Writer {
  private record Need(long databaseId, EnsureTable change) {}

  final Quotas quotas;
  final Backfills backfills;
  final ClosedTimes closedTimes;
  final UsualLines usualLines = new UsualLines();

  private final Router router;
  private final Door door;

  private final IngestCounts counts = new IngestCounts();
  private final Map<Need, CompletableFuture<Catalog>> ensuring = new HashMap<>();

  /** Takes how much memory the quotas of series may use. */
  public Writer(Router router, Door door, long bytesForQuotas) {
    this.door = door;
    this.router = router;

    this.quotas = new Quotas(router.loop(), bytesForQuotas);
    this.backfills = new Backfills(router);
    this.closedTimes = new ClosedTimes(router.loop());
  }

  /** Always ends within {@link Router#PATIENCE}. Rows are encoded on {@code encoder}. */
  public CompletableFuture<WriteOutcome> write(
      Job job, String database, RowSource rows, Executor encoder) {
    PendingWrite write = new PendingWrite(this, router, job, database, rows, encoder);
    write.start(door);
    return write;
  }

  /** Encodes rows only to run that code. They are not sent, counted or remembered. */
  public void encodeInVain(DatabaseView database, RowSource rows) {
    var plan = new WritePlan(database, router.loop().wallNanos(), Map.of());
    plan.predictWith(new UsualLines());
    var _ = plan.fill(rows);
  }

  public IngestCounts counts() {
    return counts;
  }

  /** Collectors that bring the same new columns at once share one schema change. */
  CompletableFuture<Catalog> ensure(long databaseId, EnsureTable change, String token) {
    Need need = new Need(databaseId, change);
    CompletableFuture<Catalog> running = ensuring.get(need);
    if (running == null) {
      String names =
          change.columns().stream().map(ColumnDefinition::name).collect(Collectors.joining(", "));
      running =
          router
              .changeSchema(
                  new ChangeSchema(
                      need.change().seenAt(router.mirror().current().index()),
                      router.randomKey(),
                      need.databaseId(),
                      null,
                      false,
                      Author.of(token, "a write with the new columns " + names)),
                  Router.PATIENCE)
              .whenComplete((_, _) -> ensuring.remove(need));
      ensuring.put(need, running);
    }
    return running;
  }
}
