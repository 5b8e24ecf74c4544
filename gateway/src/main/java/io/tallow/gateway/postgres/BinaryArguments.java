package io.tallow.gateway.postgres;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Errors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.StringJoiner;

/** Spells binary parameters as text, without loss, so that one parser reads every value. */
final class BinaryArguments {
  private static final int NEGATIVE = 0x4000;
  private static final int MOST_NUMERIC_DIGITS = 200;

  private BinaryArguments() {}

  static String toText(int oid, byte[] value) {
    WireType type = WireType.withOid(oid);
    if (type == null) {
      throw Errors.unsupported("a binary parameter of the type with id " + oid);
    }
    return oid == type.arrayOid ? array(type, new Message('B', value)) : scalar(type, value);
  }

  private static String scalar(WireType type, byte[] value) {
    if (type.length >= 0 && value.length != type.length) {
      throw Message.violation("incorrect binary data format in a parameter");
    }
    Message fields = new Message('B', value);
    return switch (type) {
      case BOOL -> Boolean.toString(value[0] != 0);
      case INT2, INT4, INT8 -> new BigInteger(value).toString();
      case FLOAT4 -> Double.toString(Float.intBitsToFloat(fields.integer()));
      case FLOAT8 -> Double.toString(Double.longBitsToDouble(fields.longInteger()));
      case NUMERIC -> numeric(fields);
      case TEXT, VARCHAR -> Message.decodeText(value);
      case DATE ->
          LocalDate.ofInstant(WireType.EPOCH, ZoneOffset.UTC).plusDays(fields.integer()).toString();
      case TIMESTAMP -> LocalDateTime.ofInstant(time(fields), ZoneOffset.UTC).toString();
      case TIMESTAMPTZ -> time(fields).toString();
      case INTERVAL ->
          fields.longInteger()
              + " us "
              + fields.integer()
              + " days "
              + fields.integer()
              + " months";
    };
  }

  private static Instant time(Message fields) {
    return WireType.EPOCH.plus(fields.longInteger(), ChronoUnit.MICROS);
  }

  private static String numeric(Message fields) {
    int count = fields.unsignedShort();
    int weight = (short) fields.unsignedShort();
    int sign = fields.unsignedShort();
    fields.unsignedShort();
    if (count > MOST_NUMERIC_DIGITS
        || Math.abs(weight) > MOST_NUMERIC_DIGITS
        || (sign & ~NEGATIVE) != 0) {
      throw new TallowException(ErrorCode.OUT_OF_RANGE, "a numeric parameter is out of range");
    }
    BigDecimal number = BigDecimal.ZERO;
    for (int i = 0; i < count; i++) {
      number = number.add(BigDecimal.valueOf(fields.unsignedShort(), 4 * (i - weight)));
    }
    return (sign == NEGATIVE ? number.negate() : number).toPlainString();
  }

  private static String array(WireType elements, Message fields) {
    int dimensions = fields.integer();
    if (dimensions < 0 || dimensions > 1) {
      throw Errors.unsupported("an array of several dimensions");
    }
    // Whether it has nulls and its elements' type, then its length and its first index.
    fields.longInteger();
    int length = dimensions == 0 ? 0 : (int) (fields.longInteger() >> Integer.SIZE);
    StringJoiner text = new StringJoiner(",", "{", "}");
    for (int i = 0; i < length; i++) {
      byte[] element = fields.value();
      text.add(
          element == null
              ? "NULL"
              : '"' + scalar(elements, element).replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    return text.toString();
  }
}
