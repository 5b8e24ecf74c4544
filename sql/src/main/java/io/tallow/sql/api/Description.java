package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a statement takes and gives, without running it.
 *
 * @param parameters the types that the statement implies, by index; others are text
 * @param arrays the indexes of the parameters that are arrays of their type
 * @param settled the indexes of those that were used before their type was known. The statement
 *     must be described again with these types, and then run with them.
 * @param columns empty when the statement returns no rows
 */
public record Description(
    Map<Integer, ValueType> parameters,
    Set<Integer> arrays,
    Set<Integer> settled,
    List<ResultColumn> columns) {
  public Description withoutRows() {
    return with(List.of());
  }

  public Description with(List<ResultColumn> others) {
    return new Description(parameters, arrays, settled, others);
  }
}
