package io.tallow.model.expression;

import io.tallow.model.expression.Expression.Constant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values as objects: a Long, a Double, a String, an {@link Interval}, a Number for a {@linkplain
 * Numerics numeric}, or a List for an array. In vectors the last three are packed into text, so
 * that what moves, sorts and sends rows needs only three kinds of column.
 */
public final class Values {
  private static final char NULL_ELEMENT = '-';

  private static final long WORK_PER_PACKED_CHARACTER = 4;

  private Values() {}

  public static @Nullable Object at(ValueType type, Vector vector, int row) {
    if (vector.isNull(row)) {
      return null;
    }
    return switch (vector) {
      case Vector.Longs longs -> Long.valueOf(longs.values()[row]);
      case Vector.Doubles doubles -> Double.valueOf(doubles.values()[row]);
      case Vector.Texts texts -> unpack(type, texts.get(row));
    };
  }

  public static @Nullable Object of(Constant constant) {
    return at(constant.type(), constant.repeat(1), 0);
  }

  public static Constant constant(ValueType type, @Nullable Object value) {
    if (value == null) {
      return Constant.nullOf(type);
    }
    return switch (type.storage()) {
      case LONGS -> Constant.of(type, (Long) value);
      case DOUBLES -> Constant.of(type, Double.doubleToRawLongBits((Double) value));
      case TEXTS -> new Constant(type, null, pack(type, value));
    };
  }

  @SuppressWarnings("unchecked") // An array is always such a list.
  public static List<@Nullable Object> elements(Object array) {
    return (List<@Nullable Object>) array;
  }

  public static String pack(ValueType type, Object value) {
    return switch (value) {
      case Number number when type == ValueType.NUMERIC -> Numerics.format(number);
      case Interval(long months, long days, Duration time) ->
          months + " " + days + " " + time.getSeconds() + " " + time.getNano();
      case List<?> elements -> packArray(type.element(), elements);
      default -> value.toString();
    };
  }

  public static Object unpack(ValueType type, String packed) {
    TextLimits.read(type == ValueType.TEXT ? 0 : WORK_PER_PACKED_CHARACTER * packed.length());
    return switch (type) {
      case TEXT, UUID -> packed;
      case NUMERIC -> Numerics.ofPlainText(packed);
      case INTERVAL -> unpackInterval(packed);
      case DOUBLE, REAL -> Double.valueOf(packed);
      default -> type.isArray() ? unpackArray(type.element(), packed) : Long.valueOf(packed);
    };
  }

  private static Interval unpackInterval(String packed) {
    long[] parts = new long[4];
    for (int i = 0, start = 0; i < parts.length; i++) {
      int end = i == parts.length - 1 ? packed.length() : packed.indexOf(' ', start);
      parts[i] = Long.parseLong(packed, start, end, 10);
      start = end + 1;
    }
    return new Interval(parts[0], parts[1], Duration.ofSeconds(parts[2], parts[3]));
  }

  /** Each element is its length, a colon and its own packed text. */
  private static String packArray(ValueType type, List<?> elements) {
    StringBuilder packed = new StringBuilder();
    for (Object element : elements) {
      if (element == null) {
        packed.append(NULL_ELEMENT);
      } else {
        String text = pack(type, element);
        packed.append(text.length()).append(':').append(text);
      }
      TextLimits.checkValue(packed.length());
    }
    return packed.toString();
  }

  private static List<@Nullable Object> unpackArray(ValueType type, String packed) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int at = 0; at < packed.length(); ) {
      if (packed.charAt(at) == NULL_ELEMENT) {
        elements.add(null);
        at++;
      } else {
        int start = packed.indexOf(':', at) + 1;
        at = start + Integer.parseInt(packed, at, start - 1, 10);
        elements.add(unpack(type, packed.substring(start, at)));
      }
    }
    return elements;
  }
}
