package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.expression.Dates;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.pgcatalog.PgType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes {@linkplain Values values} in PostgreSQL's binary formats. */
final class BinaryResults {
  private static final int GROUP = 4;
  private static final int ARRAY_HEADER = 5 * Integer.BYTES;

  private BinaryResults() {}

  /** Times must already be whole microseconds. */
  static byte[] encode(ValueType type, Object value) {
    if (value instanceof List<?> elements) {
      return array(type.element(), elements);
    }
    PgType wire = PgType.of(type);
    ByteBuffer bytes = ByteBuffer.allocate(Math.max(0, wire.length));
    return (switch (wire) {
          case INT2VECTOR, OIDVECTOR -> ByteBuffer.wrap(encodeVector(wire, (String) value));
          case UUID -> bytes.put(HexFormat.of().parseHex(((String) value).replace("-", "")));
          case BOOL -> bytes.put(((Long) value).byteValue());
          case INT2 -> bytes.putShort(((Long) value).shortValue());
          case INT4, OID -> bytes.putInt(((Long) value).intValue());
          case INT8 -> bytes.putLong((Long) value);
          case FLOAT4 -> bytes.putFloat(((Double) value).floatValue());
          case FLOAT8 -> bytes.putDouble((Double) value);
          case NUMERIC ->
              numeric(
                  value instanceof Long whole ? Numerics.ofInteger(type, whole) : (Number) value);
          case TEXT, VARCHAR, BPCHAR, NAME -> ByteBuffer.wrap(((String) value).getBytes(UTF_8));
          case DATE -> bytes.putInt(date((Long) value));
          case TIME -> bytes.putLong((Long) value / Timestamps.MICROSECOND);
          case TIMESTAMP, TIMESTAMPTZ ->
              bytes.putLong((Long) value / Timestamps.MICROSECOND - BinaryFormat.EPOCH_MICROS);
          case INTERVAL -> {
            Interval interval = (Interval) value;
            yield bytes
                .putLong(interval.seconds().movePointRight(6).longValue())
                .putInt((int) interval.days())
                .putInt((int) interval.months());
          }
        })
        .array();
  }

  private static int date(long day) {
    return Dates.isFinite(day)
        ? (int) (day - BinaryFormat.EPOCH_DAY)
        : Math.clamp(day, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /**
   * The count of groups of four digits, the first one's weight, the sign, the scale, the groups.
   */
  private static ByteBuffer numeric(Number value) {
    if (!(value instanceof BigDecimal number)) {
      double special = value.doubleValue();
      int sign =
          Double.isNaN(special)
              ? BinaryFormat.NAN
              : special > 0 ? BinaryFormat.INFINITY : BinaryFormat.MINUS_INFINITY;
      return ByteBuffer.allocate(Long.BYTES).putInt(0).putShort((short) sign);
    }
    int fractionGroups = Math.ceilDiv(number.scale(), GROUP);
    String digits = number.abs().movePointRight(fractionGroups * GROUP).toPlainString();
    digits = "0".repeat(Math.floorMod(-digits.length(), GROUP)) + digits;
    int count = digits.length() / GROUP;
    int weight = number.signum() == 0 ? 0 : count - fractionGroups - 1;
    while (count > 0 && digits.startsWith("0000", (count - 1) * GROUP)) {
      count--;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + count * Short.BYTES);
    bytes.putShort((short) count).putShort((short) weight);
    bytes.putShort((short) (number.signum() < 0 ? BinaryFormat.NEGATIVE : 0));
    bytes.putShort((short) number.scale());
    for (int i = 0; i < count; i++) {
      bytes.putShort((short) Integer.parseInt(digits, i * GROUP, (i + 1) * GROUP, 10));
    }
    return bytes;
  }

  private static byte[] array(ValueType type, List<?> elements) {
    List<byte @Nullable []> encoded = new ArrayList<>();
    int size = elements.isEmpty() ? ARRAY_HEADER - Long.BYTES : ARRAY_HEADER;
    for (Object element : elements) {
      byte[] value = element == null ? null : encode(type, element);
      encoded.add(value);
      size += Integer.BYTES + (value == null ? 0 : value.length);
    }
    // The dimensions, whether it has nulls and its elements' type, then its length and first index.
    ByteBuffer bytes = ByteBuffer.allocate(size).putInt(elements.isEmpty() ? 0 : 1);
    bytes.putInt(encoded.contains(null) ? 1 : 0).putInt(PgType.of(type).oid);
    if (!elements.isEmpty()) {
      bytes.putInt(elements.size()).putInt(1);
    }
    for (byte[] value : encoded) {
      bytes.putInt(value == null ? -1 : value.length).put(value == null ? new byte[0] : value);
    }
    return bytes.array();
  }

  /** Encodes a vector, or an array of names, which a result holds as text. */
  static byte[] encodeOfCatalog(PgType type, Object value) {
    return type == PgType.NAME
        ? ByteBuffer.wrap(encode(ValueType.TEXT_ARRAY, value))
            .putInt(2 * Integer.BYTES, type.oid)
            .array()
        : encodeVector(type, (String) value);
  }

  /** A vector of the catalog is an array whose first index is 0. */
  private static byte[] encodeVector(PgType vector, String text) {
    List<Long> numbers =
        text.isEmpty() ? List.of() : Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
    byte[] array =
        encode(
            vector == PgType.OIDVECTOR ? ValueType.OID_ARRAY : ValueType.SMALLINT_ARRAY, numbers);
    if (!numbers.isEmpty()) {
      ByteBuffer.wrap(array).putInt(ARRAY_HEADER - Integer.BYTES, 0);
    }
    return array;
  }
}
