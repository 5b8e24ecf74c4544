package io.tallow.gateway.postgres;

import io.netty.buffer.ByteBuf;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Writes the fields of result rows, each column as text or in binary as the client asked. */
final class RowEncoder {
  private static final long EPOCH_MICROS = WireType.EPOCH.toEpochMilli() * 1000;

  private final ValueType[] types;
  private final boolean[] binary;
  private final ZoneId zone;

  RowEncoder(List<ResultColumn> columns, List<Boolean> formats, ZoneId zone) {
    this.types = columns.stream().map(ResultColumn::type).toArray(ValueType[]::new);
    this.binary = new boolean[types.length];
    this.zone = zone;
    for (int i = 0; i < binary.length; i++) {
      // Text is the same in both formats.
      binary[i] = Message.isBinary(formats, i) && WireType.ofResult(types[i]) != WireType.TEXT;
    }
  }

  void write(Page page, int row, ByteBuf output) {
    output.writeShort(types.length);
    for (int column = 0; column < types.length; column++) {
      Vector values = page.column(column);
      output.writeInt(-1);
      if (!values.isNull(row)) {
        int start = output.writerIndex();
        writeValue(column, values, row, output);
        output.setInt(start - Integer.BYTES, output.writerIndex() - start);
      }
    }
  }

  private void writeValue(int column, Vector values, int row, ByteBuf output) {
    ValueType type = types[column];
    if (binary[column] && values instanceof Vector.Doubles doubles) {
      output.writeLong(Double.doubleToRawLongBits(doubles.values()[row]));
    } else if (binary[column] && values instanceof Vector.Longs longs) {
      writeBinary(type, longs.values()[row], output);
    } else if (type == ValueType.BOOLEAN) {
      output.writeByte(((Vector.Longs) values).values()[row] == 0 ? 'f' : 't');
    } else {
      output.writeBytes(ValueText.format(type, values, row, zone).getBytes(StandardCharsets.UTF_8));
    }
  }

  private static void writeBinary(ValueType type, long value, ByteBuf output) {
    switch (type) {
      case BOOLEAN -> output.writeByte((int) value);
      case TIMESTAMP -> output.writeLong(Math.floorDiv(value, 1000) - EPOCH_MICROS);

      case UNSIGNED -> writeNumeric(value, output);
      default -> output.writeLong(value);
    }
  }

  private static void writeNumeric(long unsigned, ByteBuf output) {
    Deque<Integer> digits = new ArrayDeque<>();
    for (long rest = unsigned; rest != 0; rest = Long.divideUnsigned(rest, WireType.NUMERIC_BASE)) {
      digits.push((int) Long.remainderUnsigned(rest, WireType.NUMERIC_BASE));
    }
    // The count, the first digit's weight, the sign and the decimal places.
    output
        .writeShort(digits.size())
        .writeShort(Math.max(0, digits.size() - 1))
        .writeShort(0)
        .writeShort(0);
    digits.forEach(output::writeShort);
  }
}
