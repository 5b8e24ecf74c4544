package io.tallow.engine.object;

import io.tallow.engine.codec.DoubleDecoder;
import io.tallow.engine.codec.IntegerDecoder;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;

/** The scratch space of the cursors that one thread reads. */
public final class Decoders {
  final IntegerDecoder integers = new IntegerDecoder();
  final DoubleDecoder doubles = new DoubleDecoder(integers);
  final ByteSource source = new ByteSource();

  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);
  private long[] rowNumbers = {};

  Samples samples(FieldKind kind, int count) {
    Samples samples = kind == FieldKind.TEXT ? texts : numbers;
    samples.reserve(count);
    return samples;
  }

  long[] rowNumbers(int count) {
    if (rowNumbers.length < count) {
      rowNumbers = new long[count * 2];
    }
    return rowNumbers;
  }
}
