package io.tallow.storage.region;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.model.ColumnUse;
import io.tallow.model.Reliance;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.TableVersion;
import io.tallow.wire.CoordinatorRequest.Versions;
import io.tallow.wire.RegionSpec.Mark;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.TableRevision;
import io.tallow.wire.node.CoordinatorClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether the schema version that a request was planned against is current (S5, S6). */
public final class VersionCheck {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final int MOST_UNANSWERED = 2;
  private static final CompletableFuture<Outcome> CURRENT =
      CompletableFuture.completedFuture(Outcome.DONE);
  private static final CompletableFuture<Outcome> STALE =
      CompletableFuture.completedFuture(Outcome.STALE_SCHEMA);
  private static final CompletableFuture<Outcome> HELD =
      CompletableFuture.completedFuture(Outcome.NOT_SERVING);

  private final CoordinatorClient coordinator;
  private Map<Long, TableSchema> nextTables = new TreeMap<>();
  private CompletableFuture<Map<Long, TableSchema>> nextAnswer = new CompletableFuture<>();
  private int unanswered;

  public VersionCheck(CoordinatorClient coordinator) {
    this.coordinator = coordinator;
  }

  public CompletableFuture<Outcome> forWrite(Region region, long version, @Nullable ColumnUse use) {
    boolean isUnderNewLimits =
        region.spec().mark() == Mark.LIMITS && version > region.spec().schema().version();
    boolean mustAsk = !isUnderNewLimits && isMarkedFor(region, Reliance.WRITE, use);
    return check(region, version, Reliance.WRITE, use, mustAsk);
  }

  /**
   * Says what has become of a write's check when the write enters the log. The region may since
   * have confirmed a hold or a version, which no earlier write may follow (S6, S19).
   */
  public static Outcome again(
      Region region, long version, @Nullable ColumnUse use, Outcome checked) {
    if (region.isHeld()) {
      return region.isPassedBy(version) ? checked : Outcome.NOT_SERVING;
    }
    return checked == Outcome.DONE && !region.schema().holds(version, Reliance.WRITE, use)
        ? Outcome.STALE_SCHEMA
        : checked;
  }

  /**
   * A region that knows no later version holds no row of one, so it may finish a scan that is
   * vouched for even if its change has just committed. But that change may have raised a TTL.
   */
  public CompletableFuture<Outcome> forScan(
      Region region, long version, @Nullable ColumnUse use, boolean vouched) {
    boolean mustAsk =
        vouched
            ? region.schema().ttlNanos() != 0 && isMarkedFor(region, Reliance.ROWS, use)
            : isMarkedFor(region, Reliance.PLAN, use);
    return check(region, version, Reliance.SCAN, use, mustAsk);
  }

  private static boolean hasAddedRowsSince(long version, TableSchema current) {
    return requireNonNullElse(current.changes(), List.<TableChange>of()).stream()
        .limit(Math.max(0, current.version() - version))
        .anyMatch(change -> change.kinds().contains(TableChange.Kind.ROWS_ADDED));
  }

  private static boolean isMarkedFor(Region region, Reliance reliance, @Nullable ColumnUse use) {
    TableChange pending = region.spec().pendingChange();
    return pending != null && pending.affects(reliance, use);
  }

  private CompletableFuture<Outcome> check(
      Region region, long version, Reliance reliance, @Nullable ColumnUse use, boolean marked) {
    if (region.isHeld()) {
      return region.isPassedBy(version) ? CURRENT : HELD;
    }
    if (!region.schema().holds(version, reliance, use)) {
      return STALE;
    }
    if (!marked && version <= latestUnderstood(region)) {
      return CURRENT;
    }
    long tableId = region.schema().id();
    long known = region.schema().version();
    return ask(region.schema())
        .handle((schemas, failure) -> {
          if (failure != null) {
            return Outcome.BUSY;
          }
          TableSchema current = schemas.get(tableId);
          if (current == null) {
            return Outcome.STALE_SCHEMA;
          }
          if (!region.mayLearn(current)) {
            return version < current.version() ? Outcome.STALE_SCHEMA : Outcome.NOT_SERVING;
          }
          region.learn(current);
          // The scan pinned its data before it asked, and a block's rows may have come since (S19).
          if (reliance == Reliance.SCAN && version > known && hasAddedRowsSince(known, current)) {
            return Outcome.NOT_SERVING;
          }
          return region.schema().holds(version, reliance, use)
              ? Outcome.DONE
              : Outcome.STALE_SCHEMA;
        });
  }

  /**
   * New limits leave the table as it is. A request under them shows that they have committed, and
   * no further version can commit until this region has confirmed another mark (S7).
   */
  private static long latestUnderstood(Region region) {
    long known = region.schema().version();
    return region.spec().mark() == Mark.LIMITS
        ? Math.max(known, region.spec().schema().version() + 1)
        : known;
  }

  /** Joins the next question, never one already sent, whose answer may predate the request. */
  private CompletableFuture<Map<Long, TableSchema>> ask(TableSchema known) {
    nextTables.put(known.id(), known);
    CompletableFuture<Map<Long, TableSchema>> answer = nextAnswer;
    sendNext();
    return answer;
  }

  private void sendNext() {
    if (unanswered == MOST_UNANSWERED || nextTables.isEmpty()) {
      return;
    }
    Map<Long, TableSchema> known = nextTables;
    CheckVersions question =
        new CheckVersions(
            known.values().stream()
                .map(schema -> new TableVersion(schema.id(), schema.version()))
                .toList());
    CompletableFuture<Map<Long, TableSchema>> answer = nextAnswer;
    nextTables = new TreeMap<>();
    nextAnswer = new CompletableFuture<>();
    unanswered++;
    coordinator
        .call(question, LIMIT)
        .whenComplete((versions, failure) -> {
          unanswered--;
          sendNext();
          if (failure != null) {
            answer.completeExceptionally(failure);
          } else {
            answer.complete(current(known, versions));
          }
        });
  }

  private static Map<Long, TableSchema> current(Map<Long, TableSchema> known, Versions versions) {
    Map<Long, TableSchema> current = new HashMap<>();
    versions.unchanged().forEach(id -> current.put(id, requireNonNull(known.get(id))));
    versions.changed().forEach(schema -> current.put(schema.id(), schema));
    for (TableRevision revision :
        requireNonNullElse(versions.revised(), List.<TableRevision>of())) {
      long id = revision.outline().id();
      current.put(id, revision.applyTo(requireNonNull(known.get(id))));
    }
    return current;
  }
}
