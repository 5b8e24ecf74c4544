package io.tallow.sql.plan;

import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A step of a query as it was bound: what it means, and not yet how it runs. A column has one id in
 * the whole statement, so a step can move without its expressions changing. {@link Nodes} walks
 * these trees.
 */
public sealed interface Node {
  long NO_LIMIT = Long.MAX_VALUE;

  /** The source of a query without FROM. */
  Values ONE_ROW = new Values(List.of(), new Page(List.of(), 1, true));

  /** Stored rows. A column's id here is its id in the schema plus {@code firstId}. */
  record Table(TableSchema schema, int regions, int firstId) implements Node {

    public List<Column> columns() {
      return schema.columns().stream().map(this::column).toList();
    }

    public Column column(io.tallow.model.Column stored) {
      return new Column(firstId + stored.id(), ValueType.of(stored));
    }

    public Column time() {
      return column(schema.timeColumn());
    }

    public List<Column> tags() {
      return schema.columns().stream()
          .filter(column -> column.role() == ColumnRole.TAG)
          .map(this::column)
          .toList();
    }

    /** Whether an expression has one value for each series. */
    public boolean isOfSeries(Expression expression) {
      return tags().containsAll(Expressions.columns(List.of(expression)));
    }

    /** The reverse of {@link #inSchema}. */
    public Column column(Column stored) {
      return new Column(firstId + stored.id(), stored.type());
    }

    /** The expression with the schema's ids, as a scan takes it. */
    public Expression inSchema(Expression expression) {
      if (firstId == 0) {
        return expression;
      }
      return expression instanceof Column column
          ? new Column(column.id() - firstId, column.type())
          : expression.mapChildren(this::inSchema);
    }
  }

  record Values(List<Column> columns, Page rows) implements Node {
    /** The row at a position, or nulls if there are none. */
    public Map<Column, Expression> row(int position) {
      Map<Column, Expression> row = new LinkedHashMap<>();
      for (Column column : columns) {
        row.put(
            column,
            rows.size() == 0
                ? Constant.nullOf(column.type())
                : Constant.at(column.type(), rows.column(row.size()), position));
      }
      return row;
    }
  }

  /** All conditions must hold. */
  record Filter(Node input, List<Expression> conditions) implements Node {}

  /** The input's columns, and some more. */
  record Compute(Node input, Map<Column, Expression> values) implements Node {}

  /** A step that gives only its keys and reductions. */
  sealed interface Grouped extends Node {
    Node input();

    Map<Column, Expression> keys();

    Map<Column, Reduction> reductions();

    Grouped with(Node rows, Map<Column, Expression> newKeys, Map<Column, Reduction> newReductions);
  }

  /** A key may keep the id of the column that it repeats. */
  record Group(Node input, Map<Column, Expression> keys, Map<Column, Reduction> reductions)
      implements Grouped {
    @Override
    public Group with(
        Node rows, Map<Column, Expression> newKeys, Map<Column, Reduction> newReductions) {
      return new Group(rows, newKeys, newReductions);
    }

    /**
     * The columns that repeat a column of the input, each with its value there. A time may be
     * repeated only to the microsecond: as its cut, or as the latest of those that share a cut.
     */
    public Map<Column, Expression> repeated() {
      Map<Column, Expression> repeated = new LinkedHashMap<>(keys);
      repeated.values().removeIf(key -> !(Microseconds.uncut(key) instanceof Column));
      reductions.forEach((column, reduction) -> {
        if (reduction instanceof Reduction.Plain(var function, var inputs, _)
            && function == Aggregate.Function.MAX
            && inputs.getFirst() instanceof Column time
            && time.type().isTimestamp()
            && keys.containsValue(Microseconds.cut(time))) {
          repeated.put(column, time);
        }
      });
      return repeated;
    }

    /** Whether it only drops repeated rows. */
    public boolean isDistinct() {
      return repeated().keySet().containsAll(reductions.keySet());
    }

    /** One row for each value of some columns. */
    public static Group distinct(Node input, Collection<Column> columns) {
      Map<Column, Expression> keys = new LinkedHashMap<>();
      columns.forEach(column -> keys.put(column, column));
      return new Group(input, keys, Map.of());
    }
  }

