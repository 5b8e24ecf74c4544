package io.tallow.gateway.postgres;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/** Writes result rows as messages, each column as text or in binary as the client asked. */
final class RowEncoder {
  private static final long EPOCH_MICROS = WireType.EPOCH.toEpochMilli() * 1000;
  private static final int LONGEST_NUMBER = 40;

  private final ValueType[] types;
  private final boolean[] binary;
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
    for (int i = 0; i < binary.length; i++) {
      // Text is the same in both formats.
      binary[i] = Message.isBinary(formats, i) && WireType.ofResult(types[i]) != WireType.TEXT;
    }
  }

  void write(Vector[] columns, int row, ByteSink output) {
    output.putByte('D');
    int message = beginLength(output);
    putShort(output, types.length);
    for (int column = 0; column < types.length; column++) {
      int value = beginLength(output);
      if (columns[column].isNull(row)) {
        continue;
      }
      if (binary[column]) {
        writeBinary(types[column], columns[column], row, output);
      } else {
        writeText(column, columns[column], row, output);
      }
      setLength(output, value, output.size() - value - Integer.BYTES);
    }
    setLength(output, message, output.size() - message);
  }

  private void writeText(int column, Vector values, int row, ByteSink output) {
    ValueType type = types[column];
    if (values instanceof Vector.Doubles doubles && hasNoExponent(doubles.values()[row])) {
      byte[] bytes = output.reserve(LONGEST_NUMBER);
      int end = NumberOutput.outputDouble(doubles.values()[row], bytes, output.size());
      output.resize(bytes[end - 2] == '.' && bytes[end - 1] == '0' ? end - 2 : end);
    } else if (values instanceof Vector.Longs longs && type == ValueType.BIGINT) {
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

  private String text(ValueType type, Vector values, int row) {
    return switch (type) {
      case TIMESTAMP ->
          Timestamps.format(micros(((Vector.Longs) values).values()[row]) * 1000, zone);
      case INTERVAL -> Interval.format(((Vector.Longs) values).values()[row] / 1000 * 1000);
      default -> ValueText.format(type, values, row, zone);
    };
  }

  /** Drivers misread more than six decimals. Rounding up could move a time into the next bucket. */
  private static long micros(long time) {
    return Math.max(Math.floorDiv(time, 1000), Long.MIN_VALUE / 1000);
  }

  /** In this range Java and PostgreSQL spell a double alike, apart from a trailing ".0". */
  private static boolean hasNoExponent(double value) {
    return Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7;
  }

  private static void writeBinary(ValueType type, Vector values, int row, ByteSink output) {
    long bits =
        values instanceof Vector.Doubles doubles
            ? Double.doubleToRawLongBits(doubles.values()[row])
            : ((Vector.Longs) values).values()[row];
    switch (type) {
      case BOOLEAN -> output.putByte((int) bits);
      case TIMESTAMP -> output.putLong(Long.reverseBytes(micros(bits) - EPOCH_MICROS));
      case UNSIGNED -> writeNumeric(bits, output);
      default -> output.putLong(Long.reverseBytes(bits));
    }
  }

  private static void writeNumeric(long unsigned, ByteSink output) {
    Deque<Integer> digits = new ArrayDeque<>();
    for (long rest = unsigned; rest != 0; rest = Long.divideUnsigned(rest, WireType.NUMERIC_BASE)) {
      digits.push((int) Long.remainderUnsigned(rest, WireType.NUMERIC_BASE));
    }
    // The count, the first digit's weight, then no sign and no decimal places.
    putShort(output, digits.size());
    putShort(output, Math.max(0, digits.size() - 1));
    output.putInt(0);
    digits.forEach(digit -> putShort(output, digit));
  }

  /** Leaves room for a length, which means NULL until it is set. */
  private static int beginLength(ByteSink output) {
    output.putInt(-1);
    return output.size() - Integer.BYTES;
  }

  /** The sink is little-endian and the protocol is not. */
  private static void setLength(ByteSink output, int position, int length) {
    Bytes.putInt(output.array(), position, Integer.reverseBytes(length));
  }

  private static void putShort(ByteSink output, int value) {
    output.putByte(value >> Byte.SIZE);
    output.putByte(value);
  }
}
