package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.SessionLock;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.HeldLocks;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets one transaction at a time write to a table with a serial column or a unique index. The lock
 * only spares conflicts: the block's commit checks that no other came between.
 */
public final class WriteTurns {
  private WriteTurns() {}

  /**
   * Makes the statement part of a block, and waits for its turn. If it had to take the lock, it
   * fails as stale, so that the statement is bound again to what the last holder has committed.
   * Gives the greatest value that the serial column has had.
   */
  public static CompletableFuture<Long> await(Session session, TableSchema table) {
    long recorded = table.declaration().lastSerial();
    if (!table.isWrittenInTurn()) {
      return completedFuture(recorded);
    }
    session.transaction().expectDefinition();
    HeldLocks held = session.transaction().locks();
    var lock = new SessionLock(table.databaseId(), "new rows of table " + table.id(), true);
    if (!session.carries(table)) {
      return completedFuture(recorded);
    }
    if (held.isHeldByTransaction(lock)) {
      return Constraints.lastSerial(session, table)
          .thenApply(last -> {
            note(session, table, last);
            return last;
          });
    }
    return held.take(session, List.of(lock), HeldLocks.Scope.TRANSACTION, true)
        .thenCompose(_ -> session.backend().refreshCatalog())
        .thenApply(_ -> {
          throw new StaleSchemaException();
        });
  }

  /** Tells the block that it has the turn, and how far its rows have taken the serial column. */
  static void note(Session session, TableSchema table, long lastSerial) {
    session
        .transaction()
        .block()
        .advanceSerial(session.backend().databaseOf(table), table, lastSerial);
  }
}
