package io.tallow.sql.bind;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds which end of an as-of join's range lies at the left row. */
record NearerEnd(Relation left, Relation right) {
  /** It starts no bucket, so that rounding down shows as an offset. */
  private static final String SOME_TIME = "2001-02-03 04:05:06.789012345";

  private static final Set<Operation> CONVERSIONS =
      Set.of(Operation.CAST, Operation.TO_LOCAL, Operation.FROM_LOCAL);

  /**
   * The first, unless another closes a range with it. Then the end at the left row counts. In each,
   * the right row is on the left.
   */
  Comparison among(List<Comparison> bounds) {
    // A bound on a rounded time would leave ties, which one on the time itself does not.
    Comparison first =
        bounds.stream()
            .filter(each ->
                each.left() instanceof Column
                    && each.isBelow() == bounds.getFirst().isBelow()
                    && limited(each).equals(limited(bounds.getFirst())))
            .findFirst()
            .orElse(bounds.getFirst());
    Comparison opposite =
        bounds.stream()
            .filter(
                each -> each.isBelow() != first.isBelow() && limited(each).equals(limited(first)))
            .findFirst()
            .orElse(null);
    if (opposite == null) {
      return first;
    }
    // BETWEEN gives its ends in this order, so there the order says nothing.
    boolean isOrdered =
        first.operation() != Operation.GREATER_OR_EQUAL
            || opposite.operation() != Operation.LESS_OR_EQUAL;
    if (isAtRowsTime(first) != isAtRowsTime(opposite)) {
      return isAtRowsTime(first) ? first : opposite;
    }
    // Both ends may be computed from a column that is itself computed from the row's time.
    Comparison byColumn =
        nearer(
            first,
            opposite,
            isOrdered,
            columnsFrom(value ->
                !(value instanceof Constant)
                    && Expressions.contains(first.right(), value)
                    && Expressions.contains(opposite.right(), value)));
    Comparison byTime =
        left.values().stream()
                .filter(this::isRowsTime)
                .anyMatch(time ->
                    Expressions.contains(first.right(), time)
                        && Expressions.contains(opposite.right(), time))
            ? nearer(first, opposite, isOrdered, columnsFrom(this::isRowsTime))
            : byColumn;
    if (byColumn == null || !(byColumn.equals(byTime) || (isOrdered && byColumn.equals(first)))) {
      throw unclear();
    }
    return byColumn;
  }

  /** The left row's columns, but for those that are computed from one of these origins. */
  private Set<Expression> columnsFrom(Predicate<Expression> isOrigin) {
    List<Expression> origins = left.values().stream().filter(isOrigin).toList();
    return left.values().stream()
        .filter(value ->
            origins.contains(value)
                || origins.stream().noneMatch(origin -> Expressions.contains(value, origin)))
        .collect(Collectors.toSet());
  }

  /** The end that is nearer to these columns of the left row, or null if that is unclear. */
  private @Nullable Comparison nearer(
      Comparison first, Comparison opposite, boolean isOrdered, Set<Expression> columns) {
    for (var pair : List.of(List.of(first, opposite), List.of(opposite, first))) {
      if (isOffset(pair.getLast().right(), pair.getFirst().right(), columns)) {
        return pair.getFirst();
      }
    }
    Comparison upper = first.isBelow() ? first : opposite;
    Comparison lower = first.isBelow() ? opposite : first;
    Integer upperOffset = offsetOf(upper, columns);
    Integer lowerOffset = offsetOf(lower, columns);
    if (upperOffset == null || lowerOffset == null) {
      return null;
    }
    if (upperOffset <= 0 && lowerOffset < 0) {
      return upper;
    }
    if (lowerOffset >= 0 && upperOffset > 0) {
      return lower;
    }
    boolean hideTheirOffsets =
        upperOffset == 0
            && lowerOffset == 0
            && !upper.right().equals(lower.right())
            && Expressions.reads(
                upper.right(), Expressions.columns(List.of(lower.right()))::contains);
    return isOrdered && !hideTheirOffsets ? first : null;
  }

  private static TallowException unclear() {
    return Errors.syntax(
        "ASOF JOIN cannot tell which end of this range is nearest; end the range at the left row's time, or use LATERAL with ORDER BY and LIMIT 1");
  }

  boolean isAtRowsTime(Comparison bound) {
    return bound.left() instanceof Column && isRowsTime(bound.right());
  }

  boolean isRowsTime(Expression value) {
    return Nodes.tableWithTime(left.node(), value) != null
        || left.columns().stream()
            .anyMatch(each -> each.name().equals("time") && each.value().equals(value));
  }

  /**
   * Whether one end is a column of the left row, perhaps converted, and ON computes the other from
   * it.
   */
  private static boolean isOffset(Expression far, Expression near, Set<Expression> columns) {
    Expression column = columnIn(near, columns);
    return column != null && columnIn(far, columns) == null && Expressions.contains(far, column);
  }

  private static @Nullable Expression columnIn(Expression end, Set<Expression> columns) {
    if (columns.contains(end)) {
      return end;
    }
    return end instanceof Expression.Call call && CONVERSIONS.contains(call.operation())
        ? columnIn(call.argument(0), columns)
        : null;
  }

  static Set<Column> limited(Comparison bound) {
    return Expressions.columns(List.of(bound.left()));
  }

  /** The sign of an end's distance from the left row, or null if that depends on the rows. */
  private @Nullable Integer offsetOf(Comparison bound, Set<Expression> columns) {
    Map<Operation, Integer> signs =
        Map.of(Operation.LESS, 1, Operation.EQUAL, 0, Operation.GREATER, -1);
    for (var sign : signs.entrySet()) {
      if (atOneTime(Expressions.test(sign.getKey(), bound.left(), bound.right()), columns)
          .equals(Constant.TRUE)) {
        return sign.getValue();
      }
    }
    return null;
  }

  /**
   * Gives these columns and the right side's one value, however a view computes them. That leaves
   * the offsets.
   */
  private Expression atOneTime(Expression value, Set<Expression> columns) {
    ValueType type = value.type();
    if (value instanceof Constant) {
      return value;
    }
    if (value instanceof Column || columns.contains(value) || right.values().contains(value)) {
      String text =
          switch (type) {
            case DATE -> SOME_TIME.split(" ", 2)[0];
            case TIME -> SOME_TIME.split(" ", 2)[1];
            default ->
                type.isNumber() || type == ValueType.INTERVAL
                    ? "1"
                    : type.isTimestamp() || type == ValueType.TEXT ? SOME_TIME : null;
          };
      return text == null ? value : ValueText.parse(type, text, ZoneOffset.UTC);
    }
    Expression known = value.mapChildren(child -> atOneTime(child, columns));
    return Expressions.reads(known, _ -> true) ? known : Expressions.foldIfPossible(known);
  }
}
