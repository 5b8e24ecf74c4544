package io.tallow.cli.transfer;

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
    return upper.contains("UNSIGNED") ? UNSIGNED : valueOf(upper.split(" ", 2)[0]);
  }

  boolean isNumeric() {
    return this == DOUBLE || this == BIGINT || this == UNSIGNED;
  }

  String sqlName() {
    return this == DOUBLE ? "DOUBLE PRECISION" : name();
  }
}
