package io.tallow.model.bytes;

import java.util.zip.CRC32C;

/** The CRC-32C, in 8 bytes, that ends each frame of an object. */
public final class FrameChecksum {
  private FrameChecksum() {}

  public static void append(ByteSink frame) {
    frame.putLong(of(frame.array(), frame.size()));
  }

  /** Whether the bytes are exactly one frame. Of whole objects, only a manifest is. */
  public static boolean isOneFrame(byte[] bytes) {
    int length = bytes.length - Long.BYTES;
    return length > 0 && Bytes.getLong(bytes, length) == of(bytes, length);
  }

  private static long of(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