  /**
   * Groups that have time-weighted aggregates, with their series and their range made explicit.
   *
   * @param input the samples of all times, since those next to the range count too
   * @param series what tells the series apart
   * @param range its values must have become constants by the time that the step runs
   * @param ends times past which no last value holds, likewise
   * @param bucket stands in the keys for the start of the bucket that is being weighed
   * @param reductions those that are not time-weighted see only the rows in the range
   */
  record Weigh(
      Node input,
      List<Expression> series,
      List<Edge> range,
      List<Edge> ends,
      Column bucket,
      Map<Column, Expression> keys,
      Map<Column, Reduction> reductions)
      implements Grouped {
    @Override
    public Weigh with(
        Node rows, Map<Column, Expression> newKeys, Map<Column, Reduction> newReductions) {
      return new Weigh(rows, series, range, ends, bucket, newKeys, newReductions);
    }

    /** Only a condition on such a value may pass the step: any other would hide samples. */
    public boolean isOfSeries(Expression value) {
      return Expressions.followsFrom(value, series);
    }

    public Expression time() {
      return first().time();
    }

    public Reduction.TimeWeighted first() {
      return (Reduction.TimeWeighted) withoutOthers().reductions.values().iterator().next();
    }

    public Map<Column, Reduction> others() {
      Map<Column, Reduction> others = new LinkedHashMap<>(reductions);
      others.values().removeIf(Reduction.TimeWeighted.class::isInstance);
      return others;
    }

    public Weigh withoutOthers() {
      Map<Column, Reduction> weighted = new LinkedHashMap<>(reductions);
      weighted.keySet().removeAll(others().keySet());
      return with(input, keys, weighted);
    }
  }

  /**
   * One end of a range, which says that {@code time operation value} holds.
   *
   * @param mayBeWidened see {@link ColumnIds#mayBeWidened}
   * @param shownBy if there are any, the value bounds the time after these shifts and changes of
   *     zone. The planner solves that once the value is known.
   */
  record Edge(
      Operation operation, Expression value, boolean mayBeWidened, List<Expression.Call> shownBy) {
    public Edge with(Operation newOperation, Expression newValue, boolean newMayBeWidened) {
      return new Edge(newOperation, newValue, newMayBeWidened, shownBy);
    }

    /** Its value as the client wrote it. A range lasts up to there, whichever rows it takes in. */
    public long asWritten(Constant bound) {
      return bound.asLong()
          - (mayBeWidened && ColumnIds.endsMicrosecond(bound) ? ColumnIds.WIDENING.asLong() : 0);
    }

    /** The condition, once the value reads no column. */
    public Expression on(Expression time) {
      return Expressions.test(operation, time, Evaluator.fold(value));
    }

    Edge map(UnaryOperator<Expression> change) {
      return with(operation, change.apply(value), mayBeWidened);
    }

    public boolean isEnd() {
      return operation != Operation.GREATER && operation != Operation.GREATER_OR_EQUAL;
    }
  }

  /**
   * Sorts, and keeps {@code count} rows after {@code offset}.
   *
   * @param partitionKeys how many leading keys of the order form partitions, each counted apart
   */
  record Top(Node input, List<RowOrder> order, int partitionKeys, long offset, long count)
      implements Node {

    public static Top limit(Node input, long count) {
      return new Top(input, List.of(), 0, 0, count);
    }

    /** Partitions by these keys before any of its own. */
    public Top within(List<? extends Expression> keys) {
      List<RowOrder> longer = new ArrayList<>(Expressions.ascending(keys));
      longer.addAll(order);
      return new Top(input, longer, keys.size() + partitionKeys, offset, count);
    }

    public List<Expression> partition() {
      return Expressions.keys(order.subList(0, partitionKeys));
    }

    /** Whether it only sorts. */
    public boolean keepsAll() {
      return offset == 0 && count == NO_LIMIT;
    }

    /** How many rows come up to the last one kept. */
    public long reach() {
      return offset + count < 0 ? NO_LIMIT : offset + count;
    }
  }

  /** The input's columns, and those of window functions that share a partition and an order. */
  record Window(
      Node input, List<Expression> partition, List<RowOrder> order, Map<Column, WindowCall> calls)
      implements Node {}

  /** The rows of all branches, each of which has one output for each column. */
  record Union(List<Column> columns, List<Projection> branches) implements Node {
    /** Takes each column with its value in each of the inputs. */
    public static Union of(List<Node> inputs, Map<Column, List<Expression>> columns) {
      List<Projection> branches = new ArrayList<>();
      for (Node input : inputs) {
        int branch = branches.size();
        branches.add(
            new Projection(
                input, columns.values().stream().map(values -> values.get(branch)).toList()));
      }
      return new Union(List.copyOf(columns.keySet()), branches);
    }
  }

