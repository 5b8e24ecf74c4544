package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives a query's outputs the lengths and scales of the columns or casts that they come from. */
public final class OutputTypes {
  private final Map<Expression, TypeName> ofColumns = new HashMap<>();
  private final Map<Expression, Expression> computed = new HashMap<>();

  private OutputTypes() {}

  /** The types of the columns of a table that is made of these rows. */
  public static List<TypeName> of(Relation rows) {
    for (Relation.Named output : rows.columns()) {
      // A column holds instants, so its values would depend on the zone of this session.
      if (output.value().type() == ValueType.LOCAL_TIMESTAMP) {
        throw Errors.unsupported(
            "a column of wall-clock timestamps (give \"%s\" its zone with AT TIME ZONE, or cast it to date or text)"
                .formatted(output.name()));
      }
    }
    var types = new OutputTypes();
    var _ =
        Nodes.any(
            rows.node(),
            step -> {
              types.note(step);
              return false;
            });
    return rows.values().stream().map(types::typeOf).toList();
  }

  private void note(Node step) {
    switch (step) {
      case Node.Table table ->
          table
              .schema()
              .visibleColumns()
              .forEach(column ->
                  ofColumns.put(
                      DeclaredValues.shown(table.schema(), column, table::column),
                      TypeName.of(column)));
      case Node.Compute compute -> computed.putAll(compute.values());
      case Node.Group group -> computed.putAll(group.keys());
      default -> {}
    }
  }

  private TypeName typeOf(Expression value) {
    if (Calls.operand(value, Operation.FIT_NUMERIC, 1) instanceof Constant digits
        && Calls.operand(value, Operation.FIT_NUMERIC, 2) instanceof Constant scale
        && scale.asLong() >= 0
        && scale.asLong() <= digits.asLong()) {
      return new TypeName(
          "numeric", List.of((int) digits.asLong(), (int) scale.asLong()), null, false);
    }
    Expression source = computed.getOrDefault(value, value);
    return source.equals(value)
        ? ofColumns.getOrDefault(value, TypeName.of(value.type()))
        : typeOf(source);
  }
}
