package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.version.Since;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The times over which a {@link Weigher} follows each series.
 *
 * @param from where the range starts, whether or not a row at that very time is in it
 * @param to where it ends, likewise
 * @param first the earliest time of a row in the range
 * @param last the latest time of a row in the range
 * @param now a last value holds no longer than this
 * @param bucket only its width and origin count
 * @param onlyBuckets the ascending starts of the buckets that are wanted, or null for all
 * @param formerEnd where the range ended before an alert's second look moved it (S31). From there
 *     on, a series counts only up to its newest sample in the range.
 */
public record Weighing(
    long from,
    long to,
    long first,
    long last,
    long now,
    Expression.@Nullable Bucket bucket,
    long @Nullable [] onlyBuckets,
    @Since(7) @Nullable Long formerEnd) {
  public Weighing inOnly(long[] buckets) {
    return new Weighing(from, to, first, last, now, bucket, buckets, formerEnd);
  }

  public boolean contains(long time) {
    return time >= first && time <= last;
  }

  /** Whether the sample after the range matters. It lets a value hold beyond the present. */
  public boolean needsNextSample(Aggregate measure) {
    return measure.function() == Aggregate.Function.LINEAR_SPAN || now < last;
  }

  /**
   * The farthest time on one side of the range at which a sample can still matter to a measure. A
   * held value's next sample matters at any distance, since it lets the value hold beyond the
   * present.
   */
  private long reach(Aggregate measure, boolean before) {
    long gap = measure.maxGap();
    if (before) {
      long start = Math.min(from, first);
      return gap == 0 || start - gap > start ? Long.MIN_VALUE : start - gap;
    }
    return gap == 0 || last + gap < last || measure.function() != Aggregate.Function.LINEAR_SPAN
        ? Long.MAX_VALUE
        : last + gap;
  }

  /** The same for whichever of some measures reaches farthest. */
  public long reach(List<Aggregate> measures, boolean before) {
    return measures.stream()
        .mapToLong(each -> reach(each, before))
        .reduce(before ? Math::min : Math::max)
        .orElseThrow();
  }

  long bucketOf(long time) {
    return bucket == null ? 0 : bucket.floor(time);
  }

  long endOfBucket(long start) {
    return bucket == null || start + bucket.width() < start
        ? Long.MAX_VALUE
        : start + bucket.width();
  }

  /** The first time, from this one on, that lies in a wanted bucket. */
  long nextWanted(long time) {
    if (onlyBuckets == null) {
      return time;
    }
    int found = Arrays.binarySearch(onlyBuckets, bucketOf(time));
    return found >= 0 ? time : ~found < onlyBuckets.length ? onlyBuckets[~found] : Long.MAX_VALUE;
  }
}
