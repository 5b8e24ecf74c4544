package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Some values at each row of a step: a whole query, or a branch of one. */
public record Projection(Node input, List<Expression> outputs) {

  public Projection map(UnaryOperator<Node> inputs, UnaryOperator<Expression> expressions) {
    return new Projection(inputs.apply(input), Expressions.map(outputs, expressions));
  }

  public Projection over(Node other) {
    return new Projection(other, outputs);
  }

  /** Each output by the column that it becomes. */
  public Map<Column, Expression> named(List<Column> columns) {
    Map<Column, Expression> values = new LinkedHashMap<>();
    columns.forEach(column -> values.put(column, outputs.get(values.size())));
    return values;
  }

  public List<ValueType> types() {
    return outputs.stream().map(Expression::type).toList();
  }
}
