package io.tallow.model.expression;

import static io.tallow.model.expression.Arithmetic.mapDoubles;

import io.tallow.model.memory.Scratch;
import java.util.List;

/** Evaluates expressions a column at a time, with PostgreSQL's results and errors. */
public final class Evaluator {
  private static final Rows ONE_ROW = Rows.of(1, List.of());

  private Evaluator() {}

  /** The value at every row. A bare column is returned as it is, without a copy. */
  public static Vector evaluate(Expression expression, Rows rows) {
    return switch (expression) {
      case Expression.Column column -> rows.column(column.id());
      case Expression.Constant constant -> constant.repeat(rows.size());
      case Expression.Bucket bucket -> TimeFunctions.bucket(bucket, rows);
      case Expression.Lookup lookup -> Lookups.evaluate(lookup, rows);
      case Expression.Call call -> {
        Scratch.work(rows.size());
        if (PlainArithmetic.isOfDoubles(call)) {
          yield PlainArithmetic.ofDoubles(call, rows);
        }
        RowFunction function = RowFunction.of(call);
        yield function == null
            ? call(call, rows)
            : RepeatedArguments.evaluate(call, function, rows);
      }
    };
  }

  /**
   * The value of an expression that reads no column, if it can be had {@linkplain Scratch#briefly
   * briefly}.
   */
  public static Expression.Constant fold(Expression expression) {
    return expression instanceof Expression.Constant constant
        ? constant
        : Expression.Constant.at(
            expression.type(), Scratch.briefly(() -> evaluate(expression, ONE_ROW)), 0);
  }

  /** The rows, ascending, at which a condition is true. */
  public static int[] select(Expression condition, Rows rows) {
    return Selections.of(condition, rows);
  }

  /** The rows at which a condition is true. Lookups over them reuse the condition's search. */
  public static Rows filter(Expression condition, Rows rows) {
    SearchedRows searched = new SearchedRows(rows, rows.partnerMemos());
    return searched.subset(select(condition, searched));
  }

