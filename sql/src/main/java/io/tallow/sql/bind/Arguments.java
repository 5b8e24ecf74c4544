package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Syntax;

/** The arguments of one function call, bound on request with errors that name the function. */
record Arguments(Binder binder, Syntax.Call call) {
  int count() {
    return call.arguments().size();
  }

  String function() {
    return call.name() + "()";
  }

  Arguments expect(int fewest, int most) {
    if (count() < fewest || count() > most) {
      String expected =
          fewest == most
              ? Integer.toString(most)
              : most == Integer.MAX_VALUE ? "at least " + fewest : fewest + " to " + most;
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION,
          "function %s takes %s argument(s), not %d".formatted(function(), expected, count()));
    }
    return this;
  }

  Expression get(int index) {
    return binder.bind(call.argument(index));
  }

  Expression get(int index, ValueType type) {
    return binder.bind(call.argument(index), type, function());
  }

  /** A number of any type; also an interval, if that is allowed. */
  Expression number(int index, boolean orInterval) {
    Expression value = binder.bindPreferring(call.argument(index), ValueType.DOUBLE);
    value = orInterval && value.type() == ValueType.TIME ? get(index, ValueType.INTERVAL) : value;
    if (!value.type().isNumber() && !(orInterval && value.type() == ValueType.INTERVAL)) {
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION,
          "function %s(%s) does not exist".formatted(call.name(), value.type().sqlName()));
    }
    return value;
  }

  Constant constant(int index, Constant standIn) {
    return binder.constant(call.argument(index), standIn, function());
  }

  String text(int index, String standIn) {
    return constant(index, Constant.of(standIn)).asText();
  }

  long time(int index) {
    return constant(index, Constant.of(ValueType.TIMESTAMP, 0)).asLong();
  }
}
