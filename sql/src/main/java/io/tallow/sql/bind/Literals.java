package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Dates;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeText;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Syntax;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads numbers, quoted strings and parameters. */
final class Literals {
  private static final int DIGITS_OF_ANY_LONG = 18;
  private static final Map<String, Integer> DAYS_FROM_TODAY =
      Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

  private Literals() {}

  /** An integer, else a bigint, else a numeric. */
  static Expression number(String digits) {
    if (digits.indexOf('.') < 0 && digits.indexOf('e') < 0 && digits.indexOf('E') < 0) {
      boolean fits =
          digits.length() <= DIGITS_OF_ANY_LONG
              || (digits.length() < 2 * DIGITS_OF_ANY_LONG
                  && new BigInteger(digits).bitLength() < Long.SIZE);
      if (fits) {
        long value = Long.parseLong(digits);
        return Constant.of((int) value == value ? INTEGER : BIGINT, value);
      }
    }
    return ValueText.parse(NUMERIC, digits, ZoneOffset.UTC);
  }

  /** Binds a string, NULL or a parameter. Only a parameter can have a type of its own. */
  static Expression bind(Binder binder, Syntax syntax, @Nullable ValueType preferred) {
    Context context = binder.context();
    ValueType type =
        syntax instanceof Syntax.Parameter(int index)
            ? context.useParameter(index, preferred)
            : Objects.requireNonNullElse(preferred, TEXT);
    String text = binder.textOf(syntax);
    if (text == null) {
      return Constant.nullOf(type);
    }
    try {
      return ValueText.parse(type, text, context.literalZone());
    } catch (TallowException failure) {
      Expression time =
          type.isTimestamp() || type == DATE || type == TIME ? time(binder, text, type) : null;
      if (time == null) {
        throw failure;
      }
      return time;
    }
  }

  static boolean isReadable(Binder binder, String text, ValueType type) {
    try {
      var _ = bind(binder, new Syntax.Untyped(text), type);
      return true;
    } catch (TallowException unreadable) {
      return false;
    }
  }

  /** A time that is named from now, or is too far away to hold but can still be a bound. */
  private static @Nullable Expression time(Binder binder, String text, ValueType type) {
    Expression now = Constant.of(TIMESTAMP, binder.context().now());
    String word = text.strip().toLowerCase(Locale.ROOT);
    if (word.equals("now")) {
      binder.context().session().noteClockRead();
      return binder.convert(now, type);
    }
    Integer days = DAYS_FROM_TODAY.get(word);
    if (days != null && type != TIME) {
      binder.context().session().noteClockRead();
      Expression today = binder.convert(now, DATE);
      return binder.convert(Calls.call(Operation.ADD_DAYS, DATE, today, Calls.integer(days)), type);
    }
    return type.isTimestamp() && farSide(text, type, binder.context().zone()) != 0
        ? Expression.Call.of(
            Operation.CAST, type, Constant.of(text), Constant.of(binder.context().zone().getId()))
        : null;
  }

  /**
   * Returns 1 for a constant that is later than any time can be, like 'infinity' or '9999-12-31',
   * -1 for one that is earlier, and 0 for any other expression.
   */
  static int farSide(Expression value) {
    if (!(value instanceof Expression.Call call)
        || !call.type().isTimestamp()
        || !List.of(Operation.CAST, Operation.TO_LOCAL, Operation.FROM_LOCAL)
            .contains(call.operation())) {
      return 0;
    }
    // A conversion of a constant is left as a call only if it fails.
    if (!(call.argument(0) instanceof Constant constant)) {
      return farSide(call.argument(0));
    }
    if (constant.type() == TEXT) {
      return farSide(constant.asText(), call.type(), zoneOf(call));
    }
    return Long.signum(constant.asLong());
  }

  /**
   * What a clock shows at a constant that has a {@link #farSide}, in UTC if it is an instant. The
   * infinities give the first and the last reading.
   */
  static LocalDateTime farReading(Expression value) {
    if (value instanceof Constant constant) {
      long count = constant.asLong();
      if (constant.type() != DATE) {
        return Timestamps.inUtc(count);
      }
      return count == Dates.INFINITY || count == Dates.MINUS_INFINITY
          ? infinity(count)
          : LocalDate.ofEpochDay(count).atStartOfDay();
    }
    var call = (Expression.Call) value;
    if (call.argument(0) instanceof Constant text && text.type() == TEXT) {
      if (Timestamps.infinity(text.asText()) != 0) {
        return infinity(Timestamps.infinity(text.asText()));
      }
      TimeText parts = TimeText.read(call.type(), text.asText());
      ZoneId zone = call.type() == TIMESTAMP ? parts.zone(zoneOf(call)) : ZoneOffset.UTC;
      return moved(parts.local(), zone, ZoneOffset.UTC);
    }
    LocalDateTime inner = farReading(call.argument(0));
    return switch (call.operation()) {
      case TO_LOCAL -> moved(inner, ZoneOffset.UTC, zoneOf(call));
      case FROM_LOCAL -> moved(inner, zoneOf(call), ZoneOffset.UTC);
      default -> inner;
    };
  }

  private static LocalDateTime infinity(long side) {
    return side > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
  }

  private static ZoneId zoneOf(Expression.Call conversion) {
    return Timestamps.zone(((Constant) conversion.argument(1)).asText());
  }

  private static LocalDateTime moved(LocalDateTime reading, ZoneId from, ZoneId to) {
    return reading.equals(infinity(reading.getYear()))
        ? reading
        : reading.atZone(from).withZoneSameInstant(to).toLocalDateTime();
  }

  private static int farSide(String text, ValueType type, ZoneId zone) {
    if (Timestamps.infinity(text) != 0) {
      return Timestamps.infinity(text);
    }
    LocalDate date = TimeText.read(type, text).date();
    try {
      var _ = ValueText.parse(type, text, zone);
      return 0;
    } catch (TallowException failure) {
      return failure.code() == ErrorCode.TIME_OUT_OF_RANGE ? Long.signum(date.toEpochDay()) : 0;
    }
  }
}
