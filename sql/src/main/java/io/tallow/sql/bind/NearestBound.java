package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the inequality of an as-of join that says what is nearest. Others only limit the search.
 */
final class NearestBound {
  /** It starts no bucket, so that rounding down shows as an offset. */
  private static final String SOME_TIME = "2001-02-03 04:05:06.789012345";

  private NearestBound() {}

  /**
   * The first, unless another closes a range with it. Then the end at the left row counts. In each,
   * the right row is on the left.
   */
  static Comparison among(List<Comparison> bounds) {
    if (bounds.isEmpty()) {
      throw Errors.syntax(
          "ASOF JOIN needs an inequality between its sides, as in p.time <= s.time");
    }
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
    Comparison upper = first.isBelow() ? first : opposite;
    Comparison lower = first.isBelow() ? opposite : first;
    if (holdsForEqualRows(upper, Operation.GREATER_OR_EQUAL)
        && holdsForEqualRows(lower, Operation.GREATER)) {
      return upper;
    }
    if (holdsForEqualRows(lower, Operation.LESS_OR_EQUAL)
        && holdsForEqualRows(upper, Operation.LESS)) {
      return lower;
    }
    // BETWEEN gives its ends in this order, so there the order says nothing.
    if (first.operation() == Operation.GREATER_OR_EQUAL
        && opposite.operation() == Operation.LESS_OR_EQUAL) {
      throw Errors.syntax(
          "ASOF JOIN cannot tell which end of this range is nearest; end the range at the left row's time, or use LATERAL with ORDER BY and LIMIT 1");
    }
    return first;
  }

  private static Set<Column> limited(Comparison bound) {
    return Expressions.columns(List.of(bound.left()));
  }

  /** A row of unnest is a position in an array. Its time is the element there. */
  private static Expression withoutArrays(Expression value) {
    return value.type().isTimestamp()
            && value.children().stream().anyMatch(child -> child.type().isArray())
        ? ValueText.parse(value.type(), SOME_TIME, ZoneOffset.UTC)
        : value.mapChildren(NearestBound::withoutArrays);
  }

  /** Compares a bound's sides for two rows of one time, which leaves only their offsets. */
  private static boolean holdsForEqualRows(Comparison bound, Operation operation) {
    Expression test = withoutArrays(Expressions.test(operation, bound.left(), bound.right()));
    Map<Column, Constant> values = new HashMap<>();
    for (Column column : Expressions.columns(List.of(test))) {
      ValueType type = column.type();
      if (type.isTimestamp() || type.isNumber() || type == ValueType.INTERVAL) {
        values.put(
            column, ValueText.parse(type, type.isTimestamp() ? SOME_TIME : "1", ZoneOffset.UTC));
      }
    }
    return Expressions.replace(test, values).equals(Constant.TRUE);
  }
}
