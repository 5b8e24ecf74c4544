package io.tallow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;

/** Encodes sequences, and checks that every suffix that a reader may ask for comes back exactly. */
final class RoundTrips {
  private final IntegerEncoder integerEncoder = new IntegerEncoder(Effort.THOROUGH);
  private final IntegerDecoder integerDecoder = new IntegerDecoder();
  private final DoubleEncoder doubleEncoder = new DoubleEncoder(integerEncoder);
  private final DoubleEncoder hastyEncoder = new DoubleEncoder(new IntegerEncoder(Effort.HASTY));
  private final DoubleDecoder doubleDecoder = new DoubleDecoder(integerDecoder);

  private interface Encoder {
    void encode(long[] values, int from, int to, ByteSink sink);
  }

  private interface Decoder {
    void decode(ByteSource source, int count, long[] values, int from, int to);
  }

  /** Returns the encoded size. */
  int ofIntegers(long[] values) {
    return check(values, integerEncoder::encode, integerDecoder::decode);
  }

  /** Takes raw bits, and returns the encoded size. */
  int ofDoubles(long[] bits) {
    check(bits, hastyEncoder::encode, doubleDecoder::decode);
    return check(bits, doubleEncoder::encode, doubleDecoder::decode);
  }

  int ofDoubles(double[] values) {
    return ofDoubles(Arrays.stream(values).mapToLong(Double::doubleToRawLongBits).toArray());
  }

  private static int check(long[] values, Encoder encoder, Decoder decoder) {
    int count = values.length;
    long[] shifted = new long[count + 2];
    System.arraycopy(values, 0, shifted, 1, count);
    ByteSink sink = new ByteSink(0);
    encoder.encode(shifted, 1, count + 1, sink);
    int size = sink.size();
    sink.putLong(-1);
    for (int wanted : new int[] {count, 1, Math.min(2, count), count / 2 + 1}) {
      long[] decoded = new long[wanted + 2];
      decoder.decode(new ByteSource(sink.toArray(), 0), count, decoded, 1, wanted + 1);
      long[] expected = new long[wanted + 2];
      System.arraycopy(values, count - wanted, expected, 1, wanted);
      assertThat(Arrays.mismatch(decoded, expected)).as("first wrong of %d", wanted).isEqualTo(-1);
    }
    return size;
  }
}
