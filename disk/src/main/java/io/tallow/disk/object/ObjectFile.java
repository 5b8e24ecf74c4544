package io.tallow.disk.object;

import static io.tallow.disk.io.BigEndian.intAt;
import static io.tallow.disk.io.BigEndian.longAt;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.FileBytes;
import io.tallow.disk.io.FileHeader;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An object's file. Each chunk has its own checksum, so that a ranged read verifies what it returns
 * without reading the rest.
 *
 * <pre>
 * file header, long epoch, long sequence, int length, int checksum of those three
 * int checksum for each chunk
 * the object's bytes
 * </pre>
 */
final class ObjectFile {
  private static final FileHeader HEADER = new FileHeader("TOBJ", 1);
  private static final byte[] HEADER_BYTES = HEADER.encode();
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int IDENTITY_BYTES = 20;
  private static final int TABLE_POSITION = FileHeader.BYTES + IDENTITY_BYTES + Integer.BYTES;

  /** A page's chunks are several times its size, and a new array for them is cold memory. */
  private static final ThreadLocal<byte[]> TWO_CHUNKS =
      ThreadLocal.withInitial(() -> new byte[2 * CHUNK_BYTES]);

  private ObjectFile() {}

  static void write(Volume.File file, ObjectName name, byte[] bytes) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(dataPosition(bytes.length)).put(HEADER_BYTES);
    head.putLong(name.epoch()).putLong(name.sequence()).putInt(bytes.length);
    head.putInt(Checksums.of(head.array(), FileHeader.BYTES, IDENTITY_BYTES));
    for (int start = 0; start < bytes.length; start += CHUNK_BYTES) {
      head.putInt(Checksums.of(bytes, start, Math.min(CHUNK_BYTES, bytes.length - start)));
    }
    FileBytes.write(file, 0, head.array());
    FileBytes.write(file, head.capacity(), bytes);
  }

  /** Returns verified bytes. A length of -1 reads to the end. */
  static byte[] read(Volume.File file, ObjectName name, int offset, int length) throws IOException {
    int size = size(file, name);
    long end = length == -1 ? size : (long) offset + length;
    if (offset < 0 || end < offset || end > size) {
      throw new TallowException(
          ErrorCode.INTERNAL,
          "bytes %d to %d are outside %s, which has %d".formatted(offset, end, name, size));
    }
    int firstChunk = offset / CHUNK_BYTES;
    int chunks = Math.ceilDiv((int) end, CHUNK_BYTES) - firstChunk;
    int start = firstChunk * CHUNK_BYTES;
    byte[] checksums =
        FileBytes.read(
            file, TABLE_POSITION + (long) firstChunk * Integer.BYTES, chunks * Integer.BYTES);
    int bytes = Math.min(chunks * CHUNK_BYTES, size - start);
    boolean isExact = bytes == end - offset;
    byte[] data = isExact || chunks > 2 ? new byte[bytes] : TWO_CHUNKS.get();
    FileBytes.read(file, (long) dataPosition(size) + start, data, bytes);
    for (int chunk = 0, at = 0; at < bytes; chunk++, at += CHUNK_BYTES) {
      Checksums.verify(
          data, at, Math.min(CHUNK_BYTES, bytes - at), intAt(checksums, chunk * Integer.BYTES));
    }
    return isExact ? data : Arrays.copyOfRange(data, offset - start, (int) end - start);
  }

  private static int size(Volume.File file, ObjectName name) throws IOException {
    byte[] head = FileBytes.read(file, 0, TABLE_POSITION);
    if (!Arrays.equals(head, 0, FileHeader.BYTES, HEADER_BYTES, 0, FileHeader.BYTES)
        && !HEADER.check(head, name.toString())) {
      throw new DamageException("an object's header is damaged");
    }
    int at = FileHeader.BYTES;
    Checksums.verify(head, at, IDENTITY_BYTES, intAt(head, at + IDENTITY_BYTES));
    if (longAt(head, at) != name.epoch() || longAt(head, at + Long.BYTES) != name.sequence()) {
      throw new DamageException("another object lies in this one's place");
    }
    return intAt(head, at + 2 * Long.BYTES);
  }

  private static int dataPosition(int size) {
    return TABLE_POSITION + Math.ceilDiv(size, CHUNK_BYTES) * Integer.BYTES;
  }
}
