package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Settings;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Binds a call of any function. Those on numbers, text and the session are defined here. */
final class Functions {
  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private final Binder binder;
  private final Syntax.Call call;
  private final Arguments arguments;

  Functions(Binder binder, Syntax.Call call) {
    this.binder = binder;
    this.call = call;
    this.arguments = new Arguments(binder, call);
  }

  Expression bind() {
    Expression bound = new Aggregates(binder, call).bind();
    if (bound != null) {
      return bound;
    }
    bound = scalar();
    if (bound == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION, "function " + arguments.function() + " is not supported");
    }
    if (call.hasAggregateClause()) {
      throw Errors.syntax(arguments.function() + " is not an aggregate function");
    }
    return bound;
  }

  private @Nullable Expression scalar() {
    String name = call.name();
    return switch (name) {
      case "coalesce", "greatest", "least" -> {
        arguments.expect(1, ANY_NUMBER);
        List<Expression> values = binder.unify(call.arguments(), arguments.function());
        yield Calls.call(operationNamed(name), values.getFirst().type(), values);
      }
      case "nullif" -> nullIf();
      case "abs" -> {
        Expression value = arguments.expect(1, 1).number(0, false);
        yield Calls.call(Operation.ABS, value.type(), value);
      }
      case "floor",
          "ceil",
          "trunc",
          "sign",
          "sqrt",
          "cbrt",
          "exp",
          "ln",
          "log10",
          "sin",
          "cos",
          "tan",
          "asin",
          "acos",
          "atan",
          "degrees",
          "radians" ->
          fixed(operationNamed(name), DOUBLE, DOUBLE);
      case "ceiling" -> fixed(Operation.CEIL, DOUBLE, DOUBLE);
      case "log" -> fixed(Operation.LOG10, DOUBLE, DOUBLE);
      case "power", "pow" -> fixed(Operation.POWER, DOUBLE, DOUBLE, DOUBLE);
      case "atan2" -> fixed(Operation.ATAN2, DOUBLE, DOUBLE, DOUBLE);
      case "mod" ->
          new ArithmeticOperators(binder).bind("%", arguments.expect(2, 2).call().arguments());
      case "pi" -> withoutArguments(Constant.of(Math.PI));
      case "round" -> round();
      case "lower", "upper" -> fixed(operationNamed(name), TEXT, TEXT);
      case "length", "char_length" -> fixed(Operation.LENGTH, BIGINT, TEXT);
      case "left", "right" -> fixed(operationNamed(name), TEXT, TEXT, BIGINT);
      case "substring", "substr" ->
          arguments.expect(2, 3).count() == 2
              ? fixed(Operation.SUBSTRING, TEXT, TEXT, BIGINT)
              : fixed(Operation.SUBSTRING, TEXT, TEXT, BIGINT, BIGINT);
      case "replace" -> fixed(Operation.REPLACE, TEXT, TEXT, TEXT, TEXT);
      case "split_part" -> fixed(Operation.SPLIT_PART, TEXT, TEXT, TEXT, BIGINT);
      case "strpos" -> fixed(Operation.STRPOS, BIGINT, TEXT, TEXT);
      case "position" ->
          Calls.call(
              Operation.STRPOS,
              BIGINT,
              arguments.expect(2, 2).get(1, TEXT),
              arguments.get(0, TEXT));
      case "starts_with" ->
          Calls.test(
              Operation.EQUAL, fixed(Operation.STRPOS, BIGINT, TEXT, TEXT), Calls.integer(1));
      case "btrim", "ltrim", "rtrim" -> trim(name);
      case "concat" -> concatenate();
      case "version" ->
          withoutArguments(Constant.of("PostgreSQL " + Settings.SERVER_VERSION + " (Tallow)"));
      case "current_database", "current_catalog" ->
          withoutArguments(new Constant(TEXT, null, binder.context().session().database()));
      case "current_schema" -> withoutArguments(Constant.of("public"));
      case "current_user", "session_user" -> withoutArguments(setting("session_authorization"));
      case "current_setting" -> setting(arguments.expect(1, 1).text(0, "timezone"));
      default -> new TimeFunctions(arguments).bind();
    };
  }

  private static Operation operationNamed(String function) {
    return Operation.valueOf(function.toUpperCase(Locale.ROOT));
  }

  private Expression fixed(Operation operation, ValueType result, ValueType... parameters) {
    arguments.expect(parameters.length, parameters.length);
    List<Expression> values = new ArrayList<>();
    for (ValueType parameter : parameters) {
      values.add(arguments.get(values.size(), parameter));
    }
    return Calls.call(operation, result, values);
  }

  private Expression withoutArguments(Expression value) {
    arguments.expect(0, 0);
    return value;
  }

  private Expression setting(String name) {
    return Constant.of(binder.context().session().settings().get(name.toLowerCase(Locale.ROOT)));
  }

  private Expression nullIf() {
    arguments.expect(2, 2);
    List<Expression> values = binder.unify(call.arguments(), arguments.function());
    Expression value = values.getFirst();
    Expression equal = Calls.call(Operation.EQUAL, ValueType.BOOLEAN, values);
    return Calls.call(Operation.CASE, value.type(), equal, Constant.nullOf(value.type()), value);
  }

  private Expression round() {
    if (arguments.expect(1, 2).count() == 2) {
      return fixed(Operation.ROUND_DECIMAL, DOUBLE, DOUBLE, BIGINT);
    }
    return Binder.isDecimal(call.argument(0))
        ? Binder.roundDecimal(arguments.get(0, DOUBLE), 0)
        : fixed(Operation.ROUND, DOUBLE, DOUBLE);
  }

  private Expression trim(String name) {
    Expression text = arguments.expect(1, 2).get(0, TEXT);
    Expression characters = arguments.count() == 2 ? arguments.get(1, TEXT) : Constant.of(" ");
    if (!name.equals("rtrim")) {
      text = Calls.call(Operation.LTRIM, TEXT, text, characters);
    }
    return name.equals("ltrim") ? text : Calls.call(Operation.RTRIM, TEXT, text, characters);
  }

  private Expression concatenate() {
    Expression result = Constant.of("");
    for (int i = 0; i < arguments.expect(1, Syntax.DEEPEST / 2).count(); i++) {
      Expression part = arguments.get(i);
      Expression text = Calls.cast(part, TEXT, binder.context().zone());
      if (part.type() == ValueType.BOOLEAN) {
        text = Calls.call(Operation.LEFT, TEXT, text, Calls.integer(1));
      }
      result =
          Calls.call(Operation.CONCATENATE, TEXT, result, Operators.orElse(text, Constant.of("")));
    }
    return result;
  }
}
