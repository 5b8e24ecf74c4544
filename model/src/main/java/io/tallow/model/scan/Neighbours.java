package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
    IntStream all = IntStream.range(0, rows.size());
    byTime =
        ascendInEachSeries(times)
            ? all.toArray()
            : all.boxed()
                .sorted(Comparator.comparingLong(row -> times[row]))
                .mapToInt(row -> row)
                .toArray();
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
    Scratch.charge(2L * Long.BYTES * rows.size());
    Vector values = Evaluator.evaluate(neighbour.value(), rows);
    Vector fallbacks = Evaluator.evaluate(neighbour.fallback(), rows);
    int[] next = links(neighbour.distance() > 0, neighbour.ignoreNulls() ? values.nulls() : null);
    int steps = Math.abs(neighbour.distance());
    VectorBuilder result = new VectorBuilder(neighbour.value().type(), next.length);
    for (int row = 0; row < next.length; row++) {
      int found = next[row];
      for (int step = 1; step < steps && found != NO_ROW; step++) {
        found = next[found];
      }
      result.add(found == NO_ROW ? fallbacks : values, found == NO_ROW ? row : found);
    }
    return result.build();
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
