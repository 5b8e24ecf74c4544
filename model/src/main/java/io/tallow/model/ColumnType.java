package io.tallow.model;

/** The types of stored values. */
public enum ColumnType {
  /** Nanoseconds since 1970, UTC. */
  TIMESTAMP,
  DOUBLE,
  BIGINT,
  UNSIGNED,
  BOOLEAN,
  TEXT
}
