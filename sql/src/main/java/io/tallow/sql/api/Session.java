package io.tallow.sql.api;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import org.jspecify.annotations.Nullable;

/** One client's connection or request: its backend, its database and its settings. */
public final class Session {
  private static final class Transaction {
    final Settings settings = new Settings();
    boolean open;
    boolean changed;
  }

  private final Backend backend;
  private final @Nullable String database;
  private final Settings settings;
  private final Transaction transaction;
  private final boolean lasting;
  private long cancellations;

  /** The database need not exist until a table name is resolved. */
  public Session(Backend backend, @Nullable String database) {
    this(backend, database, new Transaction(), true);
  }

  private Session(
      Backend backend, @Nullable String database, Transaction transaction, boolean lasting) {
    this.backend = backend;
    this.database = database;
    this.settings = transaction.settings;
    this.transaction = transaction;
    this.lasting = lasting;
  }

  /** A session that ends with its only statement, so that nothing can be set in it. */
  public static Session ofOneRequest(Backend backend, @Nullable String database) {
    return new Session(backend, database, new Transaction(), false);
  }

  /** This session as one statement sees it. Closing its backend frees what that statement holds. */
  public Session forStatement() {
    return new Session(backend.fork(), database, transaction, lasting);
  }

  public boolean isLasting() {
    return lasting;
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
    transaction.open = true;
  }

  public boolean inTransaction() {
    return transaction.open;
  }

  /** Notes that a statement may have changed rows or tables. */
  public void noteChange() {
    transaction.changed = transaction.open;
  }

  /** Returns whether anything was changed since BEGIN. */
  public boolean endTransaction() {
    boolean changed = transaction.changed;
    transaction.open = false;
    transaction.changed = false;
    return changed;
  }
}
