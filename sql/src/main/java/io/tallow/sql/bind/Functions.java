package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.REAL;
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
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Binds a call of any function. Those on the session, or on values of any type, are defined here.
 */
final class Functions {
  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private final Binder binder;
  private final Syntax.Call call;
  private final Arguments arguments;

  Functions(Binder binder, Syntax.Call call) {
    this.binder = binder;
    this.call = NamedArguments.positional(call);
    this.arguments = new Arguments(binder, this.call);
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
      case "hashtext" ->
          Calls.call(
              Operation.HASH_TEXT,
              ValueType.INTEGER,
              arguments.expect(1, 1).get(0, ValueType.TEXT));
      case "coalesce", "greatest", "least" -> {
        arguments.expect(1, ANY_NUMBER);
        List<Expression> values = binder.unify(call.arguments(), arguments.function());
        yield Label.carry(
            values, Calls.call(operationNamed(name), values.getFirst().type(), values));
      }
      case "nullif" -> nullIf();
      case "mod" ->
          new ArithmeticOperators(binder).bind("%", arguments.expect(2, 2).call().arguments());
      case "concat", "concat_ws", "format" -> new Concatenation(arguments).bind();
      case "pg_typeof" -> Constant.of(typeOf(arguments.expect(1, 1).get(0)));
      case "date", "text", "bool", "int2", "int4", "int8", "float4", "float8", "timestamptz" ->
          binder.bind(
              new Syntax.Cast(arguments.expect(1, 1).call().argument(0), TypeName.of(name)));
      case "version" ->
          withoutArguments(Constant.of("PostgreSQL " + Settings.SERVER_VERSION + " (Tallow)"));
      case "current_database", "current_catalog" ->
          withoutArguments(new Constant(TEXT, null, binder.context().session().database()));
      case "current_schema" -> withoutArguments(Constant.of("public"));
      case "current_user", "current_role", "session_user" ->
          withoutArguments(setting("session_authorization"));
      case "current_setting" -> currentSetting();
      case "pg_backend_pid" ->
          withoutArguments(
              Constant.of(ValueType.INTEGER, binder.context().session().settings().processId()));
      case "pg_relation_size", "pg_table_size", "pg_total_relation_size" ->
          new SizeFunctions(arguments).ofTable();
      case "pg_get_viewdef" -> {
        OlderViews.restateAll(binder.context(), binder.tables());
        yield new CatalogFunctions(arguments).bind();
      }
      case "pg_database_size" -> new SizeFunctions(arguments).ofDatabase();
      default -> {
        if (Overloads.exists(name)) {
          yield Overloads.bind(binder, name, call.arguments());
        }
        Expression onTimes = new TimeFunctions(arguments).bind();
        if (onTimes != null) {
          yield onTimes;
        }
        Expression onCatalog = new CatalogFunctions(arguments).bind();
        if (onCatalog != null) {
          yield onCatalog;
        }
        yield new ArrayFunctions(binder).bind(arguments);
      }
    };
  }

  private static String typeOf(Expression value) {
    Label label = Label.ofNames(value);
    return label == null
        ? value.type().sqlName()
        : label.name().toLowerCase(Locale.ROOT) + (value.type().isArray() ? "[]" : "");
  }

  private static Operation operationNamed(String function) {
    return Operation.valueOf(function.toUpperCase(Locale.ROOT));
  }

  private Expression withoutArguments(Expression value) {
    arguments.expect(0, 0);
    return value;
  }

  private Expression setting(String name) {
    return Constant.of(binder.context().session().settings().get(name.toLowerCase(Locale.ROOT)));
  }

  /** With a second argument that is true, an unknown name gives null. */
  private Expression currentSetting() {
    Expression name = arguments.expect(1, 2).get(0, TEXT);
    if (name instanceof Constant
        && (arguments.count() == 1 || arguments.constant(1, Constant.TRUE).asLong() == 0)) {
      return setting(arguments.text(0, "timezone"));
    }
    List<Expression> pairs = new ArrayList<>(List.of(Calls.call(Operation.LOWER, TEXT, name)));
    Settings.names().forEach(each -> Collections.addAll(pairs, Constant.of(each), setting(each)));
    return Calls.call(Operation.LOOKUP, TEXT, pairs);
  }

  private Expression nullIf() {
    Operators operators = new Operators(binder);
    List<Expression> sides = operators.sides(arguments.expect(2, 2).call().arguments());
    Expression equal = operators.compare("=", sides);
    ValueType type = Types.ofOperands(sides.get(0), sides.get(1), "=");
    // Only some pairs of types have no operator of their own, and then the result is converted too.
    boolean converts =
        (sides.get(1).type() == NUMERIC || type == DOUBLE) && sides.get(0).type() != REAL;
    Expression value = converts ? binder.convert(sides.get(0), type) : sides.get(0);
    Expression result = Calls.unless(equal, value);
    return Label.of(value) == Label.JSON ? Label.JSON.on(result) : result;
  }
}
