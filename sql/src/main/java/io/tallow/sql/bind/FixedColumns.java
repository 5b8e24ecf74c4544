package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells which columns of some rows depend on no row: those of an outer query, and those that are
 * computed from such columns, from constants and from subqueries that read nothing else. An
 * aggregate in FROM belongs to its row, even if that is the only one.
 */
final class FixedColumns {
  private final Predicate<Column> isOuter;
  private final Set<Column> computed = new HashSet<>();
  private final Map<Integer, Projection> shared = new HashMap<>();

  FixedColumns(Node rows, Predicate<Column> isOuter) {
    this.isOuter = isOuter;
    addFrom(rows);
  }

  boolean contains(Column column) {
    return computed.contains(column) || isOuter.test(column);
  }

  private boolean isFixed(Expression value) {
    return !Expressions.reads(value, column -> !contains(column));
  }

  private void addFrom(Node node) {
    if (node instanceof Node.Let let && let.recursion() == null) {
      shared.put(let.slot(), let.definition());
    }
    Nodes.inputs(node).forEach(this::addFrom);
    switch (node) {
      case Node.Compute compute -> compute.values().forEach(this::addIfFixed);
      case Node.Grouped group -> group.keys().forEach(this::addIfFixed);
      case Node.Shared(int slot, var columns) -> {
        Projection definition = shared.get(slot);
        if (definition != null) {
          definition.named(columns).forEach(this::addIfFixed);
        }
      }
      case Node.Union(var columns, var branches) -> {
        for (int i = 0; i < columns.size(); i++) {
          Set<Expression> values = new HashSet<>();
          for (Projection branch : branches) {
            values.add(branch.outputs().get(i));
          }
          if (values.size() == 1) {
            addIfFixed(columns.get(i), values.iterator().next());
          }
        }
      }
      case Node.Join join -> {
        if (join.kind() == Node.Kind.SINGLE || join.kind() == Node.Kind.MARK) {
          addSubquery(join);
        }
      }
      case Node.Table _, Node.Values _, Node.Filter _, Node.Top _, Node.Let _ -> {}
      case Node.Window _, Node.Expand _, Node.FillGaps _ -> {}
    }
  }

  private void addIfFixed(Column column, Expression value) {
    if (isFixed(value)) {
      computed.add(column);
    }
  }

  /** Its own tables do not count, and whatever it reads of the rows does. */
  private void addSubquery(Node.Join join) {
    Column result = Subqueries.resultOf(join);
    Set<Column> read = Nodes.referenced(join.with(Node.Side.LEFT, Node.ONE_ROW));
    read.removeIf(column -> Nodes.isMadeIn(join.right(), column));
    if (read.stream().allMatch(this::contains)) {
      computed.add(result);
    } else {
      computed.remove(result);
    }
  }
}
