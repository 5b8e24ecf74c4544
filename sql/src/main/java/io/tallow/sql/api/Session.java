package io.tallow.sql.api;

import org.jspecify.annotations.Nullable;

/** One client's connection or request: its backend, its database and its settings. */
public final class Session {
  private final Backend backend;
  private final @Nullable String database;

  /** The database need not exist until a table name is resolved. */
  public Session(Backend backend, @Nullable String database) {
    this.backend = backend;
    this.database = database;
  }

  public Backend backend() {
    return backend;
  }

  public @Nullable String database() {
    return database;
  }
}
