package io.tallow.sql.syntax;

import org.jspecify.annotations.Nullable;

/** A statement that touches nothing but its session. */
public sealed interface SessionCommand extends Statement {
  /** Nothing but comments and spaces. */
  record Empty() implements SessionCommand {}

  /** A null value restores the default. */
  record Assign(String setting, @Nullable String value) implements SessionCommand {}

  record ShowSetting(String setting) implements SessionCommand {}

  record ResetAll(boolean andStatements) implements SessionCommand {}

  /** Forgets one prepared statement, or all when the name is null. */
  record Deallocate(@Nullable String name) implements SessionCommand {}

  record Begin() implements SessionCommand {}

  record Commit() implements SessionCommand {}

  record Rollback() implements SessionCommand {}
}
