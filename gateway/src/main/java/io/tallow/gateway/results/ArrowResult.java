package io.tallow.gateway.results;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.ResultColumn;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.arrow.flatbuf.Bool;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/** Encodes a result as an Arrow IPC stream, with a record batch for each slice of rows. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is made here, at the start of its array.
public final class ArrowResult extends ColumnarResult {
  private static final int CONTINUATION = -1;
  private static final int ALIGNMENT = 8;

  private record TypeTable(byte kind, int offset) {}

  public ArrowResult(List<ResultColumn> named) {
    super(named);
    var builder = new FlatBufferBuilder();
    int[] fields = columns.stream().mapToInt(column -> field(builder, column)).toArray();
    int list = Schema.createFieldsVector(builder, fields);
    int schema = Schema.createSchema(builder, Endianness.Little, list, 0, 0);
    putMessage(builder, MessageHeader.Schema, schema, 0);
  }

  private static int field(FlatBufferBuilder builder, ResultColumn column) {
    int name = builder.createString(column.name());
    TypeTable type = typeTable(builder, FileType.of(column.type()));
    int children = Field.createChildrenVector(builder, new int[0]);
    return Field.createField(builder, name, true, type.kind, type.offset, 0, children, 0);
  }

  private static TypeTable typeTable(FlatBufferBuilder builder, FileType type) {
    return switch (type) {
      case BOOLEAN -> {
        Bool.startBool(builder);
        yield new TypeTable(Type.Bool, Bool.endBool(builder));
      }
      case TEXT -> {
        Utf8.startUtf8(builder);
        yield new TypeTable(Type.Utf8, Utf8.endUtf8(builder));
      }
      case INT32 -> new TypeTable(Type.Int, Int.createInt(builder, Integer.SIZE, true));
      case INT64, UINT64 ->
          new TypeTable(Type.Int, Int.createInt(builder, Long.SIZE, type == FileType.INT64));
      case FLOAT, DOUBLE -> {
        short precision = type == FileType.FLOAT ? Precision.SINGLE : Precision.DOUBLE;
        yield new TypeTable(
            Type.FloatingPoint, FloatingPoint.createFloatingPoint(builder, precision));
      }
      case DATE -> new TypeTable(Type.Date, Date.createDate(builder, DateUnit.DAY));
      case TIME ->
          new TypeTable(Type.Time, Time.createTime(builder, TimeUnit.NANOSECOND, Long.SIZE));
      case INSTANT, LOCAL_TIMESTAMP -> {
        int zone = type == FileType.INSTANT ? builder.createString("UTC") : 0;
        yield new TypeTable(
            Type.Timestamp, Timestamp.createTimestamp(builder, TimeUnit.NANOSECOND, zone));
      }
    };
  }

  @Override
  void add(int end, long bytes) {
    var buffers = new ArrayList<ByteBuffer>();
    int[] nulls = new int[columns.size()];
    for (int i = 0; i < nulls.length; i++) {
      Vector vector = page.column(i);
      for (int at = row; at < end; at++) {
        nulls[i] += vector.isNull(at) ? 1 : 0;
      }
      buffers.add(nulls[i] == 0 ? allocate(0) : bits(end, at -> !vector.isNull(at)));
      buffers.addAll(values(columns.get(i).type(), vector, end));
    }
    // FlatBuffers builds its lists from the end.
    var builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, nulls.length);
    for (int i = nulls.length - 1; i >= 0; i--) {
      FieldNode.createFieldNode(builder, end - row, nulls[i]);
    }
    int nodes = builder.endVector();
    long length = buffers.stream().mapToLong(buffer -> padded(buffer.limit())).sum();
    long offset = length;
    RecordBatch.startBuffersVector(builder, buffers.size());
    for (ByteBuffer buffer : buffers.reversed()) {
      offset -= padded(buffer.limit());
      Buffer.createBuffer(builder, offset, buffer.limit());
    }
    int batch = RecordBatch.createRecordBatch(builder, end - row, nodes, builder.endVector(), 0, 0);
    putMessage(builder, MessageHeader.RecordBatch, batch, length);
    out.reserve(Math.toIntExact(length));
    buffers.forEach(buffer -> putPadded(buffer.array(), buffer.limit()));
  }

  private List<ByteBuffer> values(ValueType type, Vector vector, int end) {
    if (vector instanceof Vector.Texts) {
      return texts(new EncodedTexts(type, text -> text), vector, end);
    }
    FileType target = FileType.of(type);
    if (target == FileType.BOOLEAN) {
      return List.of(bits(end, at -> ((Vector.Longs) vector).values()[at] != 0));
    }
    boolean narrow =
        target == FileType.INT32 || target == FileType.DATE || target == FileType.FLOAT;
    ByteBuffer buffer = allocate((end - row) * (narrow ? Integer.BYTES : Long.BYTES));
    if (narrow) {
      for (int at = row; at < end; at++) {
        buffer.putInt(
            vector instanceof Vector.Doubles doubles
                ? Float.floatToRawIntBits((float) doubles.values()[at])
                : (int) ((Vector.Longs) vector).values()[at]);
      }
    } else if (vector instanceof Vector.Doubles doubles) {
      buffer.asDoubleBuffer().put(doubles.values(), row, end - row);
    } else {
      buffer.asLongBuffer().put(((Vector.Longs) vector).values(), row, end - row);
    }
    return List.of(buffer);
  }

  private List<ByteBuffer> texts(EncodedTexts texts, Vector vector, int end) {
    ByteBuffer offsets = allocate((end - row + 1) * Integer.BYTES).putInt(0);
    var data = new ByteSink(offsets.limit());
    for (int at = row; at < end; at++) {
      if (!vector.isNull(at)) {
        byte[] text = texts.at(vector, at);
        data.put(text, 0, text.length);
      }
      offsets.putInt(data.size());
    }
    return List.of(offsets, ByteBuffer.wrap(data.array(), 0, data.size()));
  }

  private ByteBuffer bits(int end, IntPredicate isSet) {
    byte[] bits = new byte[Math.ceilDiv(end - row, Byte.SIZE)];
    for (int i = 0; i < end - row; i++) {
      if (isSet.test(row + i)) {
        bits[i / Byte.SIZE] |= (byte) (1 << (i % Byte.SIZE));
      }
    }
    return ByteBuffer.wrap(bits);
  }

  @Override
  void finish() {
    putLength(0);
  }

  @Override
  long keptBytes() {
    return 0;
  }

  private void putMessage(FlatBufferBuilder builder, byte kind, int header, long bodyLength) {
    builder.finish(Message.createMessage(builder, MetadataVersion.V5, kind, header, bodyLength, 0));
    byte[] message = builder.sizedByteArray();
    putLength(padded(message.length));
    putPadded(message, message.length);
  }

  private void putLength(int length) {
    put(allocate(2 * Integer.BYTES).putInt(CONTINUATION).putInt(length).array());
  }

  private void putPadded(byte[] bytes, int length) {
    out.put(bytes, 0, length);
    put(new byte[padded(length) - length]);
  }

  private static int padded(int length) {
    return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