  /** Repeats each input row for each value of a series, and counts those from 1. */
  record Expand(Node input, Series series, Column value, Column ordinal) implements Node {}

  /**
   * Adds a row for each bucket that a series lacks. Its other input columns are null there.
   *
   * @param series the group keys other than the bucket
   */
  record FillGaps(
      Node input,
      Plan.BucketRange range,
      Column bucket,
      List<Column> series,
      Map<Column, Filled> filled)
      implements Node {}

  record Filled(Plan.Fill fill, Expression value) {}

  /**
   * Computes some rows once, for each {@link Shared} with this slot in the body.
   *
   * @param recursion how more rows follow from those of the definition, if they do
   */
  record Let(int slot, Projection definition, @Nullable Recursion recursion, Node body)
      implements Node {}

  /** The step reads the rows of the round before through its {@link Let}'s slot. */
  record Recursion(Projection step, boolean distinct) {}

  record Shared(int slot, List<Column> columns) implements Node {}

  /**
   * Pairs rows. The right side may read columns of the left, as a subquery or LATERAL does.
   *
   * @param mark if there is one, a column that is true where the left row found a partner, and
   *     false elsewhere
   * @param test for MARK, a last condition. Where it is null at best, the mark is null too.
   * @param order for NEAREST, which partner comes first
   * @param foundLarge the sides that were tried, and have too many rows to read first
   */
  record Join(
      Kind kind,
      Node left,
      Node right,
      List<Expression> conditions,
      @Nullable Column mark,
      @Nullable Expression test,
      List<RowOrder> order,
      Set<Side> foundLarge)
      implements Node {

    public static Join of(Kind kind, Node left, Node right, List<Expression> conditions) {
      return new Join(kind, left, right, conditions, null, null, List.of(), Set.of());
    }

    public Node side(Side side) {
      return side == Side.LEFT ? left : right;
    }

    public Join with(Node newLeft, Node newRight, List<Expression> newConditions) {
      return new Join(kind, newLeft, newRight, newConditions, mark, test, order, foundLarge);
    }

    public Join with(Side side, Node node) {
      return side == Side.LEFT ? with(node, right, conditions) : with(left, node, conditions);
    }

    public Join as(Kind newKind, @Nullable Column newMark, @Nullable Expression newTest) {
      return new Join(newKind, left, right, conditions, newMark, newTest, order, foundLarge);
    }

    public Join nearest(List<RowOrder> first, @Nullable Column newMark) {
      return new Join(Kind.NEAREST, left, right, conditions, newMark, null, first, foundLarge);
    }

    public Join withLarge(Side side) {
      Set<Side> large = EnumSet.of(side);
      large.addAll(foundLarge);
      return new Join(kind, left, right, conditions, mark, test, order, large);
    }

    /** The right side, cut short if the join has no conditions and needs only a row or two. */
    public Node enoughOfRight() {
      if (!conditions.isEmpty() || test != null || (kind.showsRight() && kind != Kind.SINGLE)) {
        return right;
      }
      return Top.limit(right, kind == Kind.SINGLE ? 2 : 1);
    }

    /** Whether the right side reads columns of the left. */
    public boolean isDependent() {
      return Nodes.referenced(right).stream().anyMatch(column -> Nodes.provides(left, column));
    }
  }

  enum Side {
    LEFT,
    RIGHT;

    public Side other() {
      return this == LEFT ? RIGHT : LEFT;
    }
  }

  /** Which rows a join gives. */
  enum Kind {
    INNER,
    LEFT,
    FULL,
    /** Like LEFT, but a second partner is an error. */
    SINGLE,
    /** Like LEFT, but with only the first partner. */
    NEAREST,
    /** The left rows that have a partner. */
    SEMI,
    /** The left rows that have none. */
    ANTI,
    /** Each left row, and its mark. */
    MARK;

    /** Whether the right side's columns are in the result. */
    public boolean showsRight() {
      return this != SEMI && this != ANTI && this != MARK;
    }

    /** Whether it gives each left row exactly once, and in their order. */
    public boolean keepsLeftAsItIs() {
      return this == SINGLE || this == NEAREST || this == MARK;
    }
  }
}
