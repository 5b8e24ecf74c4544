package io.tallow.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.LookupColumn;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends known rows to a table's scan, as lookups, in place of joining them on the gateway. The
 * groups above the join are then made on the storage nodes too, and no row travels.
 *
 * <p>It suits a join that gives each stored row at most one partner: by keys that the known rows do
 * not repeat, by ranges that do not overlap, or as an as-of join does.
 */
final class ScannedJoins {
  /** Every storage node gets them, once for each place that reads one. */
  private static final long MOST_VALUES = 200_000;

  private final Node.Join join;
  private final Node.Values known;
  private final int tableNumber;

  private final List<Comparison> keys = new ArrayList<>();
  private final List<Expression> others = new ArrayList<>();
  private final List<Vector> columns = new ArrayList<>();
  private final List<LookupColumn> sorted = new ArrayList<>();

  private ScannedJoins(Node.Join join, Node.Values known, int tableNumber) {
    this.tableNumber = tableNumber;
    this.join = join;
    this.known = known;
  }

  static Node apply(Node node, ColumnIds ids) {
    boolean suits =
        node instanceof Node.Group group
            ? canRunOnStorage(group.reductions())
            : node instanceof Node.Weigh weigh && canRunOnStorage(weigh.reductions());
    Node input = suits ? withoutJoins(Nodes.inputs(node).getFirst(), ids) : null;
    return input == null ? node : Nodes.mapInputs(node, _ -> input);
  }

  /**
   * Whether to prefer this to {@link EarlyGrouping}. That sends no table, but brings back a group
   * for each series and bucket, which is too many where a whole tenant is read by time.
   */
  static boolean comesFirst(Node node) {
    if (!(node instanceof Node.Group group && group.input() instanceof Node.Join join)) {
      return false;
    }
    Node stored = join.right() instanceof Node.Values ? join.left() : join.right();
    Node.Table table = Nodes.tableOf(stored);
    if (table == null
        || group.keys().values().stream()
            .noneMatch(key -> Expressions.reads(key, table.time()::equals))) {
      return false;
    }
    Column firstTag = new Column(table.firstId() + table.schema().firstTagId(), ValueType.TEXT);
    Set<Constant> values = Facts.of(stored, firstTag).values();
    return values == null || values.size() > 1;
  }

  private static boolean canRunOnStorage(Map<Column, Reduction> reductions) {
    return reductions.values().stream()
        .allMatch(each ->
            each instanceof Reduction.TimeWeighted || Reduction.sampled(List.of(each)) != null);
  }

  /** The same rows from only a table, filters, windows and computed columns; or null. */
  private static @Nullable Node withoutJoins(Node node, ColumnIds ids) {
    if (node instanceof Node.Filter
        || node instanceof Node.Compute
        || node instanceof Node.Window) {
      Node input = withoutJoins(Nodes.inputs(node).getFirst(), ids);
      return input == null ? null : Nodes.mapInputs(node, _ -> input);
    }
    if (!(node instanceof Node.Join join)) {
      return node instanceof Node.Table ? node : null;
    }
    boolean isTurned = join.kind() == Node.Kind.INNER && join.left() instanceof Node.Values;
    Node.Side side = isTurned ? Node.Side.LEFT : Node.Side.RIGHT;
    if (!(join.side(side) instanceof Node.Values known)
        || join.kind() == Node.Kind.FULL
        || join.test() != null
        || join.isDependent()
        || known.rows().columns().stream().mapToLong(Vector::weight).sum() > MOST_VALUES) {
      return null;
    }
    Node stored = withoutJoins(join.side(side.other()), ids);
    return stored == null
        ? null
        : new ScannedJoins(join, known, ids.next(ValueType.BOOLEAN).id()).into(stored);
  }

  private @Nullable Node into(Node stored) {
    if (!findKeys()) {
      return null;
    }
    int[] byKeys = keys.isEmpty() ? null : orderOfRows();

    int[] order = byKeys == null && join.kind() != Node.Kind.NEAREST ? orderOfRanges() : byKeys;
    if (order == null) {
      return null;
    }
    columns.forEach(column -> sorted.add(LookupColumn.of(column.take(order))));
    others.addFirst(Expressions.isPresent(lookup(null, ValueType.BOOLEAN)));
    Map<Column, Expression> values = new LinkedHashMap<>();
    for (Column column : known.columns()) {
      Vector cells = known.rows().column(values.size()).take(order);
      values.put(column, lookup(LookupColumn.of(cells), column.type()));
    }
    others.replaceAll(condition -> Expressions.replace(condition, values));
    Expression paired = Expressions.orElse(requireNonNull(Expressions.all(others)), Constant.FALSE);
    if (!join.kind().showsRight()) {
      values.clear();
    } else if (join.kind() != Node.Kind.INNER && others.size() > 1) {
      values.replaceAll((_, value) -> Expressions.onlyIf(paired, value));
    }
    if (join.mark() != null) {
      values.put(join.mark(), others.size() == 1 ? others.getFirst() : paired);
    }
    List<Expression> required =
        switch (join.kind()) {
          case INNER, SEMI -> others;
          case ANTI -> List.of(Expressions.test(Operation.NOT, paired));
          default -> List.of();
        };
    return Nodes.compute(Nodes.where(stored, required), values);
  }

