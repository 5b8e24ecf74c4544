package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.REAL;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Binds aggregate calls, registering each with the query's {@link Grouping}. */
final class Aggregates {
  private final Binder outer;
  private final Syntax.Call call;
  private final Arguments arguments;

  Aggregates(Binder binder, Syntax.Call call) {
    this.outer = binder;
    this.call = call;
    this.arguments = new Arguments(binder.withoutAggregates("another aggregate"), call);
  }

  /** Returns null if the function is not an aggregate. */
  @Nullable Expression bind() {
    return switch (call.name()) {
      case "count" -> count();
      case "sum" -> {
        Expression input = one().number(0, true);
        Expression sum = plain(Function.SUM, widened(input));
        yield input.type() == REAL ? Calls.convert(sum, REAL) : sum;
      }
      case "avg" -> plain(Function.AVG, widened(one().number(0, true)));
      case "bit_and" -> bits(Function.BIT_AND);
      case "bit_or" -> bits(Function.BIT_OR);
      case "bit_xor" -> bits(Function.BIT_XOR);
      case "min" -> plain(Function.MIN, one().get(0));
      case "max" -> plain(Function.MAX, one().get(0));
      case "bool_and", "every" -> plain(Function.MIN, one().get(0, ValueType.BOOLEAN));
      case "bool_or" -> plain(Function.MAX, one().get(0, ValueType.BOOLEAN));
      case "first" -> byTime(Function.FIRST);
      case "last" -> byTime(Function.LAST);
      case "variance", "var_samp" -> spread(true, false);
      case "var_pop" -> spread(false, false);
      case "stddev", "stddev_samp" -> spread(true, true);
      case "stddev_pop" -> spread(false, true);
      case "median" ->
          add(new Reduction.Percentile(List.of(one().get(0, DOUBLE)), 0.5, true, false));
      case "percentile_cont" -> percentile(true);
      case "percentile_disc" -> percentile(false);
      case "time_weighted_avg" -> timeWeighted();
      default -> null;
    };
  }

  private Arguments one() {
    return arguments.expect(1, 1);
  }

  private Expression count() {
    if (!(one().call().argument(0) instanceof Syntax.Star)) {
      return plain(Function.COUNT, arguments.get(0));
    }
    if (call.distinct()) {
      throw Errors.syntax("count(DISTINCT *) is not valid");
    }
    return call.filter() == null
        ? add(new Reduction.Plain(Function.COUNT, List.of(), false))
        : plain(Function.COUNT, Constant.TRUE);
  }

  private Expression plain(Function function, Expression input) {
    return add(new Reduction.Plain(function, List.of(input), call.distinct()));
  }

  private static Expression widened(Expression input) {
    return input.type() == REAL ? Calls.convert(input, DOUBLE) : input;
  }

  private Expression bits(Function function) {
    Expression input = one().get(0);
    return plain(function, input.type().isInteger() ? input : arguments.get(0, BIGINT));
  }

  /** A variance or its root, which for integers and numerics is exact. */
  private Expression spread(boolean ofSample, boolean root) {
    Expression input = widened(one().number(0, false));
    if (input.type() == DOUBLE) {
      Expression variance = plain(ofSample ? Function.VAR_SAMP : Function.VAR_POP, input);
      return root ? Calls.call(Operation.SQRT, DOUBLE, variance) : variance;
    }
    return Calls.call(
        Operation.NUMERIC_VARIANCE,
        NUMERIC,
        plain(Function.COUNT, input),
        Calls.convert(plain(Function.SUM, input), NUMERIC),
        plain(Function.SUM_OF_SQUARES, input),
        Calls.integer(ofSample ? 1 : 0),
        Calls.integer(root ? 1 : 0));
  }

  private Expression byTime(Function function) {
    if (arguments.count() == 1) {
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION, "first and last also take the time, as in last(power, time)");
    }
    arguments.expect(2, 2);
    return add(
        new Reduction.Plain(
            function, List.of(arguments.get(0), arguments.get(1, TIMESTAMP)), false));
  }

  private Expression percentile(boolean continuous) {
    Query.Order order = call.withinGroup();
    if (order == null) {
      throw Errors.syntax("WITHIN GROUP (ORDER BY ...) is required for " + arguments.function());
    }
    double fraction = one().constant(0, Constant.of(0.5)).asDouble();
    if (Double.isNaN(fraction) || fraction < 0 || fraction > 1) {
      throw new TallowException(
          ErrorCode.OUT_OF_RANGE, "percentile value " + fraction + " is not between 0 and 1");
    }
    Expression input =
        continuous
            ? arguments.binder().bind(order.value(), DOUBLE, arguments.function())
            : arguments.binder().bind(order.value());
    return add(new Reduction.Percentile(List.of(input), fraction, continuous, order.descending()));
  }

  private Expression timeWeighted() {
    String method = arguments.expect(2, 3).count() == 3 ? arguments.text(2, "linear") : "linear";
    Plan.Fill between =
        switch (method.toLowerCase(Locale.ROOT)) {
          case "linear" -> Plan.Fill.LINEAR;
          case "locf" -> Plan.Fill.PREVIOUS;
          default -> throw Errors.invalid("time_weighted_avg takes the method 'linear' or 'locf'");
        };
    return add(
        new Reduction.TimeWeighted(
            List.of(arguments.get(0, DOUBLE), arguments.get(1, TIMESTAMP)), between));
  }

  private Expression add(Reduction reduction) {
    if (call.distinct() && !(reduction instanceof Reduction.Plain plain && plain.distinct())) {
      throw Errors.unsupported("DISTINCT in " + arguments.function());
    }
    if (!call.orderBy().isEmpty()) {
      throw Errors.unsupported("ORDER BY inside " + arguments.function());
    }
    if (call.withinGroup() != null && !call.name().startsWith("percentile_")) {
      throw Errors.syntax(arguments.function() + " is not an ordered-set aggregate");
    }
    if (call.filter() == null) {
      return outer.grouping().reduced(reduction);
    }
    // Every aggregate skips nulls, so FILTER only has to hide the value.
    Expression condition = arguments.binder().bind(call.filter(), ValueType.BOOLEAN, "FILTER");
    List<Expression> inputs = new ArrayList<>(reduction.inputs());
    inputs.set(0, Calls.onlyIf(condition, inputs.getFirst()));
    return outer.grouping().reduced(reduction.withInputs(inputs));
  }
}
