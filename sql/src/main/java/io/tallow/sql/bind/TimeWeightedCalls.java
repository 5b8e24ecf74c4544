package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.scan.Aggregate.Function.COUNTER_SPAN;
import static io.tallow.model.scan.Aggregate.Function.HELD_SPAN;
import static io.tallow.model.scan.Aggregate.Function.LINEAR_SPAN;
import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.version.Feature;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reduction.TimeWeighted.Gives;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the aggregates that follow each series through time. */
final class TimeWeightedCalls {
  static final Set<String> NAMES =
      Set.of("time_weighted_avg", "integral", "duration_where", "coverage", "counter_increase");

  private static final Constant SECOND = interval(Timestamps.SECOND);

  private final Arguments arguments;
  private final @Nullable Syntax maxGap;
  private final Function<Reduction, Expression> add;

  TimeWeightedCalls(Arguments all, Function<Reduction, Expression> add) {
    arguments = new Arguments(all.binder(), NamedArguments.unnamed(all.call()));
    maxGap = NamedArguments.option(all.call(), "max_gap");
    this.add = add;
  }

  Expression bind() {
    return switch (arguments.call().name()) {
      case "time_weighted_avg" ->
          weighted(arguments.expect(2, 3).get(0, DOUBLE), method(2), Gives.MEAN);
      case "integral" -> integral();
      case "duration_where" -> duration();
      case "coverage" -> coverage();
      default -> increase();
    };
  }

  private Expression integral() {
    Expression area = weighted(arguments.expect(2, 4).get(0, DOUBLE), method(3), Gives.AMOUNT);
    long unit = nanosOf(arguments.count() > 2 ? arguments.constant(2, SECOND) : SECOND, "unit");
    return Calls.call(Operation.DIVIDE, DOUBLE, area, Constant.of((double) unit));
  }

  /** The area under a value that is 1 while the condition holds. */
  private Expression duration() {
    Expression truth =
        Calls.convert(arguments.expect(2, 2).get(0, ValueType.BOOLEAN), ValueType.BIGINT);
    return asInterval(weighted(Calls.convert(truth, DOUBLE), HELD_SPAN, Gives.AMOUNT));
  }

  /** It is never null, or a test for too little coverage would miss the buckets that have none. */
  private Expression coverage() {
    arguments.binder().tables().require(Feature.GAPS, arguments.function());
    Expression value =
        arguments.expect(2, 3).binder().bindPreferring(arguments.call().argument(0), DOUBLE);
    // A number is weighed as the other aggregates weigh it, so that they share the work.
    Expression weighed =
        value.type().isNumber()
            ? Calls.convert(value, DOUBLE)
            : Calls.onlyIf(Operators.not(Calls.test(Operation.IS_NULL, value)), Constant.of(0.0));
    return asInterval(
        Operators.orElse(weighted(weighed, method(2), Gives.NANOS), Constant.of(0.0)));
  }

  private Expression increase() {
    if (maxGap != null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION,
          "counter_increase() takes no max_gap, since a counter goes on counting during a gap");
    }
    // A double would lose the last digits of a large counter, and its increase with them.
    Expression value = arguments.expect(2, 2).number(0, false);
    return weighted(
        value.type().isInteger() ? value : Calls.convert(value, DOUBLE),
        COUNTER_SPAN,
        Gives.AMOUNT);
  }

  private static Expression asInterval(Expression nanos) {
    Expression micros = Calls.call(Operation.DIVIDE, DOUBLE, nanos, Constant.of(1000.0));
    return Calls.call(Operation.MULTIPLY, INTERVAL, interval(1000), micros);
  }

  private static Constant interval(long nanos) {
    return Values.constant(INTERVAL, new Interval(0, 0, nanos));
  }

  private long nanosOf(Constant given, String what) {
    var length = (Interval) requireNonNull(Values.of(given));
    if (length.months() != 0 || length.totalNanos() <= 0) {
      throw Errors.invalid(
          "the %s of %s must be greater than zero, and have no months"
              .formatted(what, arguments.function()));
    }
    return length.totalNanos();
  }

  private long maxGap() {
    if (maxGap == null) {
      return 0;
    }
    arguments.binder().tables().require(Feature.GAPS, "max_gap");
    return nanosOf(arguments.binder().constant(maxGap, SECOND, arguments.function()), "max_gap");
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

  private Expression weighted(Expression value, Aggregate.Function span, Gives gives) {
    Expression time = Calendar.unlabelled(arguments.get(1, ValueType.TIMESTAMP));

    return add.apply(
        new Reduction.TimeWeighted(
            List.of(value, time),
            span,
            maxGap(),
            gives,
            arguments.binder().context().startTime(),
            LaterRows.formerEnd(arguments.binder().context()),
            false,
            arguments.binder().context().traits().endsSeries()));
  }
}
