package io.tallow.sql.bind;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Series;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that give rows, in FROM or in one select list. All come down to one series: those
 * on arrays count through their subscripts.
 */
final class SetFunctions {
  private static final Syntax ONE = new Syntax.Numeral("1");

  /** It gives each element with its number, as a pair. */
  private static final String EXPAND = "_pg_expandarray";

  /** No table is a partition, so it gives no rows. */
  private static final String ANCESTORS = "pg_partition_ancestors";

  /** Each with the function that gives the same parts as an array. */
  private static final Map<String, String> SPLITS =
      Map.of(
          "regexp_split_to_table", "regexp_split_to_array", "string_to_table", "string_to_array");

  private final ColumnIds ids;
  private final List<Expression> arrays = new ArrayList<>();
  private @Nullable Series series;
  private @Nullable Column value;
  private @Nullable Column ordinal;

  SetFunctions(ColumnIds ids) {
    this.ids = ids;
  }

  static boolean givesRows(String function) {
    return function.equals("generate_series")
        || function.equals("unnest")
        || function.equals(EXPAND)
        || function.equals(ANCESTORS)
        || SPLITS.containsKey(function)
        || function.equals("generate_subscripts");
  }

  Expression value(Binder binder, Syntax.Call call) {
    List<Expression> values = values(binder, call);
    if (values.size() > 1) {
      throw Errors.unsupported("unnest() of several arrays outside FROM");
    }
    return values.getFirst();
  }

  List<Expression> values(Binder binder, Syntax.Call call) {
    Arguments arguments = new Arguments(binder, call);

    if (call.hasAggregateClause()) {
      throw Errors.syntax(arguments.function() + " is not an aggregate function");
    }
    if (call.name().equals("generate_series")) {
      Series asked = series(binder, arguments.expect(2, 3).call().arguments());
      if (series == null && arrays.isEmpty()) {
        series = asked;
      } else if (!asked.equals(series)) {
        throw several();
      }
      return List.of(valueColumn(asked.start().type()));
    }
    String split = SPLITS.get(call.name());
    if (split != null) {
      return values(
          binder, Syntax.Call.of("unnest", List.of(Syntax.Call.of(split, call.arguments()))));
    }
    if (call.name().equals(ANCESTORS)) {
      var _ = binder.bind(arguments.expect(1, 1).call().argument(0));
      Syntax none = new Syntax.Bound(Expression.Constant.nullOf(ValueType.OID_ARRAY));
      return List.of(Label.REGCLASS.on(value(binder, Syntax.Call.of("unnest", List.of(none)))));
    }
    if (call.name().equals(EXPAND)) {
      Expression element =
          value(binder, Syntax.Call.of("unnest", arguments.expect(1, 1).call().arguments()));
      List<Expression> pair =
          Stream.of(element, valueColumn(ValueType.BIGINT))
              .map(each -> binder.require(each, ValueType.INTEGER, arguments.function()))
              .toList();
      return List.of(Label.PAIR.on(Calls.call(Operation.ARRAY, ValueType.INTEGER_ARRAY, pair)));
    }
    boolean elements = call.name().equals("unnest");
    arguments.expect(elements ? 1 : 2, elements ? Syntax.DEEPEST : 2);
    if (series != null) {
      throw several();
    }
    Syntax index = new Syntax.Bound(valueColumn(ValueType.BIGINT));
    List<Expression> values = new ArrayList<>();
    for (Syntax array : elements ? call.arguments() : call.arguments().subList(0, 1)) {
      Syntax dimension = elements ? ONE : call.argument(1);
      Syntax length = Syntax.Call.of("array_length", List.of(array, dimension));
      Expression count = binder.bind(length, ValueType.BIGINT, arguments.function());
      arrays.add(count);
      Expression given = binder.bind(array);
      boolean fromZero = !elements && Label.of(given) == Label.VECTOR;
      Syntax subscript =
          new Syntax.Cast(
              fromZero ? Syntax.Operator.of("-", index, ONE) : index, TypeName.of("int4"));
      values.add(
          elements
              ? Label.carryElements(
                  given,
                  binder.bind(
                      new Syntax.Subscript(new Syntax.Bound(Label.strip(given)), subscript)))
              : Expressions.onlyIf(
                  Expressions.test(Operation.LESS_OR_EQUAL, binder.bind(index), count),
                  binder.bind(subscript)));
    }
    return values;
  }

  Column ordinal() {
    ordinal = ordinal == null ? ids.next(ValueType.BIGINT) : ordinal;
    return ordinal;
  }

  private Column valueColumn(ValueType type) {
    value = value == null ? ids.next(type) : value;
    return value;
  }

  boolean isUsed() {
    return value != null;
  }

  boolean defines(Column column) {
    return column.equals(value);
  }

  /** {@code prepare} adds the subqueries that the arguments need. */
  Node addTo(
      Node rows, BiFunction<Node, List<Expression>, Node> prepare, UnaryOperator<Expression> over) {
    if (value == null) {
      return rows;
    }
    Series all =
        series != null
            ? series
            : Series.counting(new Expression.Call(Operation.GREATEST, arrays, ValueType.BIGINT));
    if (Expressions.columns(all.arguments()).contains(value)) {
      throw several();
    }
    return new Node.Expand(prepare.apply(rows, all.arguments()), all.map(over), value, ordinal());
  }

  private static Series series(Binder binder, List<Syntax> arguments) {
    List<Syntax> ends = arguments.subList(0, 2);
    Syntax step = arguments.size() == 3 ? arguments.getLast() : ONE;
    Syntax typed =
        arguments.stream().filter(each -> !binder.isUntyped(each)).findFirst().orElse(ONE);
    ValueType kind = binder.bind(typed).type();
    if (kind.isNumber()) {
      List<Expression> all =
          binder.unify(Expressions.concat(ends, List.of(step)), "generate_series()");
      return series(binder, all.get(0), all.get(1), all.get(2));
    }
    Expression interval = binder.bind(step, ValueType.INTERVAL, "generate_series()");
    boolean zoneless =
        kind != ValueType.INTERVAL
            && binder.unify(ends, "generate_series()").getFirst().type()
                == ValueType.LOCAL_TIMESTAMP;
    ValueType type = zoneless ? ValueType.LOCAL_TIMESTAMP : ValueType.TIMESTAMP;
    return series(
        binder,
        binder.bind(ends.getFirst(), type, "generate_series()"),
        binder.bind(ends.getLast(), type, "generate_series()"),
        interval);
  }

  private static Series series(Binder binder, Expression start, Expression stop, Expression step) {
    Syntax last = new Syntax.Bound(new Column(0, start.type()));
    Syntax by = new Syntax.Bound(step instanceof Constant ? step : new Column(1, step.type()));
    return new Series(start, stop, step, binder.bind(Syntax.Operator.of("+", last, by)));
  }

  private static TallowException several() {
    return Errors.unsupported("more than one function that gives rows in a select list");
  }
}
