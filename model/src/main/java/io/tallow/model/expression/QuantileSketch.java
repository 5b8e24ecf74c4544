package io.tallow.model.expression;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;
import java.util.Base64;

/**
 * Counts doubles by their leading bits, and drops one more bit whenever that makes too many bins.
 * So it is exact for few distinct values, finer for a narrow range, and the same in whatever order
 * values and other sketches are added.
 */
public final class QuantileSketch {
  private static final int MOST_BINS = 2048;
  private static final int OBJECT_BYTES = 80;

  /** Ascending {@linkplain ValueOrder#rank(double) ranks}, without the dropped bits. */
  private long[] bins = new long[4];

  private long[] counts = new long[4];
  private int size;
  private int droppedBits;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  public void add(double value) {
    long rank = ValueOrder.rank(value);
    least = Math.min(least, rank);
    greatest = Math.max(greatest, rank);
    count(rank, 1);
  }

  /** Adds what another sketch has {@linkplain #pack packed}. */
  public void merge(String packed) {
    ByteSource source = new ByteSource(Base64.getDecoder().decode(packed), 0);
    int theirDropped = (int) source.getUnsigned();
    least = Math.min(least, source.getLong());
    greatest = Math.max(greatest, source.getLong());
    while (droppedBits < theirDropped) {
      dropBit();
    }
    long bin = 0;
    for (long left = source.getUnsigned(); left > 0; left--) {
      bin += source.getUnsigned();
      count(bin << theirDropped, source.getUnsigned());
    }
  }

  public String pack() {
    ByteSink sink = new ByteSink(32 + 4 * size);
    sink.putUnsigned(droppedBits);
    sink.putLong(least);
    sink.putLong(greatest);
    sink.putUnsigned(size);
    for (int i = 0; i < size; i++) {
      sink.putUnsigned(bins[i] - (i == 0 ? 0 : bins[i - 1]));
      sink.putUnsigned(counts[i]);
    }
    return Base64.getEncoder().encodeToString(sink.toArray());
  }

  public long heapBytes() {
    return OBJECT_BYTES + 2L * Long.BYTES * bins.length;
  }

  /** Estimates percentile_cont of at least one value. */
  public double percentile(double fraction) {
    double position = fraction * (Arrays.stream(counts, 0, size).sum() - 1);
    long below = (long) position;
    double low = valueAt(below);
    return position == below ? low : low + (position - below) * (valueAt(below + 1) - low);
  }

  /** Takes the values of a bin to be evenly spread over it. */
  private double valueAt(long position) {
    int index = 0;
    long within = position;
    for (; within >= counts[index]; index++) {
      within -= counts[index];
    }
    boolean isLast = index == size - 1 && within == counts[index] - 1;
    if (position == 0 || isLast) {
      return valueOf(isLast ? greatest : least);
    }
    long start = bins[index] << droppedBits;
    // A bin starts at a round number, and zero in particular is common and wanted exactly.
    if (start == 0) {
      return 0;
    }
    double low = valueOf(Math.max(start, least));
    double high = valueOf(Math.min(start + (1L << droppedBits) - 1, greatest));
    if (!Double.isFinite(high - low)) {
      return start < 0 ? high : low;
    }
    return low + (high - low) * ((within + 0.5) / counts[index]);
  }

  private static double valueOf(long rank) {
    return Double.longBitsToDouble(rank ^ ((rank >> 63) >>> 1));
  }

  private void count(long rank, long count) {
    int index = Arrays.binarySearch(bins, 0, size, rank >> droppedBits);
    while (index < 0 && size == MOST_BINS) {
      dropBit();
      index = Arrays.binarySearch(bins, 0, size, rank >> droppedBits);
    }
    if (index < 0) {
      index = ~index;
      if (size == bins.length) {
        bins = Arrays.copyOf(bins, 2 * size);
        counts = Arrays.copyOf(counts, 2 * size);
      }
      System.arraycopy(bins, index, bins, index + 1, size - index);
      System.arraycopy(counts, index, counts, index + 1, size++ - index);
      bins[index] = rank >> droppedBits;
      counts[index] = 0;
    }
    counts[index] += count;
  }

  private void dropBit() {
    droppedBits++;
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (kept > 0 && bins[kept - 1] == bins[i] >> 1) {
        counts[kept - 1] += counts[i];
      } else {
        bins[kept] = bins[i] >> 1;
        counts[kept++] = counts[i];
      }
    }
    size = kept;
  }
}
