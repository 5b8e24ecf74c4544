package io.tallow.engine.object;

import io.tallow.engine.codec.DoubleDecoder;
import io.tallow.engine.codec.IntegerDecoder;
import io.tallow.model.bytes.ByteSource;

/** The scratch space of the cursors that one thread reads. */
public final class Decoders {
  final IntegerDecoder integers = new IntegerDecoder();
  final DoubleDecoder doubles = new DoubleDecoder(integers);
  final ByteSource source = new ByteSource();

  private long[] rowNumbers = {};

  long[] rowNumbers(int count) {
    if (rowNumbers.length < count) {
      rowNumbers = new long[count * 2];
    }
    return rowNumbers;
  }
}
