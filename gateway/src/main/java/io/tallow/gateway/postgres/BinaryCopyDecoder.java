package io.tallow.gateway.postgres;

import io.tallow.sql.pgcatalog.PgType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the binary format of COPY. */
final class BinaryCopyDecoder extends CopyDecoder {
  private static final byte[] HEADER =
      CopyEncoder.BINARY_HEADER.getBytes(StandardCharsets.ISO_8859_1);

  private final List<PgType> types;
  private boolean begun;

  BinaryCopyDecoder(List<PgType> types) {
    this.types = types;
  }

  @Override
  void add(byte[] bytes, Consumer<List<@Nullable String>> taker) {
    pending.put(bytes, 0, bytes.length);
    ByteBuffer input = ByteBuffer.wrap(pending.array(), 0, pending.size());
    if (!begun && input.remaining() >= HEADER.length) {
      if (!Arrays.equals(pending.array(), 0, HEADER.length, HEADER, 0, HEADER.length)) {
        throw malformed("COPY file signature not recognized");
      }
      input.position(HEADER.length);
      begun = true;
    }
    while (begun && input.remaining() >= Short.BYTES) {
      requireOpen();
      if (input.getShort(input.position()) == -1) {
        input.getShort();
        ended = true;
      } else if (hasRow(input)) {
        taker.accept(row(input));
        rows++;
      } else {
        break;
      }
    }
    if (input.position() > 0) {
      System.arraycopy(pending.array(), input.position(), pending.array(), 0, input.remaining());
      pending.resize(input.remaining());
    }
  }

  @Override
  void finish(Consumer<List<@Nullable String>> taker) {
    if (!begun || pending.size() > 0) {
      throw malformed("unexpected end of COPY data");
    }
  }

  private boolean hasRow(ByteBuffer input) {
    int count = input.getShort(input.position());
    if (count != types.size()) {
      throw malformed("row field count is " + count + ", expected " + types.size());
    }
    long length = Short.BYTES;
    for (int i = 0; i < count; i++) {
      if (length + Integer.BYTES > input.remaining()) {
        return false;
      }
      int size = input.getInt(input.position() + (int) length);
      if (size < -1) {
        throw malformed("invalid field size");
      }
      length += Integer.BYTES + (long) Math.max(0, size);
      checkLength(length);
    }
    return length <= input.remaining();
  }

  private List<@Nullable String> row(ByteBuffer input) {
    input.getShort();
    List<@Nullable String> cells = new ArrayList<>(types.size());
    for (PgType type : types) {
      int size = input.getInt();
      byte[] value = new byte[Math.max(0, size)];
      input.get(value);
      cells.add(size < 0 ? null : BinaryArguments.toText(type.oid, value));
    }
    return cells;
  }
}
