package io.tallow.sql.bind;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.Series;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds UNION, INTERSECT, EXCEPT and VALUES, which all give each column one type. */
record SetOperations(Scope scope) {
  private static final Constant ZERO = Constant.of(ValueType.BIGINT, 0);
  private static final Constant ONE = Constant.of(ValueType.BIGINT, 1);

  /** Rows of VALUES that are not constant are each planned on their own. */
  private static final int MOST_COMPUTED_ROWS = 256;

  Relation bind(Body.SetOperation operation) {
    String name = operation.operator().name();
    Relation left = QueryBinder.bind(scope, Query.of(operation.left()));
    Relation right = QueryBinder.bind(scope, Query.of(operation.right()));
    List<List<Expression>> sides =
        unified(
            new Clause(scope).binder(name),
            Stream.of(left, right)
                .map(side -> side.columns().stream().map(Relation.Named::syntax).toList())
                .toList(),
            name);
    var first = new Projection(left.node(), sides.getFirst());
    var second = new Projection(right.node(), sides.getLast());
    List<Column> columns = scope.ids().like(first.outputs());
    List<Expression> shown = labelled(columns, sides);
    if (operation.operator() != Body.SetOperator.UNION) {
      return Relation.of(counted(operation, first, second, columns), left.names(), shown);
    }
    if (operation.all()) {
      return Relation.of(new Node.Union(columns, List.of(first, second)), left.names(), shown);
    }
    Node union =
        new Node.Union(columns, List.of(distinctIfStored(first), distinctIfStored(second)));
    return Relation.of(new MicrosecondRule(scope).distinct(union, columns), left.names(), shown);
  }

  private Projection distinctIfStored(Projection side) {
    return Nodes.tableOf(side.input()) == null ? side : grouped(side, Map.of(), List.of());
  }

  private Projection grouped(
      Projection side, Map<Column, Reduction> counts, List<Expression> more) {
    Map<Column, Expression> keys = new LinkedHashMap<>();
    side.outputs().forEach(value -> keys.put(scope.ids().next(value.type()), value));
    return new Projection(
        new Node.Group(side.input(), keys, counts), Expressions.concat(keys.keySet(), more));
  }

  /** Counts each row on both sides, and gives it as often as those counts call for. */
  private Node counted(
      Body.SetOperation operation, Projection first, Projection second, List<Column> columns) {
    ColumnIds ids = scope.ids();
    Reduction count = Reductions.of(Aggregate.Function.COUNT);
    List<Column> counts = ids.like(List.of(ZERO, ZERO));
    List<Column> parts = ids.like(counts);
    Node both =
        new Node.Union(
            Expressions.concat(columns, parts),
            List.of(
                grouped(first, Map.of(counts.get(0), count), List.of(counts.get(0), ZERO)),
                grouped(second, Map.of(counts.get(1), count), List.of(ZERO, counts.get(1)))));
    Node.Group distinct = new MicrosecondRule(scope).distinct(both, columns);
    Map<Column, Reduction> reductions = new LinkedHashMap<>(distinct.reductions());
    // Only where times merge can a side have several counts for one row, and sums cost more.
    boolean adds = operation.all() && !reductions.isEmpty();
    List<Expression> totals = new ArrayList<>();
    for (Column part : parts) {
      Reduction sum = Reductions.of(adds ? Aggregate.Function.SUM : Aggregate.Function.MAX, part);
      Column total = ids.next(sum.type());
      reductions.put(total, sum);
      totals.add(Calls.convert(total, ValueType.BIGINT));
    }
    Node rows = new Node.Group(both, distinct.keys(), reductions);

    boolean except = operation.operator() == Body.SetOperator.EXCEPT;
    Expression times =
        new Expression.Call(
            except ? Operation.SUBTRACT : Operation.LEAST, List.copyOf(totals), ValueType.BIGINT);
    if (operation.all()) {
      List<Column> unused = ids.like(counts);
      return new Node.Expand(rows, Series.counting(times), unused.get(0), unused.get(1));
    }
    Expression kept =
        except
            ? Expressions.test(Operation.EQUAL, totals.get(1), ZERO)
            : Expressions.test(Operation.GREATER_OR_EQUAL, times, ONE);
    return Nodes.where(rows, List.of(kept));
  }

  Relation bind(Body.Values values) {
    return values(binder -> unified(binder, values.rows(), "VALUES"));
  }

  /** A list of rows, which the function must bind so that each column has one type. */
  Relation values(Function<Binder, List<List<Expression>>> binding) {
    Clause clause = new Clause(scope.inner(Relation.oneRow()));
    List<List<Expression>> rows = binding.apply(clause.binder("VALUES"));
    List<String> names =
        IntStream.rangeClosed(1, rows.getFirst().size()).mapToObj(i -> "column" + i).toList();
    List<Column> columns = scope.ids().like(rows.getFirst());
    if (rows.stream().allMatch(row -> Expressions.columns(row).isEmpty())) {
      List<Vector> vectors = new ArrayList<>();
      for (Column column : columns) {
        VectorBuilder vector = new VectorBuilder(column.type(), rows.size());
        rows.forEach(row -> vector.addAll(Evaluator.fold(row.get(vectors.size())).repeat(1)));
        vectors.add(vector.build());
      }
      return Relation.of(
          new Node.Values(columns, new Page(vectors, rows.size(), true)),
          names,
          labelled(columns, rows));
    }
    if (rows.size() > MOST_COMPUTED_ROWS) {
      throw Errors.pastLimit(
          "VALUES that read columns have more than " + MOST_COMPUTED_ROWS + " rows");
    }
    List<Projection> branches =
        rows.stream()
            .map(row -> new Projection(clause.subqueries().attach(Node.ONE_ROW, row), row))
            .toList();
    return Relation.of(new Node.Union(columns, branches), names, labelled(columns, rows));
  }

  private static List<Expression> labelled(List<Column> columns, List<List<Expression>> rows) {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> Label.carry(rows.stream().map(row -> row.get(i)).toList(), columns.get(i)))
        .toList();
  }

  /** Binds rows so that each column has one type. */
  private static List<List<Expression>> unified(
      Binder binder, List<List<Syntax>> rows, String place) {
    int width = rows.getFirst().size();
    if (width == 0 || rows.stream().anyMatch(row -> row.size() != width)) {
      throw Errors.syntax("each part of " + place + " must have the same number of columns");
    }
    List<List<Expression>> columns =
        IntStream.range(0, width)
            .mapToObj(i -> binder.unify(rows.stream().map(row -> row.get(i)).toList(), place))
            .toList();
    return IntStream.range(0, rows.size())
        .mapToObj(i -> columns.stream().map(column -> column.get(i)).toList())
        .toList();
  }
}
