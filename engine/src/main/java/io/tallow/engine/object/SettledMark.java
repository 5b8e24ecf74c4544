package io.tallow.engine.object;

import io.tallow.model.bytes.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Stores {@link Section#SETTLED} just before the flush mark, where 0.5.0 does not look. */
final class SettledMark {
  private static final long SIGNATURE = 0x9e53_6574_746c_6564L;
  private static final int BYTES = 4 * Long.BYTES;

  private SettledMark() {}

  static void write(byte[] section, ByteSink sink) {
    if (section.length > 0) {
      sink.put(ByteBuffer.allocate(BYTES).putLong(SIGNATURE).put(section).array(), 0, BYTES);
    }
  }

  static byte[] sectionIn(byte[] manifest, int bytesOfFlushMark) {
    int start = manifest.length - Long.BYTES - bytesOfFlushMark - BYTES;
    return start > 0 && ByteBuffer.wrap(manifest).getLong(start) == SIGNATURE
        ? Arrays.copyOfRange(manifest, start + Long.BYTES, start + BYTES)
        : new byte[0];
  }
}