  private static Vector call(Expression.Call call, Rows rows) {
    Operation operation = call.operation();
    return switch (operation) {
      case AND -> Conditionals.combine(call, rows, 0);
      case OR -> Conditionals.combine(call, rows, 1);
      case NOT -> Conditionals.not(new Operands(call, rows));
      case IS_NULL -> Conditionals.isNull(evaluate(call.argument(0), rows));
      case CASE -> Conditionals.choose(call, rows);
      case LABEL -> evaluate(call.argument(0), rows);
      case LOOKUP -> Conditionals.lookUp(call, rows);
      case UNMARK -> NullMark.remove(evaluate(call.argument(0), rows));
      case COALESCE -> Conditionals.coalesce(call, rows);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          Comparisons.compare(call, rows);
      case IN -> Comparisons.in(call, rows);
      case GREATEST -> Comparisons.extreme(call, rows, 1);
      case LEAST -> Comparisons.extreme(call, rows, -1);
      case ADD -> Arithmetic.add(new Operands(call, rows));
      case SUBTRACT -> Arithmetic.subtract(new Operands(call, rows));
      case MULTIPLY -> Arithmetic.multiply(new Operands(call, rows));
      case DIVIDE -> Arithmetic.divide(new Operands(call, rows));
      case MODULO -> Arithmetic.modulo(new Operands(call, rows));
      case NEGATE -> Arithmetic.negate(new Operands(call, rows));
      case ABS -> Arithmetic.abs(new Operands(call, rows));
      case FLOOR -> mapDoubles(call, rows, Math::floor);
      case CEIL -> mapDoubles(call, rows, Math::ceil);
      case ROUND -> mapDoubles(call, rows, Math::rint);
      case ROUND_DECIMAL -> Arithmetic.roundDecimal(new Operands(call, rows));
      case TRUNC -> mapDoubles(call, rows, x -> x < 0 ? Math.ceil(x) : Math.floor(x));
      case SIGN -> mapDoubles(call, rows, x -> x > 0 ? 1 : x < 0 ? -1 : 0);
      case SQRT -> mapDoubles(call, rows, Math::sqrt);
      case CBRT -> mapDoubles(call, rows, Math::cbrt);
      case EXP -> mapDoubles(call, rows, Arithmetic::exp);
      case LN -> mapDoubles(call, rows, Math::log);
      case LOG10 -> mapDoubles(call, rows, Math::log10);
      case POWER -> Arithmetic.combineDoubles(new Operands(call, rows), Arithmetic::power);
      case SIN -> mapDoubles(call, rows, Math::sin);
      case COS -> mapDoubles(call, rows, Math::cos);
      case TAN -> mapDoubles(call, rows, Math::tan);
      case ASIN -> mapDoubles(call, rows, Math::asin);
      case ACOS -> mapDoubles(call, rows, Math::acos);
      case ATAN -> mapDoubles(call, rows, Math::atan);
      case ATAN2 -> Arithmetic.combineDoubles(new Operands(call, rows), Math::atan2);
      case SIND -> mapDoubles(call, rows, Degrees::sin);
      case COSD -> mapDoubles(call, rows, Degrees::cos);
      case TAND -> Degrees.withPoles(call, rows, Degrees::tan);
      case COTD -> Degrees.withPoles(call, rows, Degrees::cot);
      case ASIND -> mapDoubles(call, rows, Degrees::asin);
      case ACOSD -> mapDoubles(call, rows, Degrees::acos);
      case RANDOM -> RandomNumbers.seededBy(new Operands(call, rows));
      case SINH -> mapDoubles(call, rows, Math::sinh);
      case COSH -> mapDoubles(call, rows, Math::cosh);
      case TANH -> mapDoubles(call, rows, Math::tanh);
      case DEGREES -> mapDoubles(call, rows, x -> x / (Math.PI / 180));
      case RADIANS -> mapDoubles(call, rows, Math::toRadians);
      case BIT_AND, BIT_OR, BIT_XOR, SHIFT_LEFT, SHIFT_RIGHT -> Arithmetic.bits(call, rows);
      case WIDTH_BUCKET -> Arithmetic.widthBucket(new Operands(call, rows));
      case CONCATENATE -> TextFunctions.concatenate(new Operands(call, rows));
      case LOWER -> TextFunctions.map(call, rows, Character::toLowerCase);
      case UPPER -> TextFunctions.map(call, rows, Character::toUpperCase);
      case LENGTH -> TextFunctions.length(new Operands(call, rows));
      case SUBSTRING -> TextFunctions.substring(new Operands(call, rows));
      case LEFT -> TextFunctions.left(new Operands(call, rows));
      case RIGHT -> TextFunctions.right(new Operands(call, rows));
      case REPLACE -> TextFunctions.replace(new Operands(call, rows));
      case SPLIT_PART -> TextFunctions.splitPart(new Operands(call, rows));
      case STRPOS -> TextFunctions.position(new Operands(call, rows));
      case LTRIM -> TextFunctions.trimStart(new Operands(call, rows));
      case RTRIM -> TextFunctions.trimEnd(new Operands(call, rows));
      case LIKE -> Patterns.like(new Operands(call, rows));
      case MATCHES -> Patterns.matches(new Operands(call, rows));
      case TO_LOCAL -> TimeFunctions.toLocal(new Operands(call, rows));
      case FROM_LOCAL -> TimeFunctions.fromLocal(new Operands(call, rows), Casts.saturates(call));
      case FIRST_AT_LOCAL -> TimeFunctions.firstAtLocal(new Operands(call, rows));
      case MONTH_BUCKET -> TimeFunctions.monthBucket(new Operands(call, rows));
      case EXTRACT -> TimeFunctions.extract(new Operands(call, rows));
      case FROM_NANOS -> Casts.fromNanos(call, rows);
      case CAST -> Casts.cast(new Operands(call, rows), Casts.saturates(call));
      default -> throw new IllegalArgumentException(operation + " is a row function");
    };
  }
}
