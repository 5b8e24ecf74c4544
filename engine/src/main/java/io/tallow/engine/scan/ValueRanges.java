package io.tallow.engine.scan;

import io.tallow.engine.object.Stripe;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.ValueRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Leaves out the stripes in which a row filter can find nothing, by the bounds of their blocks. */
final class ValueRanges {
  private ValueRanges() {}

  /** Returns ranges that every row which passes the plan's filter lies in. */
  static List<ValueRange> of(ScanColumns columns) {
    List<ValueRange> ranges = new ArrayList<>();
    collect(columns.plan.rowFilter(), columns, ranges);
    return ranges;
  }

  private static void collect(
      @Nullable Expression filter, ScanColumns columns, List<ValueRange> ranges) {
    if (!(filter instanceof Expression.Call call)) {
      return;
    }
    if (call.operation() == Operation.AND) {
      call.arguments().forEach(each -> collect(each, columns, ranges));
    } else if (call.operation() == Operation.IN || call.arguments().size() == 2) {
      int side = call.operation() != Operation.IN && call.argument(0) instanceof Constant ? 1 : 0;
      int field = columns.bareField(call.argument(side));
      ValueRange range = field < 0 ? null : rangeOf(call, side, columns.fields[field]);
      if (range != null) {
        ranges.add(range);
      }
    }
  }

  private static @Nullable ValueRange rangeOf(Expression.Call test, int side, int field) {
    ValueType type = test.argument(side).type();
    double least = Double.POSITIVE_INFINITY;
    double greatest = Double.NEGATIVE_INFINITY;
    for (Expression other :
        side == 0
            ? test.arguments().subList(1, test.arguments().size())
            : List.of(test.argument(0))) {
      if (!(other instanceof Constant value)
          || !value.hasValue()
          || value.type() != type
          || (type != ValueType.DOUBLE && type != ValueType.BIGINT)) {
        return null;
      }
      double number = type == ValueType.DOUBLE ? value.asDouble() : (double) value.asLong();
      least = Math.min(least, number);
      greatest = Math.max(greatest, number);
    }
    // Several large integers share a double, so there "more than" cannot leave that double out.
    boolean exact = type == ValueType.DOUBLE || Math.abs(least) < 0x1p53;
    ValueRange above = new ValueRange(field, least, Double.POSITIVE_INFINITY);
    ValueRange below = new ValueRange(field, Double.NEGATIVE_INFINITY, least);
    ValueRange over = exact ? new ValueRange(field, Math.nextUp(least), above.highest()) : above;
    ValueRange under = exact ? new ValueRange(field, below.lowest(), Math.nextDown(least)) : below;
    return switch (test.operation()) {
      case EQUAL, IN -> new ValueRange(field, least, greatest);
      case LESS -> side == 0 ? under : over;
      case LESS_OR_EQUAL -> side == 0 ? below : above;
      case GREATER -> side == 0 ? over : under;
      case GREATER_OR_EQUAL -> side == 0 ? above : below;
      default -> null;
    };
  }

  /**
   * A stripe outside the range stays if it shares keys and times with a source that may be inside,
   * since it may hold other fields of the same rows, or their later values.
   *
   * @param stripes those of each object
   */
  static void removeOutside(ValueRange range, List<List<Stripe>> stripes, List<Extent> memtables) {
    List<Extent> inside = new ArrayList<>(memtables);
    for (List<Stripe> ofObject : stripes) {
      ofObject.stream()
          .filter(stripe -> stripe.mayHave(range))
          .forEach(stripe -> inside.add(stripe.extent()));
    }
    for (List<Stripe> ofObject : stripes) {
      ofObject.removeIf(stripe ->
          !stripe.mayHave(range)
              && ScanColumns.all(inside, other -> !other.overlaps(stripe.extent())));
    }
  }
}
