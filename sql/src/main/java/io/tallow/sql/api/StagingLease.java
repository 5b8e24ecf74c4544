package io.tallow.sql.api;

/** Keeps the coordinator from dropping a staged table while its block is open. */
public interface StagingLease {
  String name();

  /** Has the table dropped, unless a commit has given it another name. */
  void close();
}
