package io.tallow.model.expression;

import io.tallow.model.ColumnType;

/** The type of an expression. All but DOUBLE and TEXT are held in {@link Vector.Longs}. */
public enum ValueType {
  /** Zero or one. */
  BOOLEAN("boolean"),
  BIGINT("bigint"),
  UNSIGNED("bigint unsigned"),
  DOUBLE("double precision"),
  TEXT("text"),
  /** Nanoseconds since 1970 in UTC. */
  TIMESTAMP("timestamp with time zone"),
  /** A length of time in nanoseconds. */
  INTERVAL("interval");

  private final String sqlName;

  ValueType(String sqlName) {
    this.sqlName = sqlName;
  }

  public static ValueType of(ColumnType type) {
    return switch (type) {
      case TIMESTAMP -> TIMESTAMP;
      case DOUBLE -> DOUBLE;
      case BIGINT -> BIGINT;
      case UNSIGNED -> UNSIGNED;
      case BOOLEAN -> BOOLEAN;
      case TEXT -> TEXT;
    };
  }

  public String sqlName() {
    return sqlName;
  }

  public boolean isNumber() {
    return this == BIGINT || this == UNSIGNED || this == DOUBLE;
  }
}
