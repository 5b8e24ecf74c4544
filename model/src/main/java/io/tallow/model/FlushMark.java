package io.tallow.model;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.FrameChecksum;
import org.jspecify.annotations.Nullable;

/**
 * Says that a manifest holds all that its region logged before an entry of its writer's log, and
 * all that earlier owners logged. The coordinator normally knows that, and reads the mark only
 * after an accepted loss. It follows the manifest's contents, where earlier releases do not look.
 */
public record FlushMark(long lease, long beforeEntry) {
  private static final long SIGNATURE = 0x9e3d_466c_7573_68b7L;
  private static final int BYTES = 3 * Long.BYTES;

  public byte[] addTo(byte[] manifest) {
    ByteSink marked = new ByteSink(manifest.length + BYTES);
    marked.put(manifest, 0, manifest.length - Long.BYTES);
    marked.putLong(SIGNATURE);
    marked.putLong(lease);
    marked.putLong(beforeEntry);
    FrameChecksum.append(marked);
    return marked.toArray();
  }

  public static @Nullable FlushMark of(byte[] manifest) {
    int start = manifest.length - Long.BYTES - BYTES;
    if (start <= 0 || Bytes.getLong(manifest, start) != SIGNATURE) {
      return null;
    }
    return new FlushMark(
        Bytes.getLong(manifest, start + Long.BYTES),
        Bytes.getLong(manifest, start + 2 * Long.BYTES));
  }
}
