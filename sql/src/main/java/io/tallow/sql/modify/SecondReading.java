package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last check of a correction that has no snapshot, and so changes the rows as they are staged
 * (S20). It passes if the table has had no write since the statement began to read, or if another
 * reading would do just the same to each of those rows.
 */
final class SecondReading {
  private final Backend backend;
  private final TableSchema table;
  private @Nullable List<Long> writeCounts;

  SecondReading(Backend backend, TableSchema table) {
    this.backend = backend;
    this.table = table;
  }

  /** Call it before the first reading, if at all. It only saves the second, so it never fails. */
  CompletableFuture<?> watchWrites() {
    return countWrites().handle((counts, _) -> writeCounts = counts);
  }

  /** An owner that has been replaced would still give its old count. */
  private CompletableFuture<List<Long>> countWrites() {
    return backend.refreshCatalog().thenCompose(_ -> backend.writeCounts(table));
  }

  CompletableFuture<Boolean> passes(Supplier<CompletableFuture<Boolean>> readsTheSame) {
    List<Long> before = writeCounts;
    return before == null
        ? readsTheSame.get()
        : countWrites()
            .handle((now, _) -> before.equals(now))
            .thenCompose(isUnwritten -> isUnwritten ? completedFuture(true) : readsTheSame.get());
  }

  /** Whether a later list has each edit of a stored row, unless that row has expired since. */
  static boolean repeats(Session session, Correction.Listed staged, Effect later) {
    if (!(later.correction() instanceof Correction.Listed listed)) {
      return false;
    }
    Set<Correction.Edit> edits = new HashSet<>(listed.edits());
    long oldest = later.table().oldestLiveTime(session.backend().expiryNanos());
    return staged.edits().stream()
        .filter(edit -> edit.before() != null && edit.time() >= oldest)
        .allMatch(edits::contains);
  }
}
