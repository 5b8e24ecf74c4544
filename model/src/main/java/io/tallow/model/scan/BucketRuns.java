package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts one series' ascending times into runs that share a time bucket. */
final class BucketRuns {
  long[] buckets = new long[1];
  int[] groups = new int[1];
  int count;

  private final Expression.@Nullable Bucket bucket;
  private int[] ends = new int[1];
  private int rowCount;

  BucketRuns(Expression.@Nullable Bucket bucket) {
    this.bucket = bucket;
  }

  void cut(Samples rows) {
    rowCount = rows.size;
    count = 0;
    if (bucket == null) {
      add(0, rowCount);
      return;
    }
    long[] times = rows.times;
    long width = bucket.width();
    long start = bucket.floor(times[0]);
    int length = 1;
    for (int from = 0; from < rowCount; from += length) {
      if (!within(times[from], start, width)) {
        start = bucketAfter(start, times[from], bucket);
      }
      length = endOfBucket(times, from, from + length - 1, start, width) - from;
      add(start, from + length);
    }
  }

  /** Sampling is regular, so the run is about as long as the one before. */
  private int endOfBucket(long[] times, int from, int guess, long start, long width) {
    int end = Math.min(guess + 1, rowCount);
    while (end > from + 1 && !within(times[end - 1], start, width)) {
      end--;
    }
    while (end < rowCount && within(times[end], start, width)) {
      end++;
    }
    return end;
  }

  /** Returns the start of a time's bucket, which is most often the next after a known one. */
  static long bucketAfter(long start, long time, Expression.Bucket bucket) {
    boolean isNext = Long.compareUnsigned(time - start, 2 * bucket.width()) < 0;
    return isNext ? start + bucket.width() : bucket.floor(time);
  }

  static boolean within(long time, long start, long width) {
    // Unsigned, without the two calls that the quick compiler makes of the library's method.
    return time - start + Long.MIN_VALUE < width + Long.MIN_VALUE;
  }

  private void add(long start, int end) {
    if (count == ends.length) {
      ends = Arrays.copyOf(ends, count * 4);
      buckets = Arrays.copyOf(buckets, count * 4);
      groups = new int[count * 4];
    }
    buckets[count] = start;
    ends[count++] = end;
  }

  /** Returns where a run ends among samples that may skip rows, given where it starts. */
  int end(int run, Samples samples, int from) {
    if (bucket == null) {
      return samples.size;
    }
    if (samples.size == rowCount) {
      return ends[run];
    }
    // The search starts at whichever end of the run is likely to be nearer.
    int rows = ends[run] - (run == 0 ? 0 : ends[run - 1]);
    int end = Math.min(samples.size, from + rows);
    if (2 * samples.size < rowCount) {
      for (end = from;
          end < samples.size && within(samples.times[end], buckets[run], bucket.width()); ) {
        end++;
      }
    }
    while (end > from && !within(samples.times[end - 1], buckets[run], bucket.width())) {
      end--;
    }
    return end;
  }
}
