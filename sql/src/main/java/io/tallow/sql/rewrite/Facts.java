package io.tallow.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ColumnRole;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.TimeRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a value, other than null, at every row of a step.
 *
 * @param origin the role of the stored column that a condition on it would reach, if any
 * @param values all that it can be, or null if they are unknown or many
 * @param range that of a time
 */
record Facts(@Nullable ColumnRole origin, @Nullable Set<Constant> values, TimeRange range) {

  /** Beyond this, sending and matching a list costs more than it is likely to save. */
  private static final int MOST_VALUES = 2_000;

  private static final Facts NONE = new Facts(null, null, TimeRange.ALL);

  static Facts of(Node node, Expression value) {
    if (value.type() != ValueType.TEXT && value.type() != ValueType.TIMESTAMP) {
      return NONE;
    }
    if (node instanceof Node.Values rows) {
      return ofRows(rows, value);
    }
    if (Microseconds.isCut(value)) {
      return of(node, Microseconds.uncut(value)).cut();
    }
    return switch (node) {
      case Node.Table table ->
          new Facts(
              table.time().equals(value)
                  ? ColumnRole.TIME
                  : value instanceof Column && table.isOfSeries(value) ? ColumnRole.TAG : null,
              null,
              TimeRange.ALL);
      case Node.Filter filter -> of(filter.input(), value).under(filter.conditions(), value);
      case Node.Group group -> {
        Expression repeated = group.repeated().get(value);
        yield repeated == null ? NONE : of(group.input(), repeated);
      }
      case Node.Weigh weigh ->
          value instanceof Column column
                  && weigh.keys().get(column) instanceof Column key
                  && weigh.isOfSeries(key)
              ? of(weigh.input(), key)
              : NONE;
      case Node.Top top when top.offset() == 0 && top.count() == Node.NO_LIMIT ->
          passed(top.input(), value);
      case Node.Top top -> passed(top.input(), value).reachedIf(isAmong(top.partition(), value));
      case Node.Window window ->
          passed(window.input(), value).reachedIf(isAmong(window.partition(), value));
      case Node.Compute compute -> passed(compute.input(), value);
      case Node.Expand expand -> passed(expand.input(), value);
      case Node.Join join ->
          Expressions.reads(value, Nodes.of(join.left()))
              ? passed(join.left(), value).reachedIf(join.kind() != Node.Kind.FULL)
              : passed(join.right(), value).reachedIf(join.kind() == Node.Kind.INNER);
      case Node.Union union when union.columns().contains(value) ->
          union.branches().stream()
              .map(each -> of(each.input(), each.outputs().get(union.columns().indexOf(value))))
              .reduce(Facts::or)
              .orElse(NONE);
      default -> NONE;
    };
  }

  /** Only of a column: an expression may have a value where a join made its columns null. */
  private static Facts passed(Node input, Expression value) {
    return value instanceof Column column && Nodes.provides(input, column)
        ? of(input, column)
        : NONE;
  }

  private static boolean isAmong(List<Expression> keys, Expression value) {
    return keys.stream().anyMatch(key -> Microseconds.isOf(key, value));
  }

  private Facts cut() {
    return new Facts(origin, null, range.inWholeMicroseconds());
  }

  private Facts or(Facts other) {
    return new Facts(
        origin == other.origin ? origin : null,
        values == null || other.values == null
            ? null
            : new LinkedHashSet<>(Expressions.concat(values, other.values)),
        new TimeRange(
            Math.min(range.first(), other.range.first()),
            Math.max(range.last(), other.range.last())));
  }

  private Facts reachedIf(boolean reached) {
    return reached ? this : new Facts(null, values, range);
  }

  private Facts under(List<Expression> conditions, Expression value) {
    Set<Constant> known = values;
    TimeRange times = range;
    for (Expression condition : conditions) {
      TimeRange stated =
          value.type() == ValueType.TIMESTAMP ? TimeRange.statedBy(condition, value) : null;
      times = stated == null ? times : times.intersect(stated);
      Set<Constant> listed = listedBy(condition, value);
      if (listed != null) {
        listed.retainAll(known == null ? listed : known);
        known = listed;
      }
    }
    return new Facts(origin, known, times);
  }

  private static @Nullable Set<Constant> listedBy(Expression condition, Expression value) {
    if (value.type() != ValueType.TEXT
        || !(condition instanceof Expression.Call call)
        || (call.operation() != Operation.EQUAL && call.operation() != Operation.IN)
        || !call.argument(0).equals(value)
        || !(call.argument(1) instanceof Constant first && first.hasValue())) {
      return null;
    }
    return call.arguments().stream()
        .skip(1)
        .map(Constant.class::cast)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static Facts ofRows(Node.Values rows, Expression value) {
    if (value.type() == ValueType.TEXT) {
      Set<Constant> values = distinct(rows, value, MOST_VALUES);
      if (values != null) {
        values.removeIf(each -> !each.hasValue());
      }
      return new Facts(null, values, TimeRange.ALL);
    }
    if (!(evaluate(rows, value) instanceof Vector.Longs times)) {
      return NONE;
    }
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;
    for (int row = 0; row < rows.rows().size(); row++) {
      if (!times.isNull(row)) {
        first = Math.min(first, times.values()[row]);
        last = Math.max(last, times.values()[row]);
      }
    }
    return new Facts(null, null, new TimeRange(first, last));
  }

  /** The values at these rows, null among them, unless there are too many or one is an error. */
  static @Nullable Set<Constant> distinct(Node.Values rows, Expression value, int most) {
    Vector vector = evaluate(rows, value);
    Set<Constant> values = new LinkedHashSet<>();
    // Most rows repeat a text, and a string is looked up sooner than a constant is made.
    Set<@Nullable String> seen = new HashSet<>();
    for (int row = 0; vector != null && row < rows.rows().size() && values.size() <= most; row++) {
      if (!(vector instanceof Vector.Texts texts) || seen.add(texts.values()[row])) {
        values.add(Constant.at(value.type(), vector, row));
      }
    }
    return vector == null || values.size() > most ? null : values;
  }

  /** The value at each row, or null if it reads other columns or fails. */
  static @Nullable Vector evaluate(Node.Values values, Expression value) {
    if (Expressions.reads(value, Nodes.of(values).negate())) {
      return null;
    }
    Page page = values.rows();
    Map<Integer, Vector> byId = new HashMap<>();
    values.columns().forEach(column -> byId.put(column.id(), page.column(byId.size())));
    try {
      return Scratch.briefly(() ->
          Evaluator.evaluate(value, Rows.of(page.size(), id -> requireNonNull(byId.get(id)))));
    } catch (TallowException failure) {
      // If the query needs that row's value, it fails then.
      return null;
    }
  }
}
