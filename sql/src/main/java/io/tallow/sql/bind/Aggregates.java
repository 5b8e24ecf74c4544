package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.DOUBLE_ARRAY;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.REAL;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.weighted.StaleMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleFunction;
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
    if (TimeWeightedCalls.NAMES.contains(call.name())) {
      return new TimeWeightedCalls(arguments, this::add).bind();
    }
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
      case "mode" -> mode();
      case "approx_percentile" -> approximatePercentile();
      case "array_agg" -> {
        Expression value = one().get(0);
        Expression all = collected(value, Constant.TRUE);
        boolean isIdentifier =
            call.argument(0) instanceof Syntax.ColumnName
                && outer.context().identifiers().contains(value);
        yield isIdentifier ? Label.IDENTIFIERS.on(all) : Label.carryElements(value, all);
      }
      case "string_agg" -> joined();
      default -> Regression.NAMES.contains(call.name()) ? regression() : null;
    };
  }

  private Arguments one() {
    return arguments.expect(1, 1);
  }

  /** A value that is equal for equal rows, and is never null. */
  private Expression asKey(Syntax.Row row) {
    List<Expression> texts = new ArrayList<>();
    for (Syntax each : row.values()) {
      Expression value = arguments.binder().bind(each);
      ValueType type = value.type();
      if (type.isArray() || type == ValueType.INTERVAL) {
        throw Errors.unsupported("counting rows that hold an array or an interval");
      }
      // 1.0 equals 1.00, and -0 equals 0, though their texts differ.
      Expression plain =
          switch (type) {
            case NUMERIC -> Calls.call(Operation.TRIM_SCALE, type, value);
            case DOUBLE, REAL ->
                Calls.call(Operation.ADD, DOUBLE, widened(value), Constant.of(0.0));
            default -> value;
          };
      texts.add(arguments.binder().convert(plain, ValueType.TEXT));
    }
    return Calls.call(Operation.ARRAY, ValueType.TEXT_ARRAY, texts);
  }

  private Expression count() {
    if (one().call().argument(0) instanceof Syntax.Row row) {
      return plain(Function.COUNT, asKey(row));
    }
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
    Expression input = ArithmeticOperators.asBits(one().get(0));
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
    Expression value = arguments.expect(2, 2).get(0);
    return Label.carry(
        value,
        add(new Reduction.Plain(function, List.of(value, arguments.get(1, TIMESTAMP)), false)));
  }

  private Expression regression() {
    return new Regression(
            arguments.expect(2, 2).get(0, DOUBLE),
            arguments.get(1, DOUBLE),
            (function, inputs) -> add(new Reduction.Plain(function, inputs, false)))
        .bind(call.name());
  }

  private Query.Order withinGroup() {
    if (call.withinGroup() == null) {
      throw Errors.syntax("WITHIN GROUP (ORDER BY ...) is required for " + arguments.function());
    }
    return call.withinGroup();
  }

  private Expression mode() {
    arguments.expect(0, 0);
    Expression input = arguments.binder().bind(withinGroup().value());
    return Label.carry(input, add(new Reduction.Mode(List.of(input), withinGroup().descending())));
  }

  private Expression percentile(boolean continuous) {
    Binder binder = one().binder();
    Expression value = binder.bindPreferring(withinGroup().value(), continuous ? DOUBLE : TEXT);
    ValueType type = Types.widens(value.type(), INTERVAL) ? INTERVAL : DOUBLE;
    List<Expression> input =
        List.of(continuous ? binder.require(value, type, arguments.function()) : value);
    return Label.carryElements(
        input.getFirst(),
        atFractions(
            0,
            fraction ->
                add(
                    new Reduction.Percentile(
                        input, fraction, continuous, withinGroup().descending()))));
  }

  /**
   * {@code approx_percentile(x, p)}, or TimescaleDB's {@code approx_percentile(p,
   * percentile_agg(x))}.
   */
  private Expression approximatePercentile() {
    boolean nested =
        arguments.expect(2, 2).call().argument(1) instanceof Syntax.Call inner
            && inner.name().equals("percentile_agg")
            && !call.hasAggregateClause();
    Aggregates source = nested ? new Aggregates(outer, (Syntax.Call) call.argument(1)) : this;
    Expression input = (nested ? source.one() : arguments).get(0, DOUBLE);
    Expression sketch = source.plain(Function.SKETCH, input);
    return atFractions(
        nested ? 0 : 1,
        fraction -> Calls.call(Operation.SKETCH_PERCENTILE, DOUBLE, sketch, Constant.of(fraction)));
  }

  /** The value at a constant fraction, or an array of those at an array of them. */
  private Expression atFractions(int index, DoubleFunction<Expression> percentile) {
    if (!arguments.get(index).type().isArray()) {
      return percentile.apply(fraction(arguments.constant(index, Constant.of(0.5)).asDouble()));
    }
    Constant fractions = arguments.constant(index, Values.constant(DOUBLE_ARRAY, List.of(0.5)));
    List<@Nullable Expression> found = new ArrayList<>();
    for (Object each : Values.elements(Objects.requireNonNull(Values.of(fractions)))) {
      found.add(each == null ? null : percentile.apply(fraction((Double) each)));
    }
    Expression any =
        found.stream().filter(Objects::nonNull).findFirst().orElseGet(() -> percentile.apply(0));
    List<Expression> elements =
        found.stream().map(each -> each == null ? Constant.nullOf(any.type()) : each).toList();
    return Calls.unless(
        Calls.test(Operation.IS_NULL, any),
        Calls.call(Operation.ARRAY, any.type().array(), elements));
  }

  private static double fraction(double value) {
    if (Double.isNaN(value) || value < 0 || value > 1) {
      throw new TallowException(
          ErrorCode.OUT_OF_RANGE, "percentile value " + value + " is not between 0 and 1");
    }
    return value;
  }

  private Expression joined() {
    Expression text = arguments.expect(2, 2).get(0, TEXT);
    Expression separator = arguments.get(1, TEXT);
    if (!separator.columnIds().isEmpty()) {
      throw Errors.unsupported("a separator of string_agg() that is not constant");
    }
    return new ArrayFunctions(outer)
        .join(
            collected(text, Operators.not(Calls.test(Operation.IS_NULL, text))),
            Operators.orElse(separator, Constant.of("")),
            Constant.nullOf(TEXT));
  }

  private Expression collected(Expression value, Expression wanted) {
    refuseWithinGroup();
    List<Expression> inputs = new ArrayList<>();
    inputs.add(call.filter() == null ? value : Calls.onlyIf(filter(call.filter()), value));
    inputs.add(
        call.filter() == null ? wanted : Calls.test(Operation.AND, filter(call.filter()), wanted));
    List<Plan.SortKey> order = new ArrayList<>();
    for (Query.Order each : call.orderBy()) {
      Expression key = arguments.binder().bind(each.value());
      if (call.distinct() && !key.equals(value)) {
        throw Errors.syntax("in an aggregate with DISTINCT, ORDER BY must name its argument");
      }
      order.add(new Plan.SortKey(inputs.size(), key.type(), each.descending(), each.nullsFirst()));
      inputs.add(key);
    }
    if (call.distinct() && order.isEmpty()) {
      order.add(Plan.SortKey.ascending(0, value.type()));
    }
    return outer.grouping().reduced(new Reduction.Collected(inputs, order, call.distinct()));
  }

  private Expression filter(Syntax condition) {
    Expression bound = arguments.binder().bind(condition, ValueType.BOOLEAN, "FILTER");
    Clause place = arguments.binder().place();
    Expression admitted = LaterRows.admit(List.of(bound), place).getFirst();
    return StaleMarkers.asFilter(admitted, place.scope().relation().node(), place.scope().ids());
  }

  private void refuseWithinGroup() {
    if (call.withinGroup() != null) {
      throw Errors.syntax(arguments.function() + " is not an ordered-set aggregate");
    }
  }

  private Expression add(Reduction reduction) {
    if (call.distinct() && !(reduction instanceof Reduction.Plain plain && plain.distinct())) {
      throw Errors.unsupported("DISTINCT in " + arguments.function());
    }
    if (!call.orderBy().isEmpty()) {
      throw Errors.unsupported("ORDER BY inside " + arguments.function());
    }
    if (!call.name().startsWith("percentile_") && !(reduction instanceof Reduction.Mode)) {
      refuseWithinGroup();
    }
    if (call.filter() == null) {
      return outer.grouping().reduced(reduction);
    }
    // Each of these skips nulls, so FILTER only has to hide the value.
    Expression condition = filter(call.filter());
    List<Expression> inputs = new ArrayList<>(reduction.inputs());
    inputs.set(0, Calls.onlyIf(condition, inputs.getFirst()));
    return outer.grouping().reduced(reduction.withInputs(inputs));
  }
}
