package io.tallow.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a write asks of its database's limits, so that a pending change to them spares it if the old
 * and the new would store the same lines (S6). Both sides say so as names of columns that stand for
 * amounts, rounded to powers of two. A real name with such a hash only costs time.
 *
 * @param refused whether a limit has refused one of its lines
 * @param aheadNanos how far its latest row is ahead of the gateway's clock
 * @param rows at least as many as its series
 */
public record LimitUse(boolean refused, long aheadNanos, long rows) {
  private static final int REFUSED = -1;
  private static final int AHEAD = REFUSED - Long.SIZE;
  private static final int ROWS = AHEAD - Long.SIZE;

  public ColumnUse asNames() {
    int[] names = new int[3];
    int count = 0;
    names[count++] = ROWS + bitsOf(rows);
    if (aheadNanos > 0) {
      names[count++] = AHEAD + bitsOf(aheadNanos);
    }
    if (refused) {
      names[count++] = REFUSED;
    }
    return new ColumnUse(Arrays.copyOf(names, count), new long[0]);
  }

  /**
   * Names the writes that two sets of options could judge differently. A rate decides only when a
   * write is taken, so it names none.
   */
  public static ChangeScope between(Database.Options old, Database.Options next) {
    List<Integer> names = new ArrayList<>();
    addAbove(old.maxSeries(), next.maxSeries(), ROWS, names);
    addAbove(old.maxFutureNanos(), next.maxFutureNanos(), AHEAD, names);
    if (old.maxSeries() != next.maxSeries() || old.maxFutureNanos() != next.maxFutureNanos()) {
      names.add(REFUSED);
    }
    return new ChangeScope(names, List.of());
  }

  /** A limit of 0 is none. Series are counted afresh under a new one, even if it is higher. */
  private static void addAbove(long old, long next, int first, List<Integer> names) {
    if (next != old && next != 0) {
      IntStream.range(bitsOf(next), Long.SIZE).forEach(bits -> names.add(first + bits));
    }
  }

  private static int bitsOf(long amount) {
    return Long.SIZE - Long.numberOfLeadingZeros(amount);
  }
}
