package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Makes time-weighted aggregates weigh the stored instants, whatever zone or shift the query shows
 * them in. A reading in Paris jumps twice a year, and a month's shift merges days, so distances
 * between such times are not the time that has passed.
 *
 * <p>The shift is lifted out of the subqueries and the aggregate, and stays in the keys and
 * conditions that read the shown time. An even shift keeps all lengths, so the aggregate keeps it
 * too, and the present moves along with it. Its buckets then need no finer steps.
 */
record StoredInstants(ColumnIds ids) {
  /**
   * A time as a shift of an instant.
   *
   * @param rows those that were given, but unions and groups have the instant in the time's place
   * @param replaced what the steps above these rows must read instead
   */
  private record Shown(
      Node rows, Expression instant, Shift shift, Map<Expression, Expression> replaced) {
    static Shown plainly(Node rows, Expression time) {
      return new Shown(rows, time, Shift.NONE, Map.of());
    }

    static Shown inPlaceOf(Expression time, Node rows, Expression instant, Shift shift) {
      return new Shown(rows, instant, shift, Map.of(time, shift.of(instant)));
    }

    Shown over(Node other) {
      return new Shown(other, instant, shift, replaced);
    }

    boolean isPlain() {
      return shift.steps().isEmpty();
    }

    Expression replace(Expression value) {
      return replaceParts(value, replaced);
    }
  }

  /** Takes a group or a window that has such aggregates. */
  Node weighedIn(Node written) {
    Node step = written;
    List<Expression> times =
        new ArrayList<>(
            Nodes.timeWeightedAt(step).stream()
                .map(Reduction.TimeWeighted::time)
                .distinct()
                .toList());
    Refusal.SEVERAL_TIMES.throwIf(step instanceof Node.Group && times.size() > 1);
    while (!times.isEmpty()) {
      Expression time = times.removeFirst();
      Shown shown = trace(Nodes.inputs(step).getFirst(), time);
      if (!shown.isPlain()) {
        Node rows = step instanceof Node.Window ? withOldColumns(shown) : shown.rows;
        Shift kept = shown.shift.isEven() ? shown.shift : Shift.NONE;
        step =
            withEach(
                Nodes.map(step, _ -> rows, shown::replace),
                shown.replace(time),
                each ->
                    each.shifted(kept::of)
                        .withInputs(List.of(each.inputs().getFirst(), kept.of(shown.instant))));
        times.replaceAll(shown::replace);
      }
    }
    return step;
  }

  /** A window passes its input's columns on to steps that know nothing of this. */
  private static Node withOldColumns(Shown shown) {
    Map<Column, Expression> old = new LinkedHashMap<>();
    shown.replaced.forEach((time, value) -> {
      if (time instanceof Column column && !Nodes.provides(shown.rows, column)) {
        old.put(column, value);
      }
    });
    return Nodes.compute(shown.rows, old);
  }

  private static Node withEach(
      Node step, Expression time, UnaryOperator<Reduction.TimeWeighted> change) {
    return Nodes.mapTimeWeighted(
        step, each -> each.time().equals(time) ? change.apply(each) : each);
  }

  private Shown trace(Node rows, Expression time) {
    if (time instanceof Column column) {
      return column.type().isTimestamp() && Nodes.provides(rows, column)
          ? traceColumn(rows, column)
          : Shown.plainly(rows, time);
    }
    Expression date = Midnights.dateOf(time);
    if (date != null) {
      return ofDate(rows, time, date);
    }
    if (!isColumnOrMidnight(Shift.coreOf(time))) {
      for (Expression part : Expressions.parts(time)) {
        if (isBucketOf(part, time)) {
          return ofBucket(rows, time, trace(rows, part).shift);
        }
      }
    }
    if (time instanceof Expression.Call step && Shift.isStep(step)) {
      Shown inner = trace(rows, step.argument(0));
      // A reading that comes from no instant, as one of VALUES, becomes one here.
      return inner.instant.type() != ValueType.TIMESTAMP && step.type() == ValueType.TIMESTAMP
          ? Shown.plainly(rows, time)
          : new Shown(inner.rows, inner.instant, inner.shift.then(step), inner.replaced);
    }
    if (time instanceof Expression.Call call && isBuiltFromParts(call)) {
      return ofBuiltTime(rows, call);
    }
    Refusal.UNCLEAR_SHIFT.throwIf(time instanceof Expression.Call call && hidesShift(rows, call));
    return Shown.plainly(rows, time);
  }

  /** Whether only texts, numbers and the like make a time or a date differ from row to row. */
  private static boolean isBuiltFromParts(Expression.Call moment) {
    return moment.arguments().stream()
        .noneMatch(each -> TimeTests.isMoment(each) && !each.columnIds().isEmpty());
  }

