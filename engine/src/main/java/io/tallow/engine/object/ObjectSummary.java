package io.tallow.engine.object;

import io.tallow.engine.series.Extent;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;

/**
 * What a manifest knows of an object, which is enough to skip it or to find its index.
 *
 * @param textBytes the size of its texts before compression
 */
public record ObjectSummary(Extent extent, int bytes, int indexOffset, long textBytes) {
  /** Returns a measure of the memory and time that rewriting the object takes. */
  public long weight() {
    return bytes + textBytes;
  }

  /** Returns a bound on its decoded index: a block has 2 bytes or more here, and 16 there. */
  public long mostIndexBytes() {
    return 8L * (bytes - indexOffset);
  }

  void writeTo(ByteSink sink) {
    extent.writeTo(sink);
    sink.putUnsigned(bytes);
    sink.putUnsigned(indexOffset);
    sink.putUnsigned(textBytes);
  }

  static ObjectSummary readFrom(ByteSource source) {
    return new ObjectSummary(
        Extent.readFrom(source), source.getCount(), source.getCount(), source.getUnsigned());
  }
}
