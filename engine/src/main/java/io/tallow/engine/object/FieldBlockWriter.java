package io.tallow.engine.object;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.codec.DoubleEncoder;
import io.tallow.engine.codec.Effort;
import io.tallow.engine.codec.IntegerEncoder;
import io.tallow.engine.codec.TextCodec;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds one field's block of a stripe, with an entry for each chunk in which the field has values.
 *
 * <p>An entry is its length with two flags, the number of chunks passed over if {@link #SKIPS}, the
 * count and numbers of the rows that have a value if {@link #SPARSE}, and the values. Those may
 * begin with a {@link StoredSummary}.
 */
final class FieldBlockWriter {
  static final int SKIPS = 1;
  static final int SPARSE = 2;
  static final int FLAG_BITS = 2;

  final ByteSink block = new ByteSink(64);
  long textBytes;
  boolean hasSummaries;

  /** Of the numbers in the block. Both are NaN if one of them is. */
  double least = Double.POSITIVE_INFINITY;

  double greatest = Double.NEGATIVE_INFINITY;

  private final FieldKind kind;
  private final Encoders encoders;
  private int nextChunk;

  /** The scratch space that a writer's blocks share. */
  static final class Encoders {
    final IntegerEncoder integers;
    final DoubleEncoder doubles;
    final ByteSink entry = new ByteSink(256);
    long[] rowNumbers = {};

    /** Is null while the cluster's version allows no summaries. */
    final @Nullable StoredSummary summaries;

    Encoders(Effort effort, boolean storesSummaries) {
      summaries = storesSummaries ? new StoredSummary() : null;
      integers = new IntegerEncoder(effort);
      doubles = new DoubleEncoder(integers);
    }
  }

  FieldBlockWriter(FieldKind kind, Encoders encoders) {
    this.kind = kind;
    this.encoders = encoders;
  }

  void clear() {
    block.clear();
    textBytes = 0;
    hasSummaries = false;
    least = Double.POSITIVE_INFINITY;
    greatest = Double.NEGATIVE_INFINITY;
    nextChunk = 0;
  }

  /**
   * Adds the samples that belong to a range of rows, and returns their size in bytes.
   *
   * @param form that of the samples, if they are {@link Digits}
   */
  int add(int chunk, Samples rows, int firstRow, int endRow, Samples samples, int form) {
    int from = samples.firstAtOrAfter(rows.times[firstRow]);
    int to = samples.firstAfter(rows.times[endRow - 1]);
    if (from == to) {
      return 0;
    }
    ByteSink entry = encoders.entry;
    entry.clear();
    boolean sparse = to - from < endRow - firstRow;
    if (sparse) {
      entry.putUnsigned((long) to - from);
      findRows(rows.times, firstRow, endRow, samples.times, from, to);
      encoders.integers.encodeSized(encoders.rowNumbers, 0, to - from, entry);
    }
    switch (kind) {
      case DOUBLE -> {
        int start = entry.size();
        if (form == Digits.NONE) {
          encoders.doubles.encode(samples.numbers, from, to, entry);
        } else {
          encoders.doubles.encodeDigits(form, samples.numbers, from, to, entry);
        }
        if (encoders.summaries != null
            && entry.size() - start >= StoredSummary.FEWEST_CHUNK_BYTES) {
          encoders.summaries.insert(samples.numbers, from, to, form, encoders, start);
          hasSummaries = true;
        }
      }
      case INTEGER -> encoders.integers.encode(samples.numbers, from, to, entry);
      case TEXT -> textBytes += TextCodec.encode(samples.texts, from, to, encoders.integers, entry);
    }
    if (kind != FieldKind.TEXT) {
      widenBounds(samples.numbers, from, to, form);
    }
    boolean skips = chunk > nextChunk;
    block.putUnsigned(
        (long) entry.size() << FLAG_BITS | (sparse ? SPARSE : 0) | (skips ? SKIPS : 0));
    if (skips) {
      block.putUnsigned((long) chunk - nextChunk);
    }
    block.put(entry);
    nextChunk = chunk + 1;
    return entry.size();
  }

  /** Doubles are compared as integers that have their order, which needs no branch. */
  private void widenBounds(long[] numbers, int from, int to, int form) {
    long flipped = kind == FieldKind.DOUBLE && form == Digits.NONE ? Long.MAX_VALUE : 0;
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long rank = numbers[i] ^ (numbers[i] >> 63 & flipped);
      low = Math.min(low, rank);
      high = Math.max(high, rank);
    }
    widenBounds(low, flipped, form);
    widenBounds(high, flipped, form);
  }

  private void widenBounds(long rank, long flipped, int form) {
    double value =
        form != Digits.NONE
            ? Digits.valueOf(form, rank)
            : flipped == 0 ? (double) rank : Double.longBitsToDouble(rank ^ (rank >> 63 & flipped));
    least = Math.min(least, value);
    greatest = Math.max(greatest, value);
  }

  /** A slow signal comes every so many rows, so the last stride is tried before a search. */
  private void findRows(long[] rowTimes, int firstRow, int endRow, long[] times, int from, int to) {
    long[] rowNumbers = LongArrays.grow(encoders.rowNumbers, to - from, 0);
    encoders.rowNumbers = rowNumbers;
    int previous = firstRow - 1;
    int stride = 1;
    for (int i = from; i < to; i++) {
      int row = previous + stride;
      if (row >= endRow || rowTimes[row] != times[i]) {
        row = Arrays.binarySearch(rowTimes, previous + 1, endRow, times[i]);
        stride = row - previous;
      }
      rowNumbers[i - from] = (long) row - firstRow;
      previous = row;
    }
  }
}
