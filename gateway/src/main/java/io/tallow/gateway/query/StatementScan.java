package io.tallow.gateway.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.ReadContext;
import io.tallow.gateway.routing.ReadPoint;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.FoldedPage;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CorrectionCut;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One round of a statement's scan, over the regions that its table has now. */
final class StatementScan extends NextTurn<Optional<List<ScanResult>>, List<ScanResult>>
    implements ReadContext.Observer {
  private static final Duration PAUSE_WHEN_STALE = Duration.ofMillis(2);

  /** Reading all of more regions keeps many nodes busy at once. */
  private static final int MOST_REGIONS_OF_SMALL = 8;

  private final Backends shared;
  private final Router router;

  private final ScanPlan plan;
  private final @Nullable ColumnUse use;
  private final ScanWatcher watcher;
  private TableSchema table;
  private @Nullable Deadline retrying;
  private long values;
  private ReadPoint point = ReadPoint.PRESENT;
  private @Nullable CorrectionCut laterCut;

  StatementScan(
      Backends shared,
      RunningStatement statement,
      TableSchema table,
      ScanPlan plan,
      @Nullable ColumnUse use,
      ScanWatcher watcher) {
    super(statement);
    this.use = use;
    this.watcher = watcher;
    this.shared = shared;
    this.router = shared.router;

    this.table = table;
    this.plan = plan;
  }

  CompletableFuture<List<ScanResult>> start() {
    TableView view = router.mirror().table(table.id());
    if (view == null || !view.schema().holds(table, Reliance.PLAN, use)) {
      return failedFuture(new StaleSchemaException());
    }
    table = view.schema();
    Catalog catalog = router.mirror().current();
    Database database =
        catalog
            .database(requireNonNull(catalog.databaseNames().get(table.databaseId())))
            .database();
    List<Route> touched = view.routesOf(plan.keyRanges(KeyRange.ALL));
    // Even an answer without rows needs one region's word for its version (S5).
    List<Route> regions = touched.isEmpty() ? List.of(view.routes().getFirst()) : touched;
    statement.limitTo(database);
    shared.statements.poisonGuard().check(statement);
    watcher.scanning(table, plan);
    values = 0;
    return after(
        database.options().maxConcurrentQueries() == 0
            ? pastTheDoor(regions)
            : shared.quotas.run(database, statement, () -> pastTheDoor(regions)));
  }

  private CompletableFuture<Optional<List<ScanResult>>> pastTheDoor(List<Route> regions) {
    if (regions.size() > MOST_REGIONS_OF_SMALL) statement.admission().spreads();
    boolean isWide = plan.readsEverySeries() && regions.size() > MOST_REGIONS_OF_SMALL;
    CompletableFuture<?> admitted = statement.admission().scan(isWide);
    return admitted == null ? send(regions) : admitted.thenCompose(_ -> send(regions));
  }

  private CompletableFuture<Optional<List<ScanResult>>> send(List<Route> regions) {
    point = statement.pointOfScan(table, regions.size(), plan.resume() != null);
    return router.scan(table, regions, plan, use, point, statement.context(this));
  }

  @Override
  void goOn(Optional<List<ScanResult>> results) {
    if (results.isPresent()) {
      if (point.cut() != null) {
        statement.readPoints().noteRead(table);
      }
      statement.renewPatience();
      result.complete(results.get());
    } else {
      again();
    }
  }

  @Override
  public void sent(NodeIdentity node, long sentAt) {
    statement.nodes().add(node.name());
    shared.statements.poisonGuard().sent(node, sentAt);
  }

  @Override
  public void ended(
      NodeIdentity node, long sentAt, @Nullable Object reply, @Nullable Throwable failure) {
    statement.nodes().remove(node.name());
    if (failure != null
        && TallowException.unwrap(failure) instanceof CallFailure lost
        && lost.kind() == CallFailure.Kind.LOST) {
      shared.statements.poisonGuard().lost(statement, node, sentAt);
    } else {
      shared.statements.poisonGuard().answered(node);
    }
    if (reply
        instanceof
        StorageRequest.Scanned(
            _,
            ScanResult part,
            _,
            FoldedPage folded,
            CorrectionCut later,
            _,
            Long sinceStall)) {
      if (sinceStall != null && sinceStall == 0) {
        watcher.stalled(table.name());
      }
      laterCut = later == null ? laterCut : later;
      if (folded != null) {
        charge(folded.weight());
      } else if (part != null) {
        charge(part.weight());
      }
    }
  }

  /** As each node's part arrives, so that a full gateway holds one part too many at most. */
  private void charge(long weight) {
    values += weight;
    try {
      statement.hold(values);
    } catch (TallowException full) {
      statement.job().stop(full);
    }
  }

  /** After a split the version still stands, and the same plan goes to the new regions. */
  private void again() {
    if (retrying == null) {
      statement.renewPatience();
      retrying = statement.patience();
    } else if (retrying.hasPassed()) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the table's regions keep changing");
    }
    CorrectionCut later = laterCut;
    laterCut = null;
    if (later != null) {
      statement.readPoints().advance(table, later);
    }
    CompletableFuture<?> ready =
        later != null
            ? completedFuture(later)
            : router.loop().sleep(PAUSE_WHEN_STALE).thenCompose(_ -> router.mirror().confirmed());
    statement
        .await(ready)
        .thenCompose(_ -> start())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            fail(failure);
          }
        });
  }
}
