package io.tallow.sql.syntax;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that touches nothing but its session. Modes are given by their settings' names. */
public sealed interface SessionCommand extends Statement {
  /** What a transaction block still takes once it has failed. */
  sealed interface AllowedAfterError extends SessionCommand {}

  /** Nothing but comments and spaces. */
  record Empty() implements AllowedAfterError {}

  /** A null value restores the default. A local one lasts until the transaction ends. */
  record Assign(String setting, @Nullable String value, boolean local) implements SessionCommand {}

  record SetModes(Map<String, String> modes, boolean asDefaults) implements SessionCommand {}

  record ShowSetting(String setting) implements SessionCommand {}

  record Reset(String setting) implements SessionCommand {}

  record ResetAll(boolean andStatements) implements SessionCommand {}

  /** Forgets one prepared statement, or all when the name is null. */
  record Deallocate(@Nullable String name) implements SessionCommand {}

  /** A cursor with hold outlives its transaction. */
  record Declare(String cursor, Query query, boolean withHold) implements SessionCommand {}

  /** To move is to pass over the rows. */
  record Fetch(String cursor, long count, boolean move) implements SessionCommand {}

  /** Closes one cursor, or all when the name is null. */
  record Close(@Nullable String cursor) implements SessionCommand {}

  /** Pools send these to clear what no session has here, such as listeners and temporary tables. */
  record NothingToClear(String command) implements SessionCommand {}

  /** The reply repeats how the command was spelled. */
  record Begin(String spelling, Map<String, String> modes) implements SessionCommand {}

  /** To chain is to begin again, with the same modes. */
  record Commit(boolean chain) implements AllowedAfterError {}

  record Rollback(boolean chain) implements AllowedAfterError {}

  record Savepoint(String name) implements SessionCommand {}

  record Release(String savepoint) implements SessionCommand {}

  record RollbackTo(String savepoint) implements AllowedAfterError {}
}