  /** A reading lies in the zone of its parts. An instant is real only if that zone reads them. */
  private Shown ofBuiltTime(Node rows, Expression.Call time) {
    Shift shift = ofParts(rows, time.arguments());
    if (time.type() != ValueType.TIMESTAMP) {
      return ofBucket(rows, time, shift);
    }
    Refusal.UNCLEAR_SHIFT.throwIf(!shift.isEven() && !shift.isOnlyInZoneOf(time));
    return Shown.plainly(rows, time);
  }

  /** Whether a function that is no shift or bucket gives a time whose lengths are not real. */
  private boolean hidesShift(Node rows, Expression.Call time) {
    if (time.operation() == Operation.AT_ZONE && time.argument(0).type() == ValueType.TIMESTAMP) {
      return true;
    }
    return time.operation() != Operation.FIRST_AT_LOCAL
        && time.arguments().stream()
            .anyMatch(each -> each.type().isTimestamp() && !trace(rows, each).shift.isEven());
  }

  private boolean isBucketOf(Expression part, Expression time) {
    if (part.type() != time.type() || !isColumnOrMidnight(Shift.coreOf(part))) {
      return false;
    }
    Column any = ids.next(part.type());
    return TimeGrain.isStartOfBucket(replaceParts(time, Map.of(part, any)), any);
  }

  private static boolean isColumnOrMidnight(Expression time) {
    return time instanceof Column || Midnights.dateOf(time) != null;
  }

  /** A date is a bucket of the reading that it was cut from, whatever the session's zone. */
  private Shown ofDate(Node rows, Expression midnight, Expression date) {
    Shown day = ofBucket(rows, midnight, shiftOfDate(rows, date));
    if (day.isPlain()) {
      return day;
    }
    Expression shown = day.replace(midnight);
    Map<Expression, Expression> replaced = new HashMap<>(day.replaced);
    // A comparison with a time converts the date in a form that allows for any date.
    replaced.put(Expression.Call.of(Operation.CAST, midnight.type(), date, Constant.TRUE), shown);
    Node bounded = Nodes.mapExpressions(rows, each -> replaceParts(each, replaced));
    replaced.put(date, Expression.Call.of(Operation.CAST, date.type(), shown));
    return new Shown(bounded, day.instant, day.shift, replaced);
  }

  /** How the reading that a date was cut from shows its instant. */
  private Shift shiftOfDate(Node rows, Expression date) {
    if (date instanceof Column column) {
      return agreed(
          Nodes.definitionsOf(rows, column).stream()
              .filter(each -> each.outputs().getFirst().type() == ValueType.DATE)
              .map(each -> shiftOfDate(each.input(), each.outputs().getFirst()))
              .toList());
    }
    if (!(date instanceof Expression.Call call)) {
      return Shift.NONE;
    }
    if (call.operation() == Operation.CAST && call.argument(0).type().isTimestamp()) {
      return trace(rows, call.argument(0)).shift;
    }
    if (isBuiltFromParts(call)) {
      return ofParts(rows, call.arguments());
    }
    List<Shift> inner =
        call.arguments().stream()
            .filter(each -> each.type() == ValueType.DATE)
            .map(each -> shiftOfDate(rows, each))
            .toList();
    if (call.operation() == Operation.ADD_DAYS && call.argument(1) instanceof Constant days) {
      return inner.getFirst().byDays(days);
    }
    Refusal.UNCLEAR_SHIFT.throwIf(!inner.stream().allMatch(Shift::isEven));
    return inner.isEmpty() ? ofParts(rows, call.arguments()) : Shift.NONE;
  }

  /** A date that is built from texts or numbers lies in the zone of the readings that gave them. */
  private Shift ofParts(Node rows, List<Expression> parts) {
    return agreed(
        parts.stream().map(each -> ofPart(rows, each)).filter(each -> !each.isEven()).toList());
  }

  private Shift ofPart(Node rows, Expression part) {
    if (part.type().isTimestamp()) {
      return trace(rows, part).shift;
    }
    if (part.type() == ValueType.DATE) {
      return shiftOfDate(rows, part);
    }
    return part instanceof Column column
        ? agreed(
            Nodes.definitionsOf(rows, column).stream()
                .map(each -> ofPart(each.input(), each.outputs().getFirst()))
                .toList())
        : ofParts(rows, part.children());
  }

  /** The shift of all branches. Even shifts that differ bring the branches' clocks into line. */
  private static Shift agreed(List<Shift> shifts) {
    if (shifts.stream().distinct().count() == 1) {
      return shifts.getFirst();
    }
    Refusal.UNCLEAR_SHIFT.throwIf(!shifts.stream().allMatch(Shift::isEven));
    return Shift.NONE;
  }

  /** The buckets stay those of the shown time, and each is weighed from its first instant. */
  private static Shown ofBucket(Node rows, Expression bucket, Shift shift) {
    return shift.steps().isEmpty()
        ? Shown.plainly(rows, bucket)
        : Shown.inPlaceOf(bucket, rows, shift.startOf(bucket), shift);
  }

