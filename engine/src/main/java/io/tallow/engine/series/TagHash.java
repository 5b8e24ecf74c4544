package io.tallow.engine.series;

import io.tallow.model.bytes.ByteSource;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/** The hash of a tag with its value. Objects store filters made of it, so it cannot change. */
public final class TagHash {
  private final CRC32C checksum = new CRC32C();
  private final ByteSource tags = new ByteSource();

  public int of(int columnId, byte[] value, int offset, int length) {
    checksum.reset();
    checksum.update(value, offset, length);
    return (int) checksum.getValue() + columnId * 0x9E37_79B9;
  }

  int ofLastTag(byte[] tagSet) {
    int[] last = new int[1];
    forEachTag(tagSet, 0, tagSet.length, tag -> last[0] = tag);
    return last[0];
  }

  public void forEachTag(byte[] tagSet, int offset, int length, IntConsumer action) {
    for (tags.moveTo(tagSet, offset); tags.position() < offset + length; ) {
      int id = tags.getCount();
      int valueLength = tags.getCount();
      action.accept(of(id, tagSet, tags.skip(valueLength), valueLength));
    }
  }
}
