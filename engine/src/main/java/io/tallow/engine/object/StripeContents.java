package io.tallow.engine.object;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.Arrays;

/**
 * What a stripe may hold, so that a scan can leave it unread. Stripes that 0.1.0 wrote have none.
 *
 * @param tags a Bloom filter of the hashes of its tags, with all of a hash's bits in one word
 * @param bounds for each block its least and greatest number, rounded outwards; NaN if unknown
 */
public record StripeContents(long[] tags, float[] bounds) {
  static final StripeContents UNKNOWN = new StripeContents(new long[] {-1}, new float[0]);

  /** Twelve bits a tag, for about one false hit in a hundred. */
  private static final int TAGS_IN_WORD = 5;

  static StripeContents of(IntCollection tagHashes, double[] exactBounds) {
    long[] words = new long[tagHashes.size() / TAGS_IN_WORD + 1];
    tagHashes.forEach(hash -> words[wordOf(hash, words)] |= bitsOf(hash));
    float[] bounds = new float[exactBounds.length];
    for (int i = 0; i < bounds.length; i += 2) {
      float least = (float) exactBounds[i];
      float greatest = (float) exactBounds[i + 1];
      bounds[i] = least > exactBounds[i] ? Math.nextDown(least) : least;
      bounds[i + 1] = greatest < exactBounds[i + 1] ? Math.nextUp(greatest) : greatest;
    }
    return new StripeContents(words, bounds);
  }

  boolean mayHaveAny(int[] tagHashes) {
    for (int hash : tagHashes) {
      if ((~tags[wordOf(hash, tags)] & bitsOf(hash)) == 0) {
        return true;
      }
    }
    return false;
  }

  double least(int block) {
    return bounds.length == 0 ? Double.NaN : bounds[2 * block];
  }

  double greatest(int block) {
    return bounds.length == 0 ? Double.NaN : bounds[2 * block + 1];
  }

  int heapBytes() {
    return 48 + Long.BYTES * tags.length + Float.BYTES * bounds.length;
  }

  private static int wordOf(int hash, long[] words) {
    return (int) ((((hash * 0xC2B2_AE3D_27D4_EB4FL) >>> 32) * words.length) >>> 32);
  }

  private static long bitsOf(int hash) {
    long mixed = hash * 0x9E37_79B9_7F4A_7C15L;
    return (1L << (mixed >>> 58))
        | (1L << (mixed >>> 52))
        | (1L << (mixed >>> 46))
        | (1L << (mixed >>> 40));
  }

  void writeTo(ByteSink sink) {
    sink.putUnsigned(tags.length);
    Arrays.stream(tags).forEach(sink::putLong);
    sink.putUnsigned(bounds.length);
    for (float bound : bounds) {
      sink.putInt(Float.floatToIntBits(bound));
    }
  }

  static StripeContents readFrom(ByteSource source) {
    long[] tags = new long[source.getCount()];
    Arrays.setAll(tags, _ -> source.getLong());
    float[] bounds = new float[source.getCount()];
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = Float.intBitsToFloat(source.getInt());
    }
    return new StripeContents(tags, bounds);
  }
}
