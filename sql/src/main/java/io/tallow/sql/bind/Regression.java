package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Aggregate.Function;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** The aggregates of pairs, as arithmetic on a few sums that storage nodes can compute. */
final class Regression {
  static final Set<String> NAMES =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_avgx",
          "regr_avgy",
          "regr_count",
          "regr_intercept",
          "regr_r2",
          "regr_slope",
          "regr_sxx",
          "regr_sxy",
          "regr_syy");

  private static final Constant ZERO = Constant.of(0.0);

  private final Expression y;
  private final Expression x;
  private final BiFunction<Function, List<Expression>, Expression> aggregate;

  Regression(
      Expression y, Expression x, BiFunction<Function, List<Expression>, Expression> aggregate) {
    // Only whole pairs count.
    this.y = Calls.unless(Calls.test(Operation.IS_NULL, x), y);
    this.x = Calls.unless(Calls.test(Operation.IS_NULL, y), x);
    this.aggregate = aggregate;
  }

  Expression bind(String name) {
    return switch (name) {
      case "regr_count" -> of(Function.COUNT, x);
      case "regr_avgx" -> of(Function.AVG, x);
      case "regr_avgy" -> of(Function.AVG, y);
      case "regr_sxx" -> moment(x, x);
      case "regr_syy" -> moment(y, y);
      case "regr_sxy" -> moment(y, x);
      case "regr_slope" -> ratio(moment(y, x), moment(x, x));
      case "covar_pop" -> ratio(moment(y, x), count());
      case "covar_samp" ->
          ratio(moment(y, x), number(Operation.SUBTRACT, count(), Constant.of(1.0)));
      case "corr" -> ratio(moment(y, x), number(Operation.SQRT, spreads()));
      case "regr_intercept" ->
          number(
              Operation.SUBTRACT,
              bind("regr_avgy"),
              number(Operation.MULTIPLY, bind("regr_avgx"), bind("regr_slope")));
      default -> {
        // A level line fits exactly, unless x does not vary either.
        Expression explained =
            ratio(number(Operation.MULTIPLY, moment(y, x), moment(y, x)), spreads());
        yield Calls.onlyIf(
            Calls.test(Operation.NOT_EQUAL, moment(x, x), ZERO),
            Operators.orElse(explained, Constant.of(1.0)));
      }
    };
  }

  private Expression count() {
    return Calls.convert(of(Function.COUNT, x), DOUBLE);
  }

  private Expression spreads() {
    return number(Operation.MULTIPLY, moment(x, x), moment(y, y));
  }

  private Expression moment(Expression one, Expression other) {
    return of(Function.CO_MOMENT, one, other);
  }

  private Expression of(Function function, Expression... inputs) {
    return aggregate.apply(function, List.of(inputs));
  }

  private static Expression ratio(Expression dividend, Expression divisor) {
    return Calls.unless(
        Calls.test(Operation.EQUAL, divisor, ZERO), number(Operation.DIVIDE, dividend, divisor));
  }

  private static Expression number(Operation operation, Expression... operands) {
    return Calls.call(operation, DOUBLE, operands);
  }
}
