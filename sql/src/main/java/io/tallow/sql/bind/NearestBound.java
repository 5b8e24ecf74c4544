package io.tallow.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the inequality of an as-of join that says what is nearest.
 *
 * <p>A <em>bound</em> compares the right row with a value, and ranks by the {@link Origin} on which
 * that value depends, however it is spelled. The first bound of the highest rank decides. All other
 * conditions only filter, unless they close a range with such a bound.
 */
final class NearestBound {
  /** From the highest rank down. */
  private enum Origin {
    /** The left row. Its time counts even if all rows have the same. */
    ROW,
    /** A column of the left side that depends on no row. */
    LEFT_CONSTANT,
    /** Neither side: a subquery of ON, or a column of an outer query. */
    ELSEWHERE,
    /** Nothing. Such a bound never decides by itself. */
    LITERAL
  }

  /**
   * An inequality with the right row on its left.
   *
   * @param position its place among the conditions
   */
  private record Bound(Comparison test, Origin origin, int position) {
    Set<Column> limited() {
      return NearerEnd.limited(test);
    }

    boolean isOfTime() {
      return test.left().type().isTimestamp() || test.left().type() == ValueType.DATE;
    }
  }

  private final Relation left;
  private final Node.Join join;
  private final NearerEnd ends;
  private final FixedColumns fixed;
  private final Predicate<Column> isRight;
  private final List<Expression> conditions = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();
  private final Set<Integer> endsOfBetween;

  /**
   * Takes the join with the subqueries of ON attached to its sides.
   *
   * @param constants the columns that were made of the left side's constants
   * @param endsOfBetween the positions of the conditions that end a BETWEEN
   */
  NearestBound(
      Relation left,
      Relation right,
      Node.Join join,
      Map<Column, Expression> constants,
      Set<Integer> endsOfBetween,
      Predicate<Column> isOuter) {
    this.endsOfBetween = endsOfBetween;
    this.left = left;
    this.join = join;
    ends = new NearerEnd(left, right);
    fixed = new FixedColumns(join.left(), isOuter);
    isRight = Nodes.of(join.right());
    // Offsets can be measured, and the right side sorted, only where their constants are spelled.
    Map<Column, Expression> spelling = new HashMap<>(constants);
    spelling.keySet().removeIf(ends::isRowsTime);
    for (Expression written : join.conditions()) {
      Expression condition = Expressions.replace(written, spelling);
      Comparison test = Comparison.of(condition);
      for (Comparison each : test == null ? List.<Comparison>of() : test.bothWays()) {
        if (isBound(each)) {
          bounds.add(new Bound(each.uncut(), originOf(written), conditions.size()));
        }
      }
      conditions.add(condition);
    }
  }

  private boolean isBound(Comparison test) {
    return !test.isEquality()
        && Expressions.reads(test.left(), isRight)
        && !Expressions.reads(test.left(), isRight.negate())
        && !Expressions.reads(test.right(), isRight);
  }

  /** The highest on which a condition depends, beside the right side. */
  private Origin originOf(Expression condition) {
    Set<Column> read = Expressions.columns(List.of(condition));
    read.removeIf(isRight);
    if (read.isEmpty()) {
      return Origin.LITERAL;
    }
    if (!read.stream().allMatch(fixed::contains)
        || Expressions.parts(condition).stream().anyMatch(ends::isRowsTime)) {
      return Origin.ROW;
    }
    return Collections.disjoint(read, Expressions.columns(left.values()))
        ? Origin.ELSEWHERE
        : Origin.LEFT_CONSTANT;
  }

  /** Returns it with the right row on its left. */
  Comparison find() {
    List<Bound> highest = highest();
    Bound first =
        bounds.stream()
            .filter(each -> highest.contains(each) || endsRange(each, highest))
            .findFirst()
            .orElseThrow();
    List<Bound> range = alike(first, highest);
    for (Bound each : bounds) {
      if (each.limited().equals(first.limited()) && endsRange(each, highest)) {
        // An end on a rounded time would leave ties, which the time itself does not.
        Expression time =
            (each.test.left() instanceof Column ? each : range.getFirst()).test.left();
        return new Comparison(time, each.test.operation(), each.test.right());
      }
    }
    if (alike(first, bounds).stream()
        .anyMatch(
            each -> precedesStarts(each, highest) && !endsOfBetween.contains(each.position))) {
      // It may close a range that only filters, or be the time to look back from.
      throw unclear("write the deciding inequality first");
    }
    Comparison nearest = ends.among(range.stream().map(Bound::test).toList());
    if (conditions.subList(0, first.position).stream()
        .anyMatch(each -> mayBeMeantInstead(each, nearest))) {
      throw Errors.syntax(
          "ASOF JOIN needs one side on each end of its first inequality, as in p.time <= s.time");
    }
    return nearest;
  }

