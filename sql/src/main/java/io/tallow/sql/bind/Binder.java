package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds expressions over one relation, giving untyped literals the type that their place needs. */
final class Binder {
  private final Context context;
  private final Relation relation;
  private final @Nullable Grouping grouping;
  private final String clause;

  /** Binds a clause in which aggregates are not allowed. */
  Binder(Context context, Relation relation, String clause) {
    this(context, relation, null, clause);
  }

  Binder(Context context, Relation relation, @Nullable Grouping grouping, String clause) {
    this.context = context;
    this.relation = relation;
    this.grouping = grouping;
    this.clause = clause;
  }

  Context context() {
    return context;
  }

  Grouping grouping() {
    if (grouping == null) {
      throw new TallowException(
          ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed in " + clause);
    }
    return grouping;
  }

  Binder withoutAggregates(String place) {
    return new Binder(context, relation, place);
  }

  Expression bind(Syntax syntax) {
    Expression bound =
        switch (syntax) {
          case Syntax.ColumnName name -> relation.resolve(name).value();
          case Syntax.Numeral numeral -> number(numeral.digits());
          case Syntax.Untyped _, Syntax.Parameter _ -> literal(syntax, ValueType.TEXT);
          case Syntax.Cast cast -> cast(cast.value(), cast.type());
          case Syntax.Operator operator -> new Operators(this).bind(operator);
          case Syntax.Call call -> new Functions(this, call).bind();
          case Syntax.Star _ -> throw Errors.syntax("* is not allowed inside an expression");
          case Syntax.Quantified(_, _, _, Syntax.Subquery _),
              Syntax.Subquery _,
              Syntax.Exists _,
              Syntax.ArrayOfQuery _ ->
              throw Errors.unsupported("a subquery outside FROM");
          case Syntax.Windowed _ -> throw Errors.unsupported("a window function (OVER)");
          case Syntax.Quantified quantified -> new Operators(this).bind(quantified);
          case Syntax.Collate collate -> collated(collate);
          case Syntax.Array _ -> throw Errors.unsupported("an array outside ANY or ALL");
          case Syntax.Subscript _, Syntax.Slice _ -> throw Errors.unsupported("an array subscript");
          case Syntax.Row _, Syntax.Field _ -> throw Errors.unsupported("a row as a value");
          case Syntax.NamedArgument _ -> throw Errors.unsupported("a named argument");
        };
    context.charge(bound, 0);
    return bound;
  }

  /** Binds a value that may keep its own type, but takes this one if it has none. */
  Expression bindPreferring(Syntax syntax, ValueType type) {
    return isUntyped(syntax) ? literal(syntax, type) : bind(syntax);
  }

  /** Binds a value that must have the type, or be an integer where a double is needed. */
  Expression bind(Syntax syntax, ValueType type, String place) {
    Expression value = bindPreferring(syntax, type);
    boolean widens =
        value.type().isNumber()
            && (type == ValueType.DOUBLE || (type.isNumber() && value.type() != ValueType.DOUBLE));
    if (value.type() != type && !widens) {
      throw Calls.mismatch(
          "argument of %s must be type %s, not type %s"
              .formatted(place, type.sqlName(), value.type().sqlName()));
    }
    return Calls.convert(value, type);
  }

  /**
   * Binds a value that must be known before any row is read.
   *
   * @param standIn used for a parameter while the statement is only being described
   */
  Constant constant(Syntax syntax, Constant standIn, String place) {
    Expression value = bind(syntax, standIn.type(), place);
    if (!value.columnIds().isEmpty()) {
      throw Errors.unsupported("an argument of " + place + " that is not constant");
    }
    Constant constant = Evaluator.fold(value);
    if (!constant.hasValue() && !context.describing()) {
      throw Errors.invalid("argument of " + place + " must not be null");
    }
    return constant.hasValue() ? constant : standIn;
  }

  /** Binds values that must end up with one type. */
  List<Expression> unify(List<Syntax> all, String place) {
    List<@Nullable Expression> typed = new ArrayList<>();
    for (Syntax syntax : all) {
      typed.add(isUntyped(syntax) ? null : bind(syntax));
    }
    ValueType type = commonType(typed.stream().filter(Objects::nonNull).toList(), place);
    List<Expression> unified = new ArrayList<>();
    for (Syntax syntax : all) {
      Expression value = typed.get(unified.size());
      unified.add(Calls.convert(value == null ? literal(syntax, type) : value, type));
    }
    return unified;
  }

  static ValueType commonType(List<Expression> values, String place) {
    ValueType type = values.isEmpty() ? ValueType.TEXT : values.getFirst().type();
    boolean mayBeNegative = false;
    for (Expression value : values) {
      ValueType next = value.type();
      if (next != type && !(next.isNumber() && type.isNumber())) {
        throw Calls.mismatch(
            "%s cannot combine types %s and %s".formatted(place, type.sqlName(), next.sqlName()));
      }
      type = type == ValueType.DOUBLE || next == ValueType.BIGINT ? type : next;
      mayBeNegative |=
          next == ValueType.BIGINT
              && !(value instanceof Constant constant
                  && (!constant.hasValue() || constant.asLong() >= 0));
    }
    // No integer type holds both, and a double at least keeps the sign and the size.
    return type == ValueType.UNSIGNED && mayBeNegative ? ValueType.DOUBLE : type;
  }

  boolean isUntyped(Syntax syntax) {
    return syntax instanceof Syntax.Untyped
        || (syntax instanceof Syntax.Parameter parameter
            && context.argument(parameter.index()).type() == null);
  }

  /** The text of a string or a parameter; null for NULL and for anything else. */
  @Nullable String textOf(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Untyped untyped -> untyped.text();
      case Syntax.Parameter parameter -> context.argument(parameter.index()).text();
      default -> null;
    };
  }

