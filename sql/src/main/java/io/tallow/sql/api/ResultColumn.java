package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;

/**
 * A column of a result. Names may repeat.
 *
 * @param vectorOid for a vector of the catalog, the type that drivers are told in place of text;
 *     otherwise 0
 */
public record ResultColumn(String name, ValueType type, int vectorOid) {
  public ResultColumn(String name, ValueType type) {
    this(name, type, 0);
  }
}
