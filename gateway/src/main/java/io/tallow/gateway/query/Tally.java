package io.tallow.gateway.query;

import io.tallow.wire.GatewayRequest.Load;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts some requests and their times. Tallies can be added up, which percentiles cannot. */
final class Tally {
  /** Bucket 0 holds the times up to this, and each further one a factor of 1.26 more. */
  private static final double SHORTEST_NANOS = 100_000;

  private static final double LOG_OF_FACTOR = Math.log(2) / 3;

  private int[] histogram = {};
  private long errors;
  private long samples;

  void count(long nanos, boolean failed) {
    int bucket = (int) Math.ceil(Math.log(Math.max(1, nanos / SHORTEST_NANOS)) / LOG_OF_FACTOR);
    widen(bucket + 1);
    histogram[bucket]++;
    errors += failed ? 1 : 0;
  }

  void countSamples(long stored) {
    samples += stored;
  }

  void add(Tally other) {
    add(other.histogram, other.errors, other.samples);
  }

  void add(Load load) {
    add(load.histogram(), load.errors(), load.samples());
  }

  Load toLoad(long group, String kind) {
    return new Load(group, kind, errors, samples, histogram.clone());
  }

  long requests() {
    return Arrays.stream(histogram).asLongStream().sum();
  }

  long errors() {
    return errors;
  }

  long samples() {
    return samples;
  }

  /** The middle of the bucket that this share of the requests reaches, or null without any. */
  @Nullable Double percentileMillis(double share) {
    long left = (long) Math.ceil(share * requests());
    for (int bucket = 0; bucket < histogram.length; bucket++) {
      left -= histogram[bucket];
      if (left <= 0) {
        return Math.round(SHORTEST_NANOS * Math.exp((bucket - 0.5) * LOG_OF_FACTOR) / 1e4) / 100.0;
      }
    }
    return null;
  }

  private void add(int[] counts, long moreErrors, long moreSamples) {
    widen(counts.length);
    for (int bucket = 0; bucket < counts.length; bucket++) {
      histogram[bucket] += counts[bucket];
    }
    errors += moreErrors;
    samples += moreSamples;
  }

  private void widen(int buckets) {
    if (histogram.length < buckets) {
      histogram = Arrays.copyOf(histogram, buckets);
    }
  }
}