  /** Whether PostgreSQL would hold this as an exact decimal, which rounds half away from zero. */
  static boolean isDecimal(Syntax syntax) {
    return syntax instanceof Syntax.Numeral
        || (syntax instanceof Syntax.Call call && call.name().equals("extract"))
        || (syntax instanceof Syntax.Cast cast && cast.type().name().equals("numeric"));
  }

  /** Converts a bound value as CAST and INSERT do. */
  Expression convert(Syntax syntax, Expression value, ValueType type) {
    boolean roundsDecimal =
        value.type() == ValueType.DOUBLE
            && type != ValueType.DOUBLE
            && type.isNumber()
            && isDecimal(syntax);
    // From the digits, since a double holds only some 16 of them.
    if (roundsDecimal
        && syntax instanceof Syntax.Numeral(String digits)
        && Math.abs(Double.parseDouble(digits)) >= 1) {
      String whole = new BigDecimal(digits).setScale(0, RoundingMode.HALF_UP).toPlainString();
      return Calls.cast(number(whole), type, context.zone());
    }
    return Calls.cast(roundsDecimal ? roundDecimal(value, 0) : value, type, context.zone());
  }

  static Expression roundDecimal(Expression value, int places) {
    return Calls.call(Operation.ROUND_DECIMAL, ValueType.DOUBLE, value, Calls.integer(places));
  }

  private Expression literal(Syntax syntax, ValueType preferred) {
    ValueType type = preferred;
    if (syntax instanceof Syntax.Parameter(int index)) {
      type = Objects.requireNonNullElse(context.argument(index).type(), preferred);
      context.noteParameter(index, type, false);
    }
    String text = textOf(syntax);
    return text == null ? Constant.nullOf(type) : ValueText.parse(type, text, context.zone());
  }

  private Expression cast(Syntax syntax, TypeName target) {
    if (target.array()) {
      throw Errors.unsupported("an array outside ANY or ALL");
    }
    if (target.fields() != null) {
      return cast(
          new Syntax.Untyped(Intervals.inUnit(textOf(syntax), target)), TypeName.of("interval"));
    }
    Expression value = convert(syntax, bindPreferring(syntax, target.type()), target.type());
    List<Integer> modifiers = target.modifiers();
    if (!modifiers.isEmpty()) {
      return switch (target.name()) {
        case "numeric" -> roundDecimal(value, modifiers.size() > 1 ? modifiers.getLast() : 0);
        case "varchar" ->
            Calls.call(Operation.LEFT, value.type(), value, Calls.integer(modifiers.getFirst()));
        default -> throw Errors.unsupported("a precision for type " + target.name());
      };
    }
    return target.name().equals("date") ? Calendar.truncate("day", value, context.zone()) : value;
  }

  /** Text is ordered by code point, which these collations ask for. */
  private Expression collated(Syntax.Collate collate) {
    if (!List.of("default", "C", "POSIX", "ucs_basic").contains(collate.collation().text())) {
      throw Errors.unsupported("the collation " + collate.collation());
    }
    return bind(collate.value(), ValueType.TEXT, "COLLATE");
  }

  private static Expression number(String digits) {
    if (digits.indexOf('.') < 0 && digits.indexOf('e') < 0 && digits.indexOf('E') < 0) {
      BigInteger whole = new BigInteger(digits);
      if (whole.bitLength() < Long.SIZE) {
        return Calls.integer(whole.longValue());
      }
      if (whole.bitLength() == Long.SIZE && whole.signum() > 0) {
        return Constant.of(ValueType.UNSIGNED, whole.longValue());
      }
    }
    return ValueText.parse(ValueType.DOUBLE, digits, ZoneOffset.UTC);
  }
}
