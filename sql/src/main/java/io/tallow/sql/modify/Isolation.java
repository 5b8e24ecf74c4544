package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one attempt at a statement from changing a row because of what a subquery or a join read
 * before that row was written (S20).
 *
 * <p>The attempt takes one snapshot of all its tables before it reads anything. It then reads and
 * changes the rows of that snapshot, and every later write counts as coming after it. So no plain
 * write can make it start again. The price is that the owners keep those writes in memory
 * meanwhile.
 *
 * <p>A snapshot fails if another correction uses the same values meanwhile, or if an owner cannot
 * keep it. An attempt without one relies on a {@link SecondReading}, which other corrections cannot
 * disturb, since they wait for it. Each of its two readings still takes a snapshot if it can, but
 * only so that its scans agree.
 *
 * <p>If an owner answers too late for a snapshot, or has no memory for one, regions are read at
 * different moments. The attempt then commits only if the tables of its subqueries have had no
 * write meanwhile.
 */
final class Isolation {
  private final Session session;
  private final TableSchema table;
  private final SecondReading secondReading;
  private final boolean hasLostSnapshot;
  private RowChanges.@Nullable Snapshot snapshot;
  private boolean correctsSnapshot;
  private final Map<TableSchema, List<Long>> writeCounts = new LinkedHashMap<>();

  /** A second reading can outlive its attempt, and must not disturb the next one. */
  private boolean isClosed;

  /** Owners that lacked the memory for an earlier snapshot would give up the next one too. */
  Isolation(Session session, TableSchema table, boolean hasLostSnapshot) {
    this.hasLostSnapshot = hasLostSnapshot;
    this.session = session;
    this.table = table;
    secondReading = new SecondReading(session.backend(), table);
  }

  /** The two ways take turns, since each ends beside some clients that would starve the other. */
  CompletableFuture<?> begin(List<TableSchema> read, int failedAttempts) {
    if (failedAttempts % 2 == 1) {
      return hasLostSnapshot
          ? beginReading(read)
          : secondReading.watchWrites().thenCompose(_ -> beginReading(read));
    }
    session.backend().rowChanges().expectSeveralScans();
    return take(table, read)
        .thenCompose(isTaken -> {
          correctsSnapshot = isTaken;
          return !isTaken && failedAttempts > 0
              ? secondReading.watchWrites().thenApply(_ -> false)
              : completedFuture(isTaken);
        });
  }

  /** Only has the scans agree. */
  CompletableFuture<Boolean> beginReading(List<TableSchema> read) {
    if (isClosed) {
      throw overtaken();
    }
    dropSnapshot();
    session.backend().rowChanges().setReadsToChange(true);
    session.backend().rowChanges().expectSeveralScans();
    return hasLostSnapshot ? countWrites(read).thenApply(_ -> false) : take(null, read);
  }

  private CompletableFuture<Boolean> take(@Nullable TableSchema corrected, List<TableSchema> read) {
    return session
        .backend()
        .rowChanges()
        .snapshot(corrected, read)
        .thenApply(found -> {
          snapshot = found.orElse(null);
          if (isClosed) {
            dropSnapshot();
            throw overtaken();
          }
          setSnapshotRead(true);
          return found.isPresent();
        })
        .thenCompose(isTaken ->
            isTaken ? completedFuture(isTaken) : countWrites(read).thenApply(_ -> false));
  }

  private CompletableFuture<?> countWrites(List<TableSchema> read) {
    CompletableFuture<?> done = completedFuture(read);
    for (TableSchema each : read) {
      if (!session.transaction().block().stagesRowsOf(each)) {
        done =
            done.thenCompose(_ -> session.backend().writeCounts(each))
                .thenAccept(counts -> writeCounts.put(each, counts));
      }
    }
    return done;
  }

  private CompletableFuture<?> requireUnwritten(Reading reading) {
    CompletableFuture<?> done =
        writeCounts.isEmpty() ? completedFuture(reading) : session.backend().refreshCatalog();
    for (var each : writeCounts.entrySet()) {
      if (each.getKey().id() != table.id() || reading.readsOwnTable()) {
        done =
            done.thenCompose(_ ->
                    session
                        .backend()
                        .writeCounts(each.getKey())
                        .handle((now, _) -> each.getValue().equals(now)))
                .thenAccept(Isolation::require);
      }
    }
    return done;
  }

  /**
   * Later look-ups need not agree with the reading, unless the correction rests on its snapshot.
   */
  void endReading() {
    if (!correctsSnapshot) {
      dropSnapshot();
      session.backend().rowChanges().setReadsToChange(false);
    }
  }

  /**
   * Call it when the attempt has failed. After one reading without a snapshot, the next has one.
   */
  boolean hasLostSnapshot() {
    return correctsSnapshot ? hasLostSnapshot : snapshot != null;
  }

  void setSnapshotRead(boolean isRead) {
    if (snapshot != null) {
      snapshot.setRead(isRead);
    }
  }

  /** Takes the effect of the attempt's reading, and a way to have another confirm a correction. */
  Effect guard(
      Reading reading, Effect effect, Function<Correction, CompletableFuture<Boolean>> readAgain) {
    Correction correction = effect.correction();
    if (correction == null) {
      return effect;
    }
    Supplier<CompletableFuture<Boolean>> check =
        snapshot != null
            ? snapshot::hasSameOwners
            : () ->
                requireUnwritten(reading)
                    .thenCompose(_ ->
                        secondReading.passes(() ->
                            readAgain
                                .apply(correction)
                                .thenApply(agrees -> {
                                  dropSnapshot();
                                  return agrees;
                                })));
    return effect
        .basedOn(
            new Correction.Basis(
                snapshot == null ? 0 : snapshot.id(),
                reading.readsOwnTable(),
                reading.mayMissPartners(),
                reading.readsHiddenRows()))
        .checkedBy(() -> check.get().thenAccept(Isolation::require));
  }

  private static void require(boolean hasPassed) {
    if (!hasPassed) {
      throw overtaken();
    }
  }

  /** Has the statement run again, for as long as its time limit allows. */
  static TallowException overtaken() {
    return new TallowException(
            ErrorCode.SERIALIZATION_FAILURE,
            "rows that the statement had read changed while it ran")
        .withoutEffect();
  }

  void close() {
    isClosed = true;
    dropSnapshot();
  }

  private void dropSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
