package io.tallow.model.scan;

import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import java.util.stream.IntStream;

/**
 * Aggregates frames that slide over rows, in time that does not depend on their length. Nothing is
 * ever subtracted, so a huge value leaves no error behind when it leaves the frame.
 *
 * <p>Each frame is cut in two at a pivot. The part before it is among the suffixes that end at the
 * pivot, and the part after it among the prefixes that start there. The pivot moves to a frame's
 * end whenever a start has reached it, so each row is added to one suffix and one prefix.
 */
final class FrameAggregator {
  private final Aggregate aggregate;
  private final int size;
  private final Accumulator rows;
  private final Accumulator results;
  private final int[] targets;

  FrameAggregator(Aggregate aggregate, Rows input) {
    this.aggregate = aggregate;
    this.size = input.size();
    this.targets = IntStream.range(0, size).toArray();
    this.rows = empty();
    this.results = empty();
    rows.add(targets, input);
  }

  /** Adds to each row's result the rows from its start up to its end. Neither may ever go back. */
  void add(int[] starts, int[] ends) {
    Accumulator suffixes = empty();
    Accumulator prefixes = empty();
    int pivot = 0;
    int prefixEnd = 0;
    for (int row = 0; row < size; row++) {
      int start = starts[row];
      int end = ends[row];
      if (start >= end) {
        continue;
      }
      if (start >= pivot) {
        pivot = end;
        prefixEnd = end;
        for (int each = end - 1; each >= start; each--) {
          merge(rows, each, suffixes, each);
          if (each + 1 < end) {
            merge(suffixes, each + 1, suffixes, each);
          }
        }
      }
      for (; prefixEnd < end; prefixEnd++) {
        if (prefixEnd > pivot) {
          merge(prefixes, prefixEnd - 1, prefixes, prefixEnd);
        }
        merge(rows, prefixEnd, prefixes, prefixEnd);
      }
      merge(suffixes, start, results, row);
      if (end > pivot) {
        merge(prefixes, end - 1, results, row);
      }
    }
  }

  Vector finish() {
    return results.finish(results.state(size), size);
  }

  private Accumulator empty() {
    Accumulator accumulator = Accumulator.of(aggregate);
    accumulator.reserve(size);
    return accumulator;
  }

  private void merge(Accumulator source, int from, Accumulator target, int to) {
    targets[from] = to;
    target.mergeAll(targets, new ScanResult.State(source.cells, source.texts), from, from + 1);
  }
}
