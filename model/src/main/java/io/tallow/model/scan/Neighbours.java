package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows before and after each row in its series, without moving any. */
final class Neighbours {
  private static final int NO_ROW = -1;

  private final Rows rows;
  private final int[] seriesOfRow;
  private final int seriesCount;

  /** The rows in an order in which each series' times ascend. */
  private final int[] byTime;

  private final Map<Boolean, int[]> linksOfAll = new HashMap<>();

  Neighbours(Rows rows, List<Expression> series, Expression time) {
    Scratch.charge(4L * Integer.BYTES * rows.size());
    this.rows = rows;
    KeyTable keys = new KeyTable(series);
    seriesOfRow =
        keys.numbersOf(
            series.stream().map(key -> Evaluator.evaluate(key, rows)).toArray(Vector[]::new),
            rows.size());
    seriesCount = keys.size();

    long[] times = ((Vector.Longs) Evaluator.evaluate(time, rows)).values();
    // Only series that a scan cut by time can be out of order.
    byTime =
        ascendInEachSeries(times)
            ? inOrder(rows.size())
            : IntStream.range(0, rows.size())
                .boxed()
                .sorted(Comparator.comparingLong(row -> times[row]))
                .mapToInt(row -> row)
                .toArray();
  }

  private static int[] inOrder(int count) {
    int[] all = new int[count];
    for (int row = 0; row < count; row++) {
      all[row] = row;
    }
    return all;
  }

  private boolean ascendInEachSeries(long[] times) {
    long[] latest = new long[seriesCount];
    Arrays.fill(latest, Long.MIN_VALUE);
    for (int row = 0; row < seriesOfRow.length; row++) {
      if (times[row] < latest[seriesOfRow[row]]) {
        return false;
      }
      latest[seriesOfRow[row]] = times[row];
    }
    return true;
  }

  Vector valuesOf(ScanPlan.Neighbour neighbour) {
    Scratch.charge(3L * Long.BYTES * rows.size());
    Vector values = Evaluator.evaluate(neighbour.value(), rows);
    boolean later = neighbour.distance() > 0;
    int[] next =
        neighbour.ignoreNulls()
            ? links(later, values.nulls())
            : linksOfAll.computeIfAbsent(later, _ -> links(later, null));
    int steps = Math.abs(neighbour.distance());
    // The fallbacks that are needed follow the values, so that one gather takes both.
    int[] sources = new int[next.length];
    int[] alone = new int[next.length];
    int count = 0;
    for (int row = 0; row < next.length; row++) {
      int found = next[row];
      for (int step = 1; step < steps && found != NO_ROW; step++) {
        found = next[found];
      }
      if (found == NO_ROW) {
        alone[count] = row;
        found = next.length + count++;
      }
      sources[row] = found;
    }
    VectorBuilder both = new VectorBuilder(neighbour.value().type(), next.length + count);
    both.addAll(values);
    both.addAll(Evaluator.evaluate(neighbour.fallback(), rows.subset(Arrays.copyOf(alone, count))));
    return both.build().take(sources);
  }

  /** For each row, the nearest one on one side of it that is not to be passed over. */
  private int[] links(boolean later, boolean @Nullable [] passedOver) {
    int[] links = new int[byTime.length];
    int[] nearest = new int[seriesCount];
    Arrays.fill(nearest, NO_ROW);
    for (int i = 0; i < byTime.length; i++) {
      int row = byTime[later ? byTime.length - 1 - i : i];
      links[row] = nearest[seriesOfRow[row]];
      if (passedOver == null || !passedOver[row]) {
        nearest[seriesOfRow[row]] = row;
      }
    }
    return links;
  }
}
