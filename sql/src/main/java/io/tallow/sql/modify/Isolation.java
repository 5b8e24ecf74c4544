package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import java.util.List;
import java.util.Optional;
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
 * disturb, since they wait for it.
 */
final class Isolation {
  private final Session session;
  private final TableSchema table;
  private final SecondReading secondReading;
  private RowChanges.@Nullable Snapshot snapshot;

  Isolation(Session session, TableSchema table) {
    this.session = session;
    this.table = table;
    secondReading = new SecondReading(session.backend(), table);
  }

  /** The two ways take turns, since each ends beside some clients that would starve the other. */
  CompletableFuture<?> begin(List<TableSchema> read, int failedAttempts) {
    CompletableFuture<Optional<RowChanges.Snapshot>> taken =
        failedAttempts % 2 == 0
            ? session.backend().rowChanges().snapshot(table, read)
            : completedFuture(Optional.empty());
    return taken.thenCompose(found -> {
      snapshot = found.orElse(null);
      setSnapshotRead(true);
      return snapshot == null && failedAttempts > 0
          ? secondReading.watchWrites().thenApply(_ -> found)
          : completedFuture(found);
    });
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
            : () -> secondReading.passes(() -> readAgain.apply(correction));
    return effect
        .basedOn(
            new Correction.Basis(snapshot == null ? 0 : snapshot.id(), reading.readsOwnTable()))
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
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
