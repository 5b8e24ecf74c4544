package io.tallow.disk.io;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The first bytes of a file: what it is, the version of its format, and their checksum. */
public record FileHeader(String kind, int version) {
  public static final int BYTES = 12;
  private static final int CHECKED_BYTES = 8;

  public byte[] encode() {
    ByteBuffer header = ByteBuffer.allocate(BYTES);
    header.put(kind.getBytes(StandardCharsets.US_ASCII)).putInt(version);
    return header.putInt(Checksums.of(header.array(), 0, CHECKED_BYTES)).array();
  }

  /**
   * Refuses a file that another version wrote, which must never be mistaken for a damaged one.
   *
   * @return false if the header is damaged
   */
  public boolean check(byte[] start, String path) {
    ByteBuffer header = ByteBuffer.wrap(start);
    if (header.getInt(CHECKED_BYTES) != Checksums.of(start, 0, CHECKED_BYTES)) {
      return false;
    }
    if (!Arrays.equals(start, 0, BYTES, encode(), 0, BYTES)) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "%s has format version %d, and this version of Tallow reads %s version %d"
              .formatted(path, header.getInt(Integer.BYTES), kind, version));
    }
    return true;
  }
}
