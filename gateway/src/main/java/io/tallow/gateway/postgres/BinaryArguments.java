package io.tallow.gateway.postgres;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ArrayText;
import io.tallow.model.expression.Dates;
import io.tallow.model.expression.NanText;
import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.syntax.Errors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spells binary parameters as text, without loss, so that one parser reads every value. */
final class BinaryArguments {
  /** Each is a group of four decimal digits. */
  private static final int MOST_NUMERIC_DIGITS = Numerics.MOST_DIGITS / 2;

  private static final long MICROS_IN_DAY = Timestamps.DAY / Timestamps.MICROSECOND;

  private BinaryArguments() {}

  static String toText(int oid, byte[] value) {
    PgType type = PgType.withOid(oid);
    if (type == null) {
      throw Errors.unsupported("a binary parameter of the type with id " + oid);
    }
    return oid == type.arrayOid ? array(type, new Message('B', value)) : scalar(type, value);
  }

  private static String scalar(PgType type, byte[] value) {
    if (type.length >= 0 && type != PgType.NAME && value.length != type.length) {
      throw Message.violation("incorrect binary data format in a parameter");
    }
    Message fields = new Message('B', value);
    return switch (type) {
      case INT2VECTOR, OIDVECTOR ->
          throw new TallowException(
              ErrorCode.NOT_SUPPORTED,
              "a vector of the catalog as a binary parameter is not supported");
      case UUID ->
          ValueText.parse(ValueType.UUID, HexFormat.of().formatHex(value), ZoneOffset.UTC).asText();
      case BOOL -> Boolean.toString(value[0] != 0);
      case INT2, INT4, INT8 -> new BigInteger(value).toString();
      case FLOAT4 -> Float.toString(Float.intBitsToFloat(fields.integer()));
      case FLOAT8 -> NanText.exactly(Double.longBitsToDouble(fields.longInteger()));
      case NUMERIC -> numeric(fields);
      case OID -> Integer.toUnsignedString(fields.integer());
      case TEXT, VARCHAR, BPCHAR, NAME -> Message.decodeText(value);
      case DATE -> date(fields.integer());
      case TIME -> clock(fields.longInteger());
      case TIMESTAMP -> time(fields.longInteger(), "");
      case TIMESTAMPTZ -> time(fields.longInteger(), "Z");
      case INTERVAL ->
          fields.longInteger()
              + " us "
              + fields.integer()
              + " days "
              + fields.integer()
              + " months";
    };
  }

  private static String date(int days) {
    long day =
        days == Integer.MAX_VALUE
            ? Dates.INFINITY
            : days == Integer.MIN_VALUE ? Dates.MINUS_INFINITY : days + BinaryFormat.EPOCH_DAY;
    return ValueText.format(ValueType.DATE, day, ZoneOffset.UTC);
  }

  private static String clock(long micros) {
    if (micros < 0 || micros > MICROS_IN_DAY) {
      throw new TallowException(ErrorCode.TIME_OUT_OF_RANGE, "a time parameter is out of range");
    }
    return ValueText.format(ValueType.TIME, micros * Timestamps.MICROSECOND, ZoneOffset.UTC);
  }

  private static String time(long micros, String zone) {
    if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
      return micros > 0 ? "infinity" : "-infinity";
    }
    String date = date((int) Math.floorDiv(micros, MICROS_IN_DAY));
    String clock = " " + clock(Math.floorMod(micros, MICROS_IN_DAY)) + zone;
    return date.endsWith(" BC") ? date.replace(" BC", clock + " BC") : date + clock;
  }

  private static String numeric(Message fields) {
    int count = fields.unsignedShort();
    int weight = (short) fields.unsignedShort();
    int sign = fields.unsignedShort();
    int scale = fields.unsignedShort();
    if (sign == BinaryFormat.NAN
        || sign == BinaryFormat.INFINITY
        || sign == BinaryFormat.MINUS_INFINITY) {
      return sign == BinaryFormat.NAN
          ? "NaN"
          : sign == BinaryFormat.INFINITY ? "Infinity" : "-Infinity";
    }
    if (count > MOST_NUMERIC_DIGITS
        || Math.abs(weight) > MOST_NUMERIC_DIGITS
        || scale > Numerics.MOST_DIGITS
        || (sign & ~BinaryFormat.NEGATIVE) != 0) {
      throw new TallowException(ErrorCode.OUT_OF_RANGE, "a numeric parameter is out of range");
    }
    BigDecimal number = BigDecimal.ZERO;
    for (int i = 0; i < count; i++) {
      number = number.add(BigDecimal.valueOf(fields.unsignedShort(), 4 * (i - weight)));
    }
    number = number.setScale(scale, RoundingMode.DOWN);
    return (sign == BinaryFormat.NEGATIVE ? number.negate() : number).toPlainString();
  }

  private static String array(PgType elements, Message fields) {
    int dimensions = fields.integer();
    if (dimensions < 0 || dimensions > 1) {
      throw Errors.unsupported("an array of several dimensions");
    }
    // Whether it has nulls and its elements' type, then its length and its first index.
    fields.longInteger();
    int length = dimensions == 0 ? 0 : (int) (fields.longInteger() >> Integer.SIZE);
    List<@Nullable String> texts = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      byte[] element = fields.value();
      texts.add(element == null ? null : scalar(elements, element));
    }
    return ArrayText.format(texts, Object::toString);
  }
}
