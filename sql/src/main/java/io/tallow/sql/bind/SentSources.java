package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.ColumnIds.Sent;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the values that a client has sent through the steps of a relation, for {@link SentTimes}.
 * A column is sent if all that it is made of is sent. A column that may also hold stored times
 * keeps the sources of its sent ones.
 */
final class SentSources {
  /** These give one of their operands. */
  static final Set<Operation> CHOICES =
      Set.of(Operation.CASE, Operation.COALESCE, Operation.LEAST, Operation.GREATEST);

  /** These move their first operand. */
  static final Set<Operation> SHIFTS =
      Set.of(
          Operation.ADD,
          Operation.SHIFT,
          Operation.CAST,
          Operation.TO_LOCAL,
          Operation.FROM_LOCAL,
          Operation.AT_ZONE);

  private static final Set<Operation> OF_ARRAYS =
      Set.of(
          Operation.ARRAY,
          Operation.ARRAY_CAT,
          Operation.ARRAY_REMOVE,
          Operation.SLICE,
          Operation.ELEMENT);

  /** Nested choices of shifted times would otherwise double the sources at each level. */
  private static final int MOST_SOURCES = 1_000;

  private final ColumnIds ids;
  private final Node tree;

  SentSources(ColumnIds ids, Node tree) {
    this.ids = ids;
    this.tree = tree;
  }

  /** Whether no table and no outer row has a part in some rows. */
  boolean areSent(Node rows) {
    return !Nodes.any(
            rows,
            node ->
                node instanceof Node.Table
                    || (node instanceof Node.Shared use
                        && !use.columns().stream().allMatch(ids::isSent)))
        && Nodes.referenced(rows).stream()
            .allMatch(column -> Nodes.any(rows, node -> Nodes.provides(node, column)));
  }

  void noteColumns() {
    visit(tree);
  }

  private void visit(Node node) {
    Nodes.inputs(node).forEach(this::visit);
    switch (node) {
      case Node.Table _, Node.Shared _, Node.Filter _, Node.Top _, Node.Let _, Node.Join _ -> {}
      case Node.Values values -> values.columns().forEach(ids::markSent);
      case Node.Compute compute -> compute.values().forEach(this::note);
      case Node.Expand expand -> {
        Expression start = expand.series().start();
        if (expand.series().arguments().stream().allMatch(this::isSent)
            || (start.type().isTimestamp() && isSent(start))) {
          ids.markSent(expand.value());
        } else if (!in(start).isEmpty()) {
          ids.markSentAmongStored(expand.value(), unlisted(expand.value()));
        }
      }
      case Node.FillGaps fill ->
          fill.filled().forEach((column, each) -> note(column, each.value()));
      case Node.Union(var columns, var branches) -> {
        for (int i = 0; i < columns.size(); i++) {
          int position = i;
          note(
              columns.get(i), branches.stream().map(each -> each.outputs().get(position)).toList());
        }
      }
      case Node.Grouped group -> {
        group.keys().forEach(this::note);
        group
            .reductions()
            .forEach(
                (column, each) -> noteOverRows(column, each.inputs().stream().limit(1).toList()));
      }
      case Node.Window window ->
          window.calls().forEach((column, call) -> noteOverRows(column, call.values()));
    }
  }

  private void noteOverRows(Column column, List<Expression> values) {
    if (!values.isEmpty() && values.getFirst().type().element() == column.type().element()) {
      note(column, values);
    }
  }

  void note(Column column, Expression value) {
    note(column, List.of(value));
  }

  private void note(Column column, List<Expression> values) {
    if (values.stream().allMatch(this::isSent)) {
      ids.markSent(column);
    } else if (ids.sentAmongStored(column).isEmpty()) {
      values.forEach(value -> ids.markSentAmongStored(column, in(value)));
    }
  }

  /** The sent times that a value, or an element of it, may turn out to be. */
  Set<Sent> in(Expression value) {
    if (!value.type().element().isTimestamp() || value.equals(Constant.nullOf(value.type()))) {
      return Set.of();
    }
    if (isSent(value)) {
      return Set.of(
          new Sent(value, value instanceof Constant ? Node.ONE_ROW : rowsWith(value, tree)));
    }
    if (!(value instanceof Expression.Call(Operation operation, var operands, ValueType type))) {
      return value instanceof Column column ? ids.sentAmongStored(column) : Set.of();
    }
    Set<Sent> times = new LinkedHashSet<>();
    List<Expression> rest = operands.subList(1, operands.size());
    if (CHOICES.contains(operation) || OF_ARRAYS.contains(operation)) {
      operands.forEach(each -> times.addAll(in(each)));
    } else if (SHIFTS.contains(operation) && rest.stream().allMatch(Constant.class::isInstance)) {
      for (Sent each : in(operands.getFirst())) {
        List<Expression> moved = Expressions.concat(List.of(each.value()), rest);
        times.add(new Sent(new Expression.Call(operation, moved, type), each.rows()));
      }
    } else if (SHIFTS.contains(operation)
        && rest.stream().noneMatch(this::readsStoredTime)
        && !in(operands.getFirst()).isEmpty()) {
      return unlisted(value);
    }
    return times.size() > MOST_SOURCES ? unlisted(value) : times;
  }

  private static Set<Sent> unlisted(Expression value) {
    return Set.of(new Sent(value, null));
  }

  private boolean readsStoredTime(Expression value) {
    return Expressions.reads(value, column -> column.type().isTimestamp() && !ids.isSent(column));
  }

  /** The largest part of a tree that gives a sent value, and can run by itself. */
  private @Nullable Node rowsWith(Expression value, Node node) {
    if (!Expressions.reads(value, Nodes.of(node).negate()) && areSent(node)) {
      return node;
    }
    for (Node input : Nodes.inputs(node)) {
      Node found = rowsWith(value, input);
      if (found != null) {
        return node instanceof Node.Let let ? Nodes.within(List.of(let), found) : found;
      }
    }
    return null;
  }

  boolean isSent(Expression value) {
    return !Expressions.reads(value, column -> !ids.isSent(column));
  }
}
