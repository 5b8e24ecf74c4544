package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.REAL;
import static io.tallow.model.expression.ValueType.SMALLINT;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.UNSIGNED;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.Locale;

/** The functions on numbers. */
final class NumberSignatures {
  private NumberSignatures() {}

  static void define(Overloads all) {
    for (ValueType type : List.of(DOUBLE, NUMERIC)) {
      for (Operation operation :
          List.of(
              Operation.FLOOR,
              Operation.ROUND,
              Operation.TRUNC,
              Operation.SIGN,
              Operation.EXP,
              Operation.LN)) {
        all.define(operation, type, type);
      }
      all.define("ceil ceiling", Operation.CEIL, type, type);
      all.define("log log10", Operation.LOG10, type, type);
      all.define("power pow ^", Operation.POWER, type, type, type);
      all.define(Operation.SQRT, type, type);
      all.define(Operation.WIDTH_BUCKET, INTEGER, type, type, type, INTEGER);
    }
    for (Operation operation :
        List.of(
            Operation.SIN,
            Operation.COS,
            Operation.TAN,
            Operation.ASIN,
            Operation.ACOS,
            Operation.ATAN,
            Operation.SINH,
            Operation.COSH,
            Operation.TANH,
            Operation.DEGREES,
            Operation.RADIANS)) {
      all.define(operation, DOUBLE, DOUBLE);
    }
    all.define("|/", Operation.SQRT, DOUBLE, DOUBLE);
    all.define("cbrt ||/", Operation.CBRT, DOUBLE, DOUBLE);
    all.define(Operation.ATAN2, DOUBLE, DOUBLE, DOUBLE);
    all.define("pi", (_, _) -> Constant.of(Math.PI));
    for (ValueType type : List.of(DOUBLE, REAL, NUMERIC, BIGINT, UNSIGNED, INTEGER, SMALLINT)) {
      all.define("abs @", Operation.ABS, type, type);
    }
    defineInDegrees(all);
    defineExact(all);
  }

  private static void defineInDegrees(Overloads all) {
    for (Operation operation :
        List.of(
            Operation.SIND,
            Operation.COSD,
            Operation.TAND,
            Operation.COTD,
            Operation.ASIND,
            Operation.ACOSD)) {
      String name = operation.name().toLowerCase(Locale.ROOT);
      all.define(name, (values, _) -> Calls.call(operation, DOUBLE, values), DOUBLE);
    }
    all.define("atand", inDegrees(Operation.ATAN), DOUBLE);
    all.define("atan2d", inDegrees(Operation.ATAN2), DOUBLE, DOUBLE);
  }

  private static Overloads.Builder inDegrees(Operation inRadians) {
    return (values, _) ->
        Calls.call(Operation.DEGREES, DOUBLE, Calls.call(inRadians, DOUBLE, values));
  }

  private static void defineExact(Overloads all) {
    for (ValueType type : List.of(NUMERIC, BIGINT, UNSIGNED)) {
      all.define("round", asNumeric(Operation.ROUND_DECIMAL, NUMERIC), type, BIGINT);
    }
    // PostgreSQL wants a cast to numeric first, which is all that most people use that type for.
    all.define("round", Operation.ROUND_DECIMAL, DOUBLE, DOUBLE, BIGINT);
    all.define(Operation.TRUNC, NUMERIC, NUMERIC, BIGINT);
    all.define(
        "to_hex",
        (values, _) ->
            Calls.call(Operation.TO_HEX, TEXT, ArithmeticOperators.asBits(values.getFirst())),
        NUMERIC);
    all.define(Operation.LOG, NUMERIC, NUMERIC, NUMERIC);
    all.define(Operation.DIV, NUMERIC, NUMERIC, NUMERIC);
    all.define(Operation.FACTORIAL, NUMERIC, BIGINT);
    all.define(Operation.SCALE, INTEGER, NUMERIC);
    all.define(Operation.TRIM_SCALE, NUMERIC, NUMERIC);
    for (ValueType type : List.of(INTEGER, BIGINT, NUMERIC)) {
      all.define("gcd", onNumerics(Operation.GCD, type), type, type);
      all.define("lcm", onNumerics(Operation.LCM, type), type, type);
    }
    for (ValueType type : List.of(NUMERIC, BIGINT, UNSIGNED)) {
      all.define("to_char", asNumeric(Operation.FORMAT_NUMBER, TEXT), type, TEXT);
    }
    all.define("to_char", Operation.FORMAT_NUMBER, TEXT, DOUBLE, TEXT);
    all.define("to_char", Operation.FORMAT_NUMBER, TEXT, REAL, TEXT);
  }

  private static Overloads.Builder asNumeric(Operation operation, ValueType result) {
    return (values, _) ->
        Calls.call(operation, result, Calls.convert(values.get(0), NUMERIC), values.get(1));
  }

  private static Overloads.Builder onNumerics(Operation operation, ValueType result) {
    return (values, _) -> {
      List<Expression> numerics =
          values.stream().map(each -> Calls.convert(each, NUMERIC)).toList();
      return Calls.convert(Calls.call(operation, NUMERIC, numerics), result);
    };
  }
}