  /** Their order can choose among the left row's columns, but any constant may be a mere filter. */
  private List<Bound> highest() {
    Origin origin =
        bounds.stream().map(Bound::origin).min(Comparator.naturalOrder()).orElse(Origin.LITERAL);
    List<Bound> highest = bounds.stream().filter(each -> each.origin == origin).toList();
    if (origin == Origin.LITERAL) {
      throw Errors.syntax(
          "ASOF JOIN needs an inequality between its sides, as in p.time <= s.time");
    }
    Bound first = highest.getFirst();
    List<Bound> computed =
        bounds.stream()
            .filter(each -> each.isOfTime() && Expressions.reads(each.test.right(), _ -> true))
            .toList();
    if (!computed.isEmpty() && leads(computed.getFirst(), first, highest)) {
      Bound time = computed.getFirst();
      if (!first.isOfTime() && !(time.origin == Origin.ELSEWHERE && time.test.isBelow())) {
        // It would only filter if it were written out, and no spelling may give another answer.
        throw unclear("write a filter last, or use LATERAL with ORDER BY and LIMIT 1");
      }
      return alike(time, computed);
    }
    if (origin != Origin.ROW && !alike(first, highest).equals(highest)) {
      throw unclear("use LATERAL with ORDER BY and LIMIT 1");
    }
    return highest;
  }

  private static TallowException unclear(String advice) {
    return Errors.syntax("ASOF JOIN cannot tell which constant to be near to, if any; " + advice);
  }

  /**
   * Whether the first time that is not written out decides in spite of its rank. In {@code p.time
   * <= (SELECT ...) AND p.wind <= f.wind}, both the order and the time speak for it.
   */
  private boolean leads(Bound time, Bound first, List<Bound> highest) {
    return time.position <= first.position
        && !endsRange(time, highest)
        && (!first.isOfTime() || (time.equals(first) && first.origin != Origin.ROW));
  }

  /** The bounds that limit the same columns as this one. */
  private static List<Bound> alike(Bound bound, List<Bound> others) {
    return others.stream().filter(each -> each.limited().equals(bound.limited())).toList();
  }

  /**
   * In {@code p.time <= now() AND p.time >= f.commissioned}, the join looks back from the constant.
   * It does not if a start is written first, as in a BETWEEN, or if it is from a table's time.
   */
  private boolean endsRange(Bound end, List<Bound> highest) {
    return precedesStarts(end, highest) && !isFilterAfterAStart(end);
  }

  private boolean precedesStarts(Bound end, List<Bound> highest) {
    List<Bound> starts = alike(end, highest);
    return end.isOfTime()
        && end.test.isBelow()
        && !starts.isEmpty()
        && end.position < starts.getFirst().position
        && starts.stream()
            .allMatch(each ->
                each.isOfTime() && !each.test.isBelow() && !isFromRowsTime(each.test.right()));
  }

  private boolean isFilterAfterAStart(Bound end) {
    boolean closesAnyStart = end.origin == Origin.LITERAL || endsOfBetween.contains(end.position);
    return alike(end, bounds).stream()
        .filter(each -> !each.test.isBelow() && each.position < end.position)
        .anyMatch(start -> closesAnyStart || start.origin == end.origin);
  }

  /** Also through groups, unions and subqueries, whatever they call it. */
  private boolean isFromRowsTime(Expression value) {
    return Expressions.parts(value).stream().anyMatch(ends::isRowsTime)
        || Nodes.withSources(Expressions.columns(List.of(value)), join.left()).stream()
            .anyMatch(
                each -> ends.isRowsTime(each) || Nodes.tableWithTime(join.left(), each) != null);
  }

  /**
   * Whether an earlier condition, such as {@code f.time - p.time >= '0'}, may be the inequality
   * that was to decide. It is only a limit of the distance if it measures from the bound's own end.
   */
  private boolean mayBeMeantInstead(Expression earlier, Comparison bound) {
    Comparison written =
        Comparison.of(requireNonNullElse(Expressions.operandOf(Operation.NOT, earlier), earlier));
    return written != null
        && !written.isEquality()
        && Expressions.reads(earlier, NearerEnd.limited(bound)::contains)
        && originOf(earlier) == Origin.ROW
        && !ends.isAtRowsTime(bound)
        && !Expressions.contains(earlier, bound.right());
  }
}
