package io.tallow.gateway.postgres;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Digits;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.pgcatalog.PgType;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/** Writes result rows as messages, each column as text or in binary as the client asked. */
final class RowEncoder implements RowWriter {
  private static final int LONGEST_NUMBER = 40;

  private final ValueType[] types;
  private final boolean[] binary;
  private final @Nullable PgType[] binaryCatalogTypes;
  private final @Nullable TimeWriter[] times;
  private final ZoneId zone;

  /** A tag repeats all through its series, so each column's last text is kept encoded. */
  private final @Nullable String[] lastText;

  private final byte[][] lastBytes;

  RowEncoder(List<ResultColumn> columns, List<Boolean> formats, ZoneId zone) {
    this.types = columns.stream().map(ResultColumn::type).toArray(ValueType[]::new);
    this.binary = new boolean[types.length];
    this.lastText = new String[types.length];
    this.lastBytes = new byte[types.length][];
    this.zone = zone;
    binaryCatalogTypes = new @Nullable PgType[types.length];
    times = new @Nullable TimeWriter[types.length];
    for (int i = 0; i < binary.length; i++) {
      binaryCatalogTypes[i] =
          Message.isBinary(formats, i) ? PgType.withOid(columns.get(i).catalogOid()) : null;
      times[i] = types[i] == ValueType.TIMESTAMP ? new TimeWriter(zone) : null;
      // Text is the same in both formats.
      binary[i] =
          Message.isBinary(formats, i)
              && (types[i].isArray() || PgType.of(types[i]) != PgType.TEXT);
    }
  }

  @Override
  public void write(Vector[] columns, int row, ByteSink output) {
    output.putByte('D');
    int message = beginLength(output);
    writeValues(columns, row, output);
    setLength(output, message, output.size() - message);
  }

  /** Their count, and then each behind its length. */
  void writeValues(Vector[] columns, int row, ByteSink output) {
    putShort(output, types.length);
    for (int column = 0; column < types.length; column++) {
      int value = beginLength(output);
      if (columns[column].isNull(row)) {
        continue;
      }
      PgType ofCatalog = binaryCatalogTypes[column];
      if (ofCatalog != null) {
        byte[] bytes =
            BinaryResults.encodeOfCatalog(
                ofCatalog, Objects.requireNonNull(Values.at(types[column], columns[column], row)));
        output.put(bytes, 0, bytes.length);
      } else if (binary[column]) {
        writeBinary(types[column], columns[column], row, output);
      } else {
        writeText(column, columns[column], row, output);
      }
      setLength(output, value, output.size() - value - Integer.BYTES);
    }
  }

  void writeText(int column, Vector values, int row, ByteSink output) {
    ValueType type = types[column];
    TimeWriter time = times[column];
    if (time != null
        && values instanceof Vector.Longs nanos
        && nanos.values()[row] % Timestamps.SECOND == 0) {
      time.write(nanos.values()[row] / Timestamps.SECOND, output);
    } else if (values instanceof Vector.Doubles doubles
        && type == ValueType.DOUBLE
        && hasNoExponent(doubles.values()[row])) {
      byte[] bytes = output.reserve(LONGEST_NUMBER);
      int end = Digits.writeDouble(doubles.values()[row], bytes, output.size());
      output.resize(bytes[end - 2] == '.' && bytes[end - 1] == '0' ? end - 2 : end);
    } else if (values instanceof Vector.Longs longs
        && (type == ValueType.BIGINT || type == ValueType.INTEGER)) {
      output.resize(
          NumberOutput.outputLong(
              longs.values()[row], output.reserve(LONGEST_NUMBER), output.size()));
    } else if (values instanceof Vector.Longs longs && type == ValueType.BOOLEAN) {
      output.putByte(longs.values()[row] == 0 ? 'f' : 't');
    } else {
      String text = text(type, values, row);
      if (!text.equals(lastText[column])) {
        lastText[column] = text;
        lastBytes[column] = text.getBytes(StandardCharsets.UTF_8);
      }
      output.put(lastBytes[column], 0, lastBytes[column].length);
    }
  }

  String text(ValueType type, Vector values, int row) {
    return type == ValueType.TEXT || type == ValueType.NUMERIC
        ? ((Vector.Texts) values).get(row)
        : ValueText.format(type, valueAt(type, values, row), zone);
  }

  private static Object valueAt(ValueType type, Vector values, int row) {
    return inMicros(type, Objects.requireNonNull(Values.at(type, values, row)));
  }

  /** Drivers misread more than six decimals. Rounding up could move a time into the next bucket. */
  private static Object inMicros(ValueType type, Object value) {
    return switch (value) {
      case Long time when type.isTimestamp() || type == ValueType.TIME ->
          Math.max(Math.floorDiv(time, 1000), Long.MIN_VALUE / 1000) * 1000;
      case Interval interval -> interval.rounded(6);
      case List<?> elements -> {
        List<@Nullable Object> cut = new ArrayList<>();
        for (Object each : elements) {
          cut.add(each == null ? null : inMicros(type.element(), each));
        }
        yield cut;
      }
      default -> value;
    };
  }

  /** In this range Java and PostgreSQL spell a double alike, apart from a trailing ".0". */
  private static boolean hasNoExponent(double value) {
    return Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7;
  }

  private static void writeBinary(ValueType type, Vector values, int row, ByteSink output) {
    if (values instanceof Vector.Doubles doubles && type == ValueType.DOUBLE) {
      output.putLong(Long.reverseBytes(Double.doubleToRawLongBits(doubles.values()[row])));
    } else if (values instanceof Vector.Longs longs && type == ValueType.BIGINT) {
      output.putLong(Long.reverseBytes(longs.values()[row]));
    } else {
      byte[] bytes = BinaryResults.encode(type, valueAt(type, values, row));
      output.put(bytes, 0, bytes.length);
    }
  }

  /** Leaves room for a length, which means NULL until it is set. */
  static int beginLength(ByteSink output) {
    output.putInt(-1);
    return output.size() - Integer.BYTES;
  }

  /** The sink is little-endian and the protocol is not. */
  static void setLength(ByteSink output, int position, int length) {
    Bytes.putInt(output.array(), position, Integer.reverseBytes(length));
  }

  private static void putShort(ByteSink output, int value) {
    output.putByte(value >> Byte.SIZE);
    output.putByte(value);
  }
}
