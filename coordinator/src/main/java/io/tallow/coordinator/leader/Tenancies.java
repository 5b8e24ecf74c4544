package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Ledger;

/**
 * Tells a database from earlier ones of its name. Procedures know it by name, but take its lock in
 * the order of their ids. So those up to its last drop were another tenant's.
 */
final class Tenancies {

  private Tenancies() {}

  /** The id of that drop, or 0. Results expire in the order in which they came. */
  static long lastDrop(Ledger<Task> ledger, String database) {
    return ledger.lastSuccess(SchemaChanges.DROP_DATABASE, database);
  }

  /** Refuses a request that was allowed for one database only, if that has lost the name. */
  static void requireSame(Catalog catalog, String name, long id) {
    Database present = catalog.findDatabase(name);
    if (id != 0 && (present == null || present.id() != id)) {
      throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "database not found: \"" + name + "\"");
    }
  }

  /** Refuses what would be queued for one tenant, and might run on the next. */
  static void requireNoDrop(Ledger<Task> ledger, String database) {
    long drop = ledger.firstUnfinished(SchemaChanges.DROP_DATABASE, database);
    if (drop != 0) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "the database is being dropped by procedure " + drop);
    }
  }

  /**
   * A client of all databases outlives a drop, so its try may repeat one in the dropped database,
   * or mean the new one. Running it could undo a write, and the first outcome could lose its rows.
   */
  static TallowException repeatAfterDrop() {
    return new TallowException(
        ErrorCode.OUTCOME_UNKNOWN,
        "this statement was not run again, since its database was dropped after its first try under this Idempotency-Key; use a new key to run it in the present one");
  }
}
