package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;

/**
 * A column of a result. Names may repeat.
 *
 * @param catalogOid for a type that only the catalog has, the type that drivers are told in place
 *     of text; otherwise 0
 */
public record ResultColumn(String name, ValueType type, int catalogOid) {
  public ResultColumn(String name, ValueType type) {
    this(name, type, 0);
  }
}
