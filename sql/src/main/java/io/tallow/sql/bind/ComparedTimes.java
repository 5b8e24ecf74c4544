package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the times of other tables that a query compares with one table's exact time. */
final class ComparedTimes {
  private final Node.Table table;
  private final Set<Column> compared = new HashSet<>();

  private ComparedTimes(Node.Table table) {
    this.table = table;
  }

  /** Each is a table and one of its columns. */
  static List<Projection> in(Node rows, Node.Table table) {
    var search = new ComparedTimes(table);
    var _ = Nodes.mapExpressions(rows, search::visit);
    search.compared.addAll(Nodes.withSources(search.compared, rows));
    return search.columnsIn(rows).toList();
  }

  private Expression visit(Expression value) {
    Comparison test = Comparison.across(value, table.time()::equals);
    // These two give the same for a time as for the start of its microsecond.
    if (test != null
        && test.left().equals(table.time())
        && test.operation() != Operation.LESS
        && test.operation() != Operation.GREATER_OR_EQUAL) {
      compared.addAll(Expressions.columns(List.of(test.right())));
    }
    value.children().forEach(this::visit);
    return value;
  }

  private Stream<Projection> columnsIn(Node node) {
    if (!(node instanceof Node.Table other) || other.schema().id() == table.schema().id()) {
      return Nodes.inputs(node).stream().flatMap(this::columnsIn);
    }
    return other.schema().visibleColumns().stream()
        .filter(column -> compared.contains(other.column(column)))
        .map(column -> DeclaredValues.shown(other.schema(), column, other::column))
        .filter(value -> value.type().isTimestamp())
        .map(value -> new Projection(other, List.of(value)));
  }
}
