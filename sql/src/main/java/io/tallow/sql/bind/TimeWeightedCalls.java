package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.scan.Aggregate.Function.COUNTER_SPAN;
import static io.tallow.model.scan.Aggregate.Function.HELD_SPAN;
import static io.tallow.model.scan.Aggregate.Function.LINEAR_SPAN;
import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Binds the aggregates that follow each series through time. */
record TimeWeightedCalls(Arguments arguments, Function<Reduction, Expression> add) {
  Expression bind() {
    return switch (arguments.call().name()) {
      case "time_weighted_avg" -> weighted(arguments.expect(2, 3).get(0, DOUBLE), method(2), true);
      case "integral" -> integral();
      case "duration_where" -> duration();
      default -> {
        // A double would lose the last digits of a large counter, and its increase with them.
        Expression value = arguments.expect(2, 2).number(0, false);
        yield weighted(
            value.type().isInteger() ? value : Calls.convert(value, DOUBLE), COUNTER_SPAN, false);
      }
    };
  }

  private Expression integral() {
    Expression area = weighted(arguments.expect(2, 4).get(0, DOUBLE), method(3), false);
    Constant second = interval(Timestamps.SECOND);
    var unit =
        (Interval)
            requireNonNull(
                Values.of(arguments.count() > 2 ? arguments.constant(2, second) : second));
    if (unit.months() != 0 || unit.totalNanos() <= 0) {
      throw Errors.invalid("the unit of integral() must be greater than zero, and have no months");
    }
    return Calls.call(Operation.DIVIDE, DOUBLE, area, Constant.of((double) unit.totalNanos()));
  }

  /** The area under a value that is 1 while the condition holds. */
  private Expression duration() {
    Expression truth =
        Calls.convert(arguments.expect(2, 2).get(0, ValueType.BOOLEAN), ValueType.BIGINT);
    Expression nanos = weighted(Calls.convert(truth, DOUBLE), HELD_SPAN, false);
    Expression micros = Calls.call(Operation.DIVIDE, DOUBLE, nanos, Constant.of(1000.0));
    return Calls.call(Operation.MULTIPLY, INTERVAL, interval(1000), micros);
  }

  private static Constant interval(long nanos) {
    return Values.constant(INTERVAL, new Interval(0, 0, nanos));
  }

  private Aggregate.Function method(int index) {
    String method = arguments.count() > index ? arguments.text(index, "linear") : "linear";
    return switch (method.toLowerCase(Locale.ROOT)) {
      case "linear" -> LINEAR_SPAN;
      case "locf" -> HELD_SPAN;
      default ->
          throw Errors.invalid(arguments.function() + " takes the method 'linear' or 'locf'");
    };
  }

  private Expression weighted(Expression value, Aggregate.Function span, boolean mean) {
    Expression time = Calendar.unlabelled(arguments.get(1, ValueType.TIMESTAMP));

    return add.apply(
        new Reduction.TimeWeighted(
            List.of(value, time), span, mean, arguments.binder().context().startTime(), false));
  }
}
