package io.tallow.sql.bind;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Window;
import java.util.List;

/** Binds the frame of a window that has this order. */
record Frames(Binder binder, List<RowOrder> order) {

  Frame bind(Window.Frame frame) {
    if (frame.unit() == Frame.Unit.GROUPS && order.isEmpty()) {
      throw Errors.windowing("GROUPS mode requires an ORDER BY clause");
    }
    return new Frame(
        frame.unit(),
        bound(frame.unit(), frame.start()),
        bound(frame.unit(), frame.end()),
        frame.exclusion());
  }

  private Frame.Bound bound(Frame.Unit unit, Window.Bound bound) {
    Syntax offset = bound.offset();
    if (offset == null) {
      return new Frame.Bound(bound.edge(), 0, List.of());
    }
    if (unit == Frame.Unit.RANGE) {
      return new Frame.Bound(bound.edge(), 0, range(bound.edge(), offset));
    }
    Constant count = Ordering.constant(binder, offset, "a frame's offset");
    if (!count.hasValue() && !binder.context().describing()) {
      throw Errors.invalid("a frame's offset must not be null");
    }
    return new Frame.Bound(bound.edge(), count.hasValue() ? count.asLong() : 0, List.of());
  }

  private List<Expression> range(Frame.Edge edge, Syntax written) {
    if (order.size() != 1) {
      throw Errors.windowing("RANGE with an offset requires exactly one ORDER BY column");
    }
    RowOrder first = order.getFirst();
    ValueType keyType = first.key().type();
    // Wider, so that a frame at the end of a small type's range does not overflow.
    Expression key =
        keyType.isInteger()
            ? binder.convert(
                first.key(), keyType == ValueType.UNSIGNED ? ValueType.NUMERIC : ValueType.BIGINT)
            : first.key();
    if (keyType == ValueType.TIME) {
      key = binder.convert(key, ValueType.INTERVAL);
    }
    ValueType type = keyType.isNumber() ? key.type() : ValueType.INTERVAL;
    Expression zero = binder.bind(new Syntax.Untyped("0"), type, "RANGE");
    Syntax offset = new Syntax.Bound(binder.constant(written, Evaluator.fold(zero), "RANGE"));
    if (!binder
        .bind(Syntax.Operator.of(">=", offset, new Syntax.Bound(zero)))
        .equals(Constant.TRUE)) {
      throw Errors.invalid("a frame's offset must not be negative");
    }
    if (keyType.isNumber()
        && !binder
            .bind(
                Syntax.Operator.of(
                    "=", Syntax.Operator.of("-", offset, offset), new Syntax.Bound(zero)))
            .equals(Constant.TRUE)) {
      throw Errors.unsupported("a frame's offset that is not finite");
    }
    String symbol = (edge == Frame.Edge.PRECEDING) == first.descending() ? "+" : "-";
    Syntax own = new Syntax.Bound(key);
    return binder.unify(List.of(own, Syntax.Operator.of(symbol, own, offset)), "RANGE");
  }
}
