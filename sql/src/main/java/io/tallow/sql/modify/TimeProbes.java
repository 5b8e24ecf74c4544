package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reductions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The queries by which a correction learns whether nanoseconds matter to it. */
record TimeProbes(Updates statement) {
  static final Constant ONE = Constant.of(ValueType.BIGINT, 1);
  private static final Constant ZERO = Constant.of(ValueType.BIGINT, 0);

  /** A question that is asked only when its answer is needed. */
  interface Probe extends Supplier<CompletableFuture<Boolean>> {
    Probe NO = () -> completedFuture(false);

    default Probe and(Probe next) {
      return () -> get().thenCompose(holds -> holds ? next.get() : completedFuture(false));
    }

    default Probe or(Probe next) {
      return () -> get().thenCompose(holds -> holds ? completedFuture(true) : next.get());
    }
  }

  /**
   * The distinct changes that the statement makes.
   *
   * @param isInexact 1 for a change that a stricter binding does not make
   */
  record Changes(Node rows, List<Column> columns, Column isInexact) {
    Node inexact() {
      return Nodes.where(rows, List.of(isOne(isInexact)));
    }
  }

  /** {@code change} gives a binding's rows, and the values that tell its changes apart. */
  Changes changes(BoundUpdate stricter, Function<BoundUpdate, Projection> change) {
    ColumnIds ids = statement.ids();
    List<Projection> branches = new ArrayList<>();
    for (BoundUpdate each : List.of(statement.bound(), stricter)) {
      Projection made = change.apply(each);
      Constant isFirst = branches.isEmpty() ? ONE : ZERO;
      branches.add(
          new Projection(made.input(), Expressions.concat(made.outputs(), List.of(isFirst))));
    }
    List<Column> columns = ids.like(branches.getFirst().outputs());
    List<Column> values = columns.subList(0, columns.size() - 1);
    Node all = new Node.Union(columns, branches);
    Column isOfFirst = ids.next(ValueType.BIGINT);
    Column isOnlyOfFirst = ids.next(ValueType.BIGINT);
    Node changes =
        new Node.Group(
            all,
            Node.Group.distinct(all, values).keys(),
            Map.of(
                isOfFirst, Reductions.of(Aggregate.Function.MAX, columns.getLast()),
                isOnlyOfFirst, Reductions.of(Aggregate.Function.MIN, columns.getLast())));
    return new Changes(Nodes.where(changes, List.of(isOne(isOfFirst))), values, isOnlyOfFirst);
  }

  /** The groups of several rows, in one of which {@code flag} is 1. */
  Node groupsOfSeveral(Node rows, List<? extends Expression> keys, Expression flag) {
    Column count = statement.ids().next(ValueType.BIGINT);
    Column anyFlag = statement.ids().next(ValueType.BIGINT);
    return Nodes.where(
        new Node.Group(
            rows,
            named(keys),
            Map.of(
                count, Reductions.of(Aggregate.Function.COUNT),
                anyFlag, Reductions.of(Aggregate.Function.MAX, flag))),
        List.of(Expressions.test(Operation.GREATER, count, ONE), isOne(anyFlag)));
  }

  /** The microseconds in which a series has different times, and {@code flag} is 1 at one. */
  Node crowded(Node rows, List<? extends Expression> series, Expression time, Expression flag) {
    Column first = statement.ids().next(time.type());
    Column last = statement.ids().next(time.type());
    Column anyFlag = statement.ids().next(ValueType.BIGINT);
    List<Expression> keys = new ArrayList<>(series);
    keys.add(Microseconds.cut(time));
    return Nodes.where(
        new Node.Group(
            rows,
            named(keys),
            Map.of(
                first, Reductions.of(Aggregate.Function.MIN, time),
                last, Reductions.of(Aggregate.Function.MAX, time),
                anyFlag, Reductions.of(Aggregate.Function.MAX, flag))),
        List.of(Expressions.test(Operation.NOT_EQUAL, first, last), isOne(anyFlag)));
  }

  private Map<Column, Expression> named(List<? extends Expression> keys) {
    Map<Column, Expression> named = new LinkedHashMap<>();
    keys.forEach(key -> named.put(statement.ids().next(key.type()), key));
    return named;
  }

  private static Expression isOne(Expression flag) {
    return Expressions.test(Operation.EQUAL, flag, ONE);
  }

  Probe hasNanoseconds(Node rows, Expression time) {
    Expression isFiner = Expressions.test(Operation.NOT_EQUAL, time, Microseconds.cut(time));
    return exist(() -> Nodes.where(rows, List.of(isFiner)));
  }

  Probe exist(Supplier<Node> rows) {
    return () -> {
      Column count = statement.ids().next(ValueType.BIGINT);
      Node counted =
          new Node.Group(
              rows.get(), Map.of(), Map.of(count, Reductions.of(Aggregate.Function.COUNT)));
      return valuesOf(counted, count).thenApply(found -> found.getFirst().asLong() > 0);
    };
  }

  CompletableFuture<List<Constant>> valuesOf(Node rows, Expression value) {
    return Edits.rowsOf(
            statement.context().session(),
            statement.planOf(new Projection(rows, List.of(value))),
            statement.tables().named())
        .thenApply(found -> found.stream().map(List::getFirst).toList());
  }
}