  private Shown traceColumn(Node node, Column time) {
    return switch (node) {
      case Node.Table _, Node.Values _, Node.Shared _ -> Shown.plainly(node, time);
      case Node.Filter _, Node.Top _, Node.Window _, Node.Expand _ -> below(node, time);
      case Node.Compute compute -> {
        Shown inner = below(node, compute.values().getOrDefault(time, time));
        if (inner.isPlain() || !compute.values().containsKey(time)) {
          yield inner.isPlain() ? Shown.plainly(node, time) : inner;
        }
        Map<Expression, Expression> replaced = new HashMap<>(inner.replaced);
        replaced.put(time, inner.shift.of(inner.instant));
        yield new Shown(inner.rows, inner.instant, inner.shift, replaced);
      }
      case Node.FillGaps fill -> ofBucket(node, time, trace(fill.input(), time).shift);
      case Node.Let(int slot, var definition, var recursion, Node body) -> {
        Shown inner = trace(body, time);
        yield inner.over(new Node.Let(slot, definition, recursion, inner.rows));
      }
      case Node.Join join -> {
        Node.Side side = Nodes.provides(join.left(), time) ? Node.Side.LEFT : Node.Side.RIGHT;
        Shown inner = trace(join.side(side), time);
        // The other side may read the time too, as a subquery does.
        yield inner.over(
            ((Node.Join) Nodes.mapExpressions(join, inner::replace)).with(side, inner.rows));
      }
      case Node.Group group -> ofGroups(group, time);
      case Node.Union union -> ofUnion(union, time);
      case Node.Weigh _ -> throw new IllegalArgumentException("outer aggregates are traced first");
    };
  }

  private Shown below(Node step, Expression time) {
    Shown inner = trace(Nodes.inputs(step).getFirst(), time);
    return inner.over(Nodes.map(step, _ -> inner.rows, inner::replace));
  }

  private Shown ofGroups(Node.Group group, Column time) {
    Reduction reduction = group.reductions().get(time);
    List<Expression> inputs =
        reduction == null ? List.of(requireNonNull(group.keys().get(time))) : reduction.inputs();
    Expression source = inputs.isEmpty() ? time : inputs.getFirst();
    Shown inner = trace(group.input(), source);
    if (inner.isPlain() || source.type() != time.type()) {
      return Shown.plainly(group, time);
    }
    Map<Column, Expression> keys =
        Nodes.mapValues(
            group.keys(),
            key ->
                Microseconds.isCut(key) && Microseconds.uncut(key).equals(source)
                    ? Microseconds.cut(inner.instant)
                    : inner.replace(key));
    Map<Column, Reduction> reductions =
        Nodes.mapValues(group.reductions(), each -> Expressions.map(each, inner::replace));
    // The subquery may give the stored time too, and the range may be written with that column.
    Column instant;
    if (keys.remove(time) != null) {
      instant = ids.columnFor(inner.instant, inner.instant.type(), keys);
    } else {
      Reduction moved = requireNonNull(reductions.remove(time));
      List<Expression> others = moved.inputs().subList(1, inputs.size());
      moved = moved.withInputs(Expressions.concat(List.of(inner.instant), others));
      instant = ids.columnFor(moved, moved.type(), reductions);
    }
    return Shown.inPlaceOf(
        time, new Node.Group(inner.rows, keys, reductions), instant, inner.shift);
  }

  private Shown ofUnion(Node.Union union, Column time) {
    int position = union.columns().indexOf(time);
    List<Shown> all =
        union.branches().stream()
            .map(branch -> trace(branch.input(), branch.outputs().get(position)))
            .toList();
    Shown first = all.getFirst();
    if (agreed(all.stream().map(Shown::shift).toList()).equals(Shift.NONE)) {
      return Shown.plainly(union, time);
    }
    Map<Column, List<Expression>> columns = new LinkedHashMap<>();
    for (int branch = 0; branch < all.size(); branch++) {
      for (var each : union.branches().get(branch).named(union.columns()).entrySet()) {
        columns
            .computeIfAbsent(each.getKey(), _ -> new ArrayList<>())
            .add(all.get(branch).replace(each.getValue()));
      }
    }
    columns.remove(time);
    Column instant =
        ids.columnFor(all.stream().map(Shown::instant).toList(), first.instant.type(), columns);
    Node rows = Node.Union.of(all.stream().map(Shown::rows).toList(), columns);
    return Shown.inPlaceOf(time, rows, instant, first.shift);
  }

  private static Expression replaceParts(Expression whole, Map<Expression, Expression> parts) {
    Expression other = parts.isEmpty() ? whole : parts.get(whole);
    return other != null ? other : whole.mapChildren(child -> replaceParts(child, parts));
  }
}
