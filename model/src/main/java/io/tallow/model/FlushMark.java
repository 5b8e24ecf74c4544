package io.tallow.model;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Says that a manifest holds all that was logged under earlier epochs, and all of one epoch before
 * an entry of its owner's log. The coordinator normally knows that, so the mark counts only after
 * an accepted loss. It ends the manifest's contents, where releases before 0.5.1 do not look.
 */
public record FlushMark(long epoch, long beforeEntry) {
  private static final long SIGNATURE = 0x9e3d_466c_7573_68b8L;
  private static final int BYTES = 3 * Long.BYTES;

  /** An empty section gives a mark that lies before all records. */
  public static FlushMark of(byte[] section) {
    ByteBuffer bytes = ByteBuffer.wrap(section);
    return section.length == 0
        ? new FlushMark(0, 0)
        : new FlushMark(bytes.getLong(Long.BYTES), bytes.getLong(2 * Long.BYTES));
  }

  public byte[] toSection() {
    return ByteBuffer.allocate(BYTES)
        .putLong(SIGNATURE)
        .putLong(epoch)
        .putLong(beforeEntry)
        .array();
  }

  /** Returns the mark that lies before an encoded manifest's checksum, or no bytes. */
  public static byte[] sectionIn(byte[] manifest) {
    int start = manifest.length - Long.BYTES - BYTES;
    return start > 0 && ByteBuffer.wrap(manifest).getLong(start) == SIGNATURE
        ? Arrays.copyOfRange(manifest, start, start + BYTES)
        : new byte[0];
  }
}
