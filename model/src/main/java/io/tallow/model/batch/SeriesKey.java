package io.tallow.model.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.KeyRange;
import io.tallow.model.bytes.ByteSource;
import java.util.zip.CRC32C;

/**
 * The 64-bit key that places a series in a region and orders it there.
 *
 * <p>The high half hashes the first tag's value alone (no bytes if it is null), so a farm lands in
 * the same range of every table. The low half hashes the whole tag set: its non-null tags in order
 * of column id, each as id, length and UTF-8 value. The hash is CRC-32C followed by MurmurHash3's
 * 32-bit finalizer, and is part of the stored format. Keys collide; only tag sets identify series.
 */
public final class SeriesKey {
  public static final long LOW_HALF = 0xFFFF_FFFFL;

  private final CRC32C checksum = new CRC32C();
  private final ByteSource tags = new ByteSource();

  /** Returns the keys of all series whose first tag has this value. */
  public static KeyRange rangeOf(String firstTagValue) {
    byte[] value = firstTagValue.getBytes(UTF_8);
    long first = (long) new SeriesKey().hash(value, 0, value.length) << 32;
    return new KeyRange(first, first | LOW_HALF);
  }

  /** Returns the key of an encoded tag set. */
  public long of(byte[] tagSet, int offset, int length, int firstTagId) {
    return rangeStartOf(tagSet, offset, length, firstTagId)
        | Integer.toUnsignedLong(hash(tagSet, offset, length));
  }

  long rangeStartOf(byte[] tagSet, int offset, int length, int firstTagId) {
    int valueLength = Math.max(0, findTag(tags.moveTo(tagSet, offset), length, firstTagId));
    return (long) hash(tagSet, tags.position(), valueLength) << 32;
  }

  /** Moves from the start of a tag set to one tag's value. Returns its length, or -1 if null. */
  public static int findTag(ByteSource tagSet, int tagSetLength, int columnId) {
    int end = tagSet.position() + tagSetLength;
    while (tagSet.position() < end) {
      int id = tagSet.getCount();
      int length = tagSet.getCount();
      if (id == columnId) {
        return length;
      }
      tagSet.skip(length);
    }
    return -1;
  }

  private int hash(byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    int hash = (int) checksum.getValue();
    hash = (hash ^ (hash >>> 16)) * 0x85EB_CA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2_AE35;
    return hash ^ (hash >>> 16);
  }
}
