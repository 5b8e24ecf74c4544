package io.tallow.engine.scan;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.model.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Halves a selection, by key or by time, until the objects or stripes that reach into each half fit
 * in memory together. Those that reach into both halves are read twice, so it cuts where few do.
 *
 * @param limit the weight in bytes past which it cuts
 */
public record Cutter(long limit, Order order) {
  /** A cut that leaves more than this share on one side is not worth its second reading. */
  static final double LARGEST_HALF = 0.8;

  /** The share of the limit that may be read twice for the sake of keeping series whole. */
  private static final double MOST_REREAD = 0.6;

  /** Which cuts a reader likes best, and which half it takes first. */
  public enum Order {
    BY_KEY,
    OLDEST_FIRST,
    NEWEST_FIRST
  }

  /** An object or a stripe, with the memory that reading it takes. */
  record Load(Extent extent, long weight) {}

  /** A cut after a key or a time, with the weights that reach into either side. */
  private record Cut(long last, long before, long after) {
    long both() {
      return before + after;
    }
  }

  Cutter withLimit(long other) {
    return new Cutter(other, order);
  }

  /** Returns the halves in the order to read them, or none if the loads fit or no cut helps. */
  List<Selection> halves(Selection whole, List<Load> loads) {
    long total = 0;
    for (Load load : loads) {
      total += load.weight;
    }
    if (total <= limit) {
      return List.of();
    }
    KeyRange keys = whole.keys();
    Cut byKey = best(loads, total, Extent::firstKey, Extent::lastKey, keys.last());
    Cut byTime = best(loads, total, Extent::minTime, Extent::maxTime, whole.maxTime());
    if (byKey != null && (byTime == null || prefers(byKey, byTime, total))) {
      return List.of(
          whole.withKeys(new KeyRange(keys.first(), byKey.last)),
          whole.withKeys(new KeyRange(byKey.last + 1, keys.last())));
    }
    if (byTime == null) {
      return List.of();
    }
    Selection older = whole.withTimes(whole.minTime(), byTime.last);
    Selection newer = whole.withTimes(byTime.last + 1, whole.maxTime());
    return order == Order.NEWEST_FIRST ? List.of(newer, older) : List.of(older, newer);
  }

  private boolean prefers(Cut byKey, Cut byTime, long total) {
    return order == Order.BY_KEY
        && (byKey.both() - total <= limit * MOST_REREAD || byKey.both() <= byTime.both());
  }

  /** Finds the cut whose heavier side is lightest. That one always follows the end of a load. */
  private static @Nullable Cut best(
      List<Load> loads,
      long total,
      ToLongFunction<Extent> start,
      ToLongFunction<Extent> end,
      long last) {
    long[][] starts = sortedWithWeights(loads, start);
    long[][] ends = sortedWithWeights(loads, end);
    Cut best = null;
    long heaviest = (long) (total * LARGEST_HALF);
    long before = 0;
    long after = total;
    for (int ended = 0, started = 0; ended < loads.size() && ends[0][ended] < last; ended++) {
      after -= ends[1][ended];
      while (started < loads.size() && starts[0][started] <= ends[0][ended]) {
        before += starts[1][started++];
      }
      if (Math.max(before, after) <= heaviest) {
        heaviest = Math.max(before, after);
        best = new Cut(ends[0][ended], before, after);
      }
    }
    return best;
  }

  private static long[][] sortedWithWeights(List<Load> loads, ToLongFunction<Extent> position) {
    long[][] columns = new long[2][loads.size()];
    for (int i = 0; i < loads.size(); i++) {
      columns[0][i] = position.applyAsLong(loads.get(i).extent);
      columns[1][i] = loads.get(i).weight;
    }
    LongArrays.quickSort(columns[0], columns[1]);
    return columns;
  }

  static List<Load> within(Selection selection, List<Load> loads) {
    return loads.stream().filter(load -> selection.overlaps(load.extent)).toList();
  }
}
