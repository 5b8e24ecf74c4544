package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.pgcatalog.PgType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result. Names may repeat.
 *
 * @param vector for a vector of the catalog, the type that drivers must be told in place of text
 */
public record ResultColumn(String name, ValueType type, @Nullable PgType vector) {
  public ResultColumn(String name, ValueType type) {
    this(name, type, null);
  }
}
