package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.RowChanges;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Route;
import io.tallow.wire.SnapshotOrder;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some tables' rows at one moment, which their owners keep for one statement (S20).
 *
 * <p>With several owners, all first pause the tables' writes. Otherwise the snapshot could hold a
 * write, but lack one that was acknowledged before that write was sent.
 *
 * <p>If one region has settled a correction that another still has staged, it is taken again.
 * Owners at uneven distances can meet each of a stream of corrections in that way, so after a few
 * the statement does without a snapshot.
 */
final class TableSnapshot implements RowChanges.Snapshot {
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final int LONGEST_WAIT_MILLIS = 100;
  private static final int MOST_HALF_CORRECTIONS = 3;

  private final Router router;
  private final RunningStatement statement;
  private final long correctedId;
  private final List<TableSchema> tables;
  private final long id;
  private final Map<NodeIdentity, List<StorageRequest.Target>> owners;
  private final Set<Long> staged = new HashSet<>();
  private final Set<Long> settled = new HashSet<>();

  private TableSnapshot(
      Router router,
      RunningStatement statement,
      @Nullable TableSchema corrected,
      List<TableSchema> tables) {
    this.router = router;
    this.statement = statement;
    this.tables = tables;
    correctedId = corrected == null ? 0 : corrected.id();
    id = router.loop().random().nextLong() | 1;
    owners = presentOwners();
  }

  static CompletableFuture<Optional<RowChanges.Snapshot>> take(
      Router router,
      RunningStatement statement,
      @Nullable TableSchema corrected,
      List<TableSchema> tables) {
    statement.renewPatience();
    return take(() -> new TableSnapshot(router, statement, corrected, tables), 1, new HashSet<>());
  }

  private static CompletableFuture<Optional<RowChanges.Snapshot>> take(
      Supplier<TableSnapshot> fresh, int waitMillis, Set<Long> halvesMet) {
    TableSnapshot snapshot = fresh.get();
    return snapshot
        .statement
        .resume(snapshot.begin())
        .whenComplete((isTaken, failure) -> {
          if (failure != null || !isTaken || snapshot.hasHalfACorrection()) {
            snapshot.close();
          }
        })
        .thenCompose(isTaken -> {
          if (!isTaken || !snapshot.hasHalfACorrection()) {
            return completedFuture(Optional.<RowChanges.Snapshot>of(snapshot).filter(_ -> isTaken));
          }
          snapshot.staged.stream().filter(snapshot.settled::contains).forEach(halvesMet::add);
          if (halvesMet.size() > MOST_HALF_CORRECTIONS) {
            return completedFuture(Optional.empty());
          }
          return snapshot
              .statement
              .await(
                  snapshot.router.loop().sleep(Duration.ofMillis(waitMillis)).thenApply(_ -> fresh))
              .thenCompose(
                  _ -> take(fresh, Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS), halvesMet));
        });
  }

  private boolean hasHalfACorrection() {
    return !Collections.disjoint(staged, settled);
  }

  /** Empty while one of the regions has no owner. */
  private Map<NodeIdentity, List<StorageRequest.Target>> presentOwners() {
    Map<NodeIdentity, List<StorageRequest.Target>> found = new LinkedHashMap<>();
    for (TableSchema table : tables) {
      TableView view = router.mirror().table(table.id());
      for (Route route : view == null ? List.<Route>of() : view.routes()) {
        NodeIdentity owner = route.owner();
        if (owner == null) {
          return Map.of();
        }
        found
            .computeIfAbsent(owner, _ -> new ArrayList<>())
            .add(
                new StorageRequest.Target(
                    route.regionId(), route.epoch(), table.id(), table.version()));
      }
    }
    return found;
  }

  private CompletableFuture<Boolean> begin() {
    if (owners.size() <= 1) {
      return owners.isEmpty() ? completedFuture(false) : order(SnapshotOrder.Action.TAKE, LIMIT);
    }
    return order(SnapshotOrder.Action.PAUSE, SnapshotOrder.LONGEST_PAUSE)
        .thenCompose(arePaused ->
            arePaused ? order(SnapshotOrder.Action.TAKE_PAUSED, LIMIT) : completedFuture(false));
  }

  /** Gives whether all owners have followed it. */
  private CompletableFuture<Boolean> order(SnapshotOrder.Action action, Duration limit) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (var owner : owners.entrySet()) {
      var order =
          new SnapshotOrder(id, action, owner.getValue(), correctedId, statement.job().tenant());
      all =
          router
              .call(owner.getKey().address(), new RegionRequest.ReportLoad(false, order), limit)
              .handle((reply, failure) -> failure == null && note(reply))
              .thenCombine(all, Boolean::logicalAnd);
    }
    return all;
  }

  private boolean note(RegionRequest.Load reply) {

    RegionRequest.FollowedOrder followed = reply.followedOrder();
    if (followed != null) {
      staged.addAll(followed.staged());
      settled.addAll(followed.settled());
    }
    return followed != null;
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public void setRead(boolean isRead) {
    tables.forEach(table -> statement.readPoints().setRead(table, id, isRead));
  }

  @Override
  public CompletableFuture<Boolean> hasSameOwners() {
    statement.renewPatience();
    return statement
        .await(router.mirror().confirmed())
        .thenApply(_ -> owners.equals(presentOwners()));
  }

  @Override
  public void close() {
    setRead(false);
    var _ = order(SnapshotOrder.Action.DROP, LIMIT);
  }
}
