package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.LOCAL_TIMESTAMP;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.IntervalText;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds CAST, {@code ::} and typed literals, with the modifiers of their types. */
final class Casts {
  private static final int MOST_PRECISION = 1000;
  private static final int DIGITS_OF_NANOS = 9;

  private Casts() {}

  static Expression bind(Binder binder, Syntax.Cast cast) {
    TypeName target = cast.type();
    if (target.name().startsWith("reg") && !target.array()) {
      return new CatalogValues(binder).cast(cast.value(), target);
    }
    ValueType type = target.type();

    Syntax syntax = cast.value();
    if (type.isArray() && (target.fields() != null || !target.modifiers().isEmpty())) {
      throw Errors.unsupported("a modifier in the type of an array");
    }
    String text = binder.isUntyped(syntax) ? binder.textOf(syntax) : null;
    Expression value;
    if (syntax instanceof Syntax.Array array && type.isArray()) {
      value = new ArrayFunctions(binder).listed(array, type.element());
    } else if (type == LOCAL_TIMESTAMP && text != null && statesZone(text)) {
      // PostgreSQL drops the offset. Here columns declared TIMESTAMP hold instants, so it counts.
      value = Literals.bind(binder, syntax, TIMESTAMP);
      value = syntax instanceof Syntax.Parameter ? binder.convert(value, type) : value;
    } else if (target.fields() != null && text != null && syntax instanceof Syntax.Untyped) {
      value = Values.constant(type, IntervalText.parse(text, target.fields()));
    } else {
      value = binder.bindPreferring(syntax, type);
      boolean toNumbers =
          type.isNumber()
              || (type.isArray() && type.element().isNumber() && Label.ofNames(value) != null);
      boolean losesLabel =
          toNumbers || Label.of(value) == Label.IDENTIFIERS || Label.of(value) == Label.JSON;
      value = binder.convert(losesLabel ? Label.strip(value) : value, type);
    }
    return withModifiers(withFields(value, target.fields()), target);
  }

  /** Keeps so many decimals of the seconds. */
  static Expression withPrecision(Expression time, long decimals) {
    if (decimals < 0) {
      throw Errors.invalid("the precision of type " + time.type().sqlName() + " is negative");
    }
    return decimals >= DIGITS_OF_NANOS || Literals.farSide(time) != 0
        ? time
        : Calls.call(Operation.ROUND_SECONDS, time.type(), time, Calls.integer(decimals));
  }

  private static boolean statesZone(String text) {
    return text.chars().anyMatch(Character::isDigit)
        && TimeText.read(LOCAL_TIMESTAMP, text).statesZone();
  }

  private static Expression withFields(Expression interval, @Nullable String fields) {
    if (fields == null || fields.endsWith("second")) {
      return interval;
    }
    Constant last = Constant.of(fields.substring(fields.lastIndexOf(' ') + 1));
    return Calls.call(Operation.TRUNCATE_INTERVAL, INTERVAL, interval, last);
  }

  private static Expression withModifiers(Expression value, TypeName target) {
    List<Integer> modifiers = target.modifiers();
    if (modifiers.isEmpty()) {
      return value;
    }
    int first = modifiers.getFirst();
    if (value.type() == NUMERIC) {
      int scale = modifiers.size() > 1 ? modifiers.getLast() : 0;
      if (first < 1 || first > MOST_PRECISION || Math.abs(scale) > MOST_PRECISION) {
        throw Errors.invalid("a numeric has a precision from 1 to 1000, and a scale within 1000");
      }
      return Calls.call(
          Operation.FIT_NUMERIC, NUMERIC, value, Calls.integer(first), Calls.integer(scale));
    }
    if (value.type() != TEXT) {
      return withPrecision(value, first);
    }
    if (target.name().equals("bpchar") && first > 1) {
      throw Errors.unsupported("type CHAR with a length, whose values are padded,");
    }
    if (first < 1) {
      throw Errors.invalid("length for type varchar must be at least 1");
    }
    return Calls.call(Operation.LEFT, TEXT, value, Calls.integer(first));
  }
}
