package io.tallow.sql.api;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import org.jspecify.annotations.Nullable;

/** One client's connection or request: its backend, its database and its settings. */
public final class Session {
  private final Backend backend;
  private final @Nullable String database;
  private final Settings settings = new Settings();
  private boolean inTransaction;
  private boolean changedInTransaction;
  private long cancellations;

  /** The database need not exist until a table name is resolved. */
  public Session(Backend backend, @Nullable String database) {
    this.backend = backend;
    this.database = database;
  }

  public static TallowException cancelled() {
    return new TallowException(ErrorCode.CANCELLED, "canceling statement due to user request");
  }

  public Backend backend() {
    return backend;
  }

  public @Nullable String database() {
    return database;
  }

  public Settings settings() {
    return settings;
  }

  /** Stops the queries that have begun, at their next page. */
  public void cancel() {
    cancellations++;
  }

  public long cancellations() {
    return cancellations;
  }

  /** Drivers open transactions unasked. Statements still take effect one by one. */
  public void begin() {
    inTransaction = true;
  }

  public boolean inTransaction() {
    return inTransaction;
  }

  /** Notes that a statement may have changed rows or tables. */
  public void noteChange() {
    changedInTransaction = inTransaction;
  }

  /** Returns whether anything was changed since BEGIN. */
  public boolean endTransaction() {
    boolean changed = changedInTransaction;
    inTransaction = false;
    changedInTransaction = false;
    return changed;
  }
}
