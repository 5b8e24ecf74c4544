package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code random()} in one SELECT.
 *
 * <p>The planner copies and moves expressions, and a scan may be repeated after a failover, so an
 * expression must always give one row the same value. A call is therefore a hash of its own seed
 * and of columns that tell the rows apart. Rows without such columns are numbered first.
 */
final class RandomCalls {
  private final Scope scope;
  private final List<Expression> rowKey = new ArrayList<>();
  private @Nullable Column rowNumber;
  private final Set<Expression> calls = new HashSet<>();

  RandomCalls(Scope scope) {
    this.scope = scope;
  }

  boolean isUsed() {
    return !calls.isEmpty();
  }

  Expression draw() {
    if (calls.isEmpty() && !addKeyOf(scope.relation().node())) {
      rowNumber = scope.ids().next(ValueType.BIGINT);
      rowKey.clear();
      rowKey.add(rowNumber);
    }

    List<Expression> seed = List.of(Calls.integer(scope.context().nextSeed()));
    Expression call =
        Calls.call(Operation.RANDOM, ValueType.DOUBLE, Expressions.concat(seed, rowKey));
    calls.add(call);
    return call;
  }

  /** Numbers the rows of FROM within a tree that was built on them, if that is needed. */
  Node addTo(Node node) {
    if (rowNumber == null) {
      return node;
    }
    if (!node.equals(scope.relation().node())) {
      return Nodes.mapInputs(node, this::addTo);
    }
    var call = new WindowCall(WindowFunction.Kind.ROW_NUMBER, List.of(), false, null, Frame.ALL);
    return new Node.Window(node, List.of(), List.of(), Map.of(rowNumber, call));
  }

  /** Whether the expression is a call that differs between the rows of FROM. */
  boolean isCallForRows(Expression expression) {
    return !rowKey.isEmpty() && calls.contains(expression);
  }

  private boolean addKeyOf(Node node) {
    return switch (node) {
      case Node.Table table -> {
        rowKey.addAll(table.tags());
        rowKey.add(table.time());
        yield true;
      }
      case Node.Group group -> {
        rowKey.addAll(group.keys().keySet());
        yield true;
      }
      case Node.Expand expand -> {
        rowKey.add(expand.ordinal());
        yield addKeyOf(expand.input());
      }
      case Node.Join join ->
          join.kind() != Node.Kind.FULL
              && addKeyOf(join.left())
              && (!join.kind().showsRight() || addKeyOf(join.right()));
      case Node.Filter _, Node.Compute _, Node.Top _, Node.Window _ ->
          addKeyOf(Nodes.inputs(node).getFirst());
      default -> node instanceof Node.Values values && values.rows().size() <= 1;
    };
  }
}
