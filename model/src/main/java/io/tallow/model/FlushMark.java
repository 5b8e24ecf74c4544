package io.tallow.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says that a manifest holds all that was logged under earlier epochs, and all of one epoch before
 * an entry of its owner's log. The coordinator normally knows that, so the mark counts only after
 * an accepted loss. It ends the manifest's contents, where releases before 0.5.1 do not look.
 *
 * @param fieldsWithDefaults the ids of the fields that store NULL as a reserved value
 */
public record FlushMark(long epoch, long beforeEntry, List<Integer> fieldsWithDefaults) {
  /** The number of fields is added to it, since a mark is found from its end. */
  private static final long SIGNATURE = 0x9e3d_466c_7573_68b8L;

  private static final int FIXED_BYTES = 3 * Long.BYTES;

  /** Dropped fields stay listed, since older objects may still hold them. */
  public FlushMark next(long nextEpoch, long nextEntry, TableSchema table) {
    Stream<Integer> present =
        table.columns().stream()
            .filter(column -> column.declaration().fallback() != null)
            .map(Column::id);
    return new FlushMark(
        nextEpoch,
        nextEntry,
        Stream.concat(present, fieldsWithDefaults.stream())
            .distinct()
            .limit(TableSchema.MOST_COLUMNS)
            .toList());
  }

  /** An empty section gives a mark that lies before all records. */
  public static FlushMark of(byte[] section) {
    if (section.length == 0) {
      return new FlushMark(0, 0, List.of());
    }
    ByteBuffer bytes = ByteBuffer.wrap(section);
    List<Integer> fields = new ArrayList<>();
    while (bytes.remaining() > FIXED_BYTES) {
      fields.add(bytes.getInt());
    }
    bytes.position(bytes.position() + Long.BYTES);
    return new FlushMark(bytes.getLong(), bytes.getLong(), fields);
  }

  public byte[] toSection() {
    int count = fieldsWithDefaults.size();
    ByteBuffer bytes = ByteBuffer.allocate(count * Integer.BYTES + FIXED_BYTES);
    fieldsWithDefaults.forEach(bytes::putInt);
    return bytes.putLong(SIGNATURE + count).putLong(epoch).putLong(beforeEntry).array();
  }

  /** Returns the mark that lies before an encoded manifest's checksum, or no bytes. */
  public static byte[] sectionIn(byte[] manifest) {
    int end = manifest.length - Long.BYTES;
    int signature = end - FIXED_BYTES;
    long count = signature > 0 ? ByteBuffer.wrap(manifest).getLong(signature) - SIGNATURE : -1;
    return count >= 0 && count <= TableSchema.MOST_COLUMNS
        ? Arrays.copyOfRange(manifest, signature - (int) count * Integer.BYTES, end)
        : new byte[0];
  }
}
