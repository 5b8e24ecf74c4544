package io.tallow.transfer;

import java.math.BigInteger;
import java.util.Locale;

/** The types of a column, under their names in SQL. */
enum ValueType {
  TIMESTAMP,
  DOUBLE,
  BIGINT,
  UNSIGNED,
  BOOLEAN,
  TEXT;

  static ValueType ofSqlName(String name) {
    String upper = name.toUpperCase(Locale.ROOT);
    if (upper.equals("BIGINT UNSIGNED")) {
      return UNSIGNED;
    }
    if (upper.endsWith("[]")) {
      return TEXT;
    }
    // A view's columns have any type that an expression can. Their text is written as it is.
    return switch (upper) {
      case "DOUBLE PRECISION", "REAL", "NUMERIC" -> DOUBLE;
      case "BIGINT", "INTEGER", "SMALLINT" -> BIGINT;
      case "BOOLEAN" -> BOOLEAN;
      default -> upper.startsWith("TIMESTAMP") || upper.equals("DATE") ? TIMESTAMP : TEXT;
    };
  }

  boolean isNumeric() {
    return this == DOUBLE || this == BIGINT || this == UNSIGNED;
  }

  /** For the two types of whole numbers. */
  boolean holds(BigInteger whole) {
    return this == BIGINT
        ? whole.bitLength() < Long.SIZE
        : whole.signum() >= 0 && whole.bitLength() <= Long.SIZE;
  }

  String sqlName() {
    return this == DOUBLE ? "DOUBLE PRECISION" : name();
  }
}
