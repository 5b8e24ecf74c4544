package io.tallow.sql.modify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.SessionLock;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.HeldLocks;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Locks rows of a table without a time in its key, until the transaction ends.
 *
 * <p>A row has two locks. A block that changes the row takes the first, so that other blocks wait
 * for its commit and do not conflict with it. A statement outside a block takes only the second, so
 * an open block does not hold it up. FOR UPDATE takes both. A transaction that locks many rows
 * locks the whole table in their place.
 */
record RowLocks(Session session, TableSchema table) {
  static final int MOST_ROWS = 200;
  private static final String READ_TOO_EARLY = "rows were read before they were locked";
  private static final String AGAINST_BLOCKS = "changed";
  private static final String AGAINST_STATEMENTS = "selected";

  /** A table that the block has made or emptied has no row that others could see. */
  boolean apply() {
    return !table.hasTime() && (session.carries(table) || !session.defers(table));
  }

  CompletableFuture<?> requireForChange(Collection<RowKey> keys) {
    return require(
        List.of(session.carries(table) ? AGAINST_BLOCKS : AGAINST_STATEMENTS), keys, true, true);
  }

  /**
   * If only new rows lack their locks, it takes those and checks that the keys are still free.
   * Running the statement again would draw other random keys, which would lack their locks again.
   */
  CompletableFuture<?> requireFor(Correction.Listed listed) {
    List<RowKey> stored = Edits.keysOf(listed, edit -> edit.before() != null);
    if (!session.carries(table)) {
      return requireForChange(stored);
    }
    HeldLocks held = session.transaction().locks();
    List<RowKey> all = Edits.keysOf(listed, _ -> true);
    List<SessionLock> lacking = lacking(held, AGAINST_BLOCKS, all, true);
    if (lacking.isEmpty() || !lacking(held, AGAINST_BLOCKS, stored, true).isEmpty()) {
      return requireForChange(all);
    }
    Set<RowKey> added = new LinkedHashSet<>(Edits.keysOf(listed, edit -> edit.before() == null));
    return held.take(session, lacking, HeldLocks.Scope.TRANSACTION, true)
        .thenCompose(_ -> Edits.existing(session, table, added))
        .thenAccept(taken -> {
          if (!taken.isEmpty()) {
            throw readTooEarly();
          }
        });
  }

  static TallowException readTooEarly() {
    return new TallowException(ErrorCode.SERIALIZATION_FAILURE, READ_TOO_EARLY);
  }

  static boolean isReadTooEarly(Throwable failure) {
    return READ_TOO_EARLY.equals(TallowException.of(failure).getMessage());
  }

  CompletableFuture<?> requireFor(Statement.LockingQuery query, Collection<RowKey> keys) {
    return require(
        List.of(AGAINST_BLOCKS, AGAINST_STATEMENTS), keys, query.exclusive(), query.waits());
  }

  /**
   * Succeeds only if the locks were held before the rows were read. Otherwise it takes them, and
   * fails so that the statement reads again.
   */
  private CompletableFuture<?> require(
      List<String> kinds, Collection<RowKey> keys, boolean exclusive, boolean waits) {
    HeldLocks held = session.transaction().locks();
    List<SessionLock> lacking =
        kinds.stream().flatMap(kind -> lacking(held, kind, keys, exclusive).stream()).toList();
    if (lacking.isEmpty()) {
      return completedFuture(this);
    }
    return held.take(session, lacking, HeldLocks.Scope.TRANSACTION, waits)
        .thenAccept(isTaken -> {
          throw isTaken
              ? readTooEarly()
              : new TallowException(
                  ErrorCode.LOCK_NOT_AVAILABLE,
                  "could not obtain lock on row in relation \"" + table.name() + "\"");
        });
  }

  private List<SessionLock> lacking(
      HeldLocks held, String kind, Collection<RowKey> keys, boolean exclusive) {
    String ofTable = kind + " rows of table " + table.id();
    var whole = new SessionLock(table.databaseId(), ofTable, true);
    if (keys.isEmpty() || held.isHeldByTransaction(whole)) {
      return List.of();
    }
    if (keys.size() > MOST_ROWS) {
      return List.of(whole);
    }
    List<SessionLock> locks =
        new ArrayList<>(List.of(new SessionLock(table.databaseId(), ofTable, false)));
    keys.forEach(key ->
        locks.add(new SessionLock(table.databaseId(), ofTable + ": " + nameOf(key), exclusive)));
    locks.removeIf(held::isHeldByTransaction);
    return !locks.isEmpty() && held.countOfTransaction() > 2 * MOST_ROWS ? List.of(whole) : locks;
  }

  /** A hash keeps the name short, and the row's values out of the coordinators. */
  private static String nameOf(RowKey key) {
    String text = new TreeMap<>(key.tags()) + " " + key.time();
    return Long.toHexString(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
  }
}