  /** Sorts the conditions into keys and others. An as-of join's bound is its last key. */
  private boolean findKeys() {
    for (Expression condition : join.conditions()) {
      Comparison comparison = keyIn(condition);
      if (comparison != null && comparison.isEquality()) {
        keys.add(comparison);
      } else {
        others.add(condition);
      }
    }
    if (join.kind() == Node.Kind.NEAREST) {
      Comparison bound = others.size() == 1 ? keyIn(others.removeFirst()) : null;
      RowOrder first = join.order().getFirst();
      if (bound == null
          || !Microseconds.isOf(bound.left(), first.key())
          || bound.isBelow() != first.descending()) {
        return false;
      }
      keys.add(bound);
    }
    for (Comparison key : keys) {
      Vector column = Facts.evaluate(known, key.left());
      if (column == null) {
        return false;
      }
      columns.add(column);
    }
    return true;
  }

  /**
   * Makes the start of a range the last key. If no two ranges overlap, only the one that starts
   * nearest below a value can hold it. Returns their order, or null if there are no such ranges.
   */
  private int @Nullable [] orderOfRanges() {
    List<Comparison> bounds = others.stream().map(this::keyIn).filter(Objects::nonNull).toList();
    for (Comparison start : bounds) {
      for (Comparison end : bounds) {
        if (start.isBelow() && !end.isBelow() && start.right().equals(end.right())) {
          return orderOfRanges(start, end);
        }
      }
    }
    return null;
  }

  private int @Nullable [] orderOfRanges(Comparison start, Comparison end) {
    Vector starts = Facts.evaluate(known, start.left());
    Vector ends = Facts.evaluate(known, end.left());
    if (starts == null || ends == null) {
      return null;
    }
    others.removeIf(condition -> start.equals(keyIn(condition)));
    keys.add(start);
    columns.add(starts);
    int[] order = orderOfRows();
    boolean mayTouch = start.isStrict() || end.isStrict();
    for (int i = 1; order != null && i < order.length; i++) {
      if (compare(order[i - 1], order[i], keys.size() - 1) == 0
          && !ends.isNull(order[i - 1])
          && ValueOrder.compare(end.left().type(), ends, order[i - 1], starts, order[i])
              >= (mayTouch ? 1 : 0)) {
        return null;
      }
    }
    return order;
  }

  private @Nullable Comparison keyIn(Expression condition) {
    Comparison comparison = Comparison.across(condition, Nodes.of(known));
    return comparison != null && comparison.left().type() == comparison.right().type()
        ? comparison
        : null;
  }

  /** The rows whose keys are not null, ascending. Null if a stored row could get two of them. */
  private int @Nullable [] orderOfRows() {
    int[] order =
        IntStream.range(0, known.rows().size())
            .filter(row -> columns.stream().noneMatch(column -> column.isNull(row)))
            .toArray();
    Scratch.work(64L * order.length);
    IntArrays.mergeSort(order, (one, other) -> compare(one, other, keys.size()));
    boolean isAnyPartnerEnough = !join.kind().showsRight() && others.isEmpty();
    for (int i = 1; i < order.length && !isAnyPartnerEnough; i++) {
      if (compare(order[i - 1], order[i], keys.size()) == 0) {
        return null;
      }
    }
    return order;
  }

  private int compare(int one, int other, int keyCount) {
    int order = 0;
    for (int key = 0; key < keyCount && order == 0; key++) {
      order =
          ValueOrder.compare(
              keys.get(key).left().type(), columns.get(key), one, columns.get(key), other);
    }
    return order;
  }

  private Expression lookup(@Nullable LookupColumn values, ValueType type) {
    return new Expression.Lookup(
        keys.stream().map(Comparison::right).toList(),
        sorted,
        keys.getLast().operation(),
        values,
        type,
        tableNumber);
  }
}
