package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows in a window's order, with the partition and the peers of each. Ends are excluded. */
public final class Partitions {

  final Rows rows;
  final Runs runs;

  /** Peers are rows of one partition that the order cannot tell apart. Null if none has any. */
  private final @Nullable Runs peers;

  private final int size;
  private final List<RowOrder> order;
  private int @Nullable [] groupOfRow;

  private Partitions(Rows rows, Runs runs, @Nullable Runs peers, List<RowOrder> order) {
    this.rows = rows;
    this.runs = runs;
    this.peers = peers;
    this.order = order;
    size = rows.size();
  }

  /**
   * Cuts some runs of rows further. Returns null if one is not sorted by the partition and the
   * order.
   */
  public static @Nullable Partitions ifSorted(
      Rows rows, Runs outer, List<RowOrder> partition, List<RowOrder> order) {
    Runs runs = cut(rows, outer, partition);
    if (runs == null) {
      return null;
    }
    if (!order.isEmpty() && KeySort.of(rows, order.getFirst()).risesWithin(runs)) {
      return new Partitions(rows, runs, null, order);
    }
    Runs peers = cut(rows, runs, order);
    return peers == null ? null : new Partitions(rows, runs, peers, order);
  }

  private static @Nullable Runs cut(Rows rows, Runs whole, List<RowOrder> keys) {
    Runs runs = whole;
    for (int key = 0; key < keys.size() && runs != null; key++) {
      Scratch.work(rows.size());
      runs = KeySort.of(rows, keys.get(key)).cut(runs);
    }
    return runs;
  }

  /** The start of each row's partition. */
  int[] starts() {
    return runs.spread(runs.starts());
  }

  /** The end of each row's partition. */
  int[] ends() {
    return runs.spread(Arrays.copyOfRange(runs.starts(), 1, runs.count() + 1));
  }

  /** The number of a row's group of peers, among those of all partitions. */
  int group(int row) {
    if (peers == null) {
      return row;
    }
    if (groupOfRow == null) {
      groupOfRow = peers.numbers();
    }
    return groupOfRow[row];
  }

  int peersStart(int row) {
    return peers == null ? row : peers.starts()[group(row)];
  }

  int peersEnd(int row) {
    return peers == null ? row + 1 : peers.starts()[group(row) + 1];
  }

  /** For each row, some rows from a start up to an end. Neither goes back from row to row. */
  public record Stretch(int[] starts, int[] ends) {}

  /** The stretches that make up each row's frame, in order. Only an exclusion makes several. */
  public List<Stretch> frame(Frame frame) {
    int[] starts = edges(frame.unit(), frame.start(), false);
    int[] ends = edges(frame.unit(), frame.end(), true);
    if (frame.exclusion() == Frame.Exclusion.NO_OTHERS) {
      return List.of(new Stretch(starts, ends));
    }
    boolean dropsPeers = frame.exclusion() != Frame.Exclusion.CURRENT_ROW;
    List<Stretch> parts = new ArrayList<>();
    parts.add(
        new Stretch(starts, each(row -> Math.min(ends[row], dropsPeers ? peersStart(row) : row))));
    if (frame.exclusion() == Frame.Exclusion.TIES) {
      parts.add(
          new Stretch(
              each(row -> Math.max(starts[row], row)), each(row -> Math.min(ends[row], row + 1))));
    }
    parts.add(
        new Stretch(
            each(row -> Math.max(starts[row], dropsPeers ? peersEnd(row) : row + 1)), ends));
    return parts;
  }

  private int[] edges(Frame.Unit unit, Frame.Bound bound, boolean isEnd) {
    if (bound.edge() == Frame.Edge.UNBOUNDED_PRECEDING) {
      return starts();
    }
    if (bound.edge() == Frame.Edge.UNBOUNDED_FOLLOWING) {
      return ends();
    }
    if (!bound.range().isEmpty()) {
      return byValue(bound.range(), isEnd);
    }
    int count = (int) Math.min(bound.count(), size);
    int shift = (bound.edge() == Frame.Edge.PRECEDING ? -count : count) + (isEnd ? 1 : 0);
    Runs groups = unit == Frame.Unit.ROWS ? null : peers;
    if (groups != null) {
      int[] starts = starts();
      int[] ends = ends();
      return each(row ->
          Math.clamp(
              groups.starts()[Math.clamp((long) group(row) + shift, 0, groups.count())],
              starts[row],
              ends[row]));
    }
    int[] edges = new int[size];
    for (int run = 0; run < runs.count(); run++) {
      int start = runs.starts()[run];
      int end = runs.starts()[run + 1];
      for (int row = start; row < end; row++) {
        int edge = row + shift;
        edges[row] = edge < start ? start : edge > end ? end : edge;
      }
    }
    return edges;
  }

  /** The first row that has reached each row's limit, or for an end, that is past it. */
  private int[] byValue(List<Expression> range, boolean isEnd) {
    Vector keys = Evaluator.evaluate(range.getFirst(), rows);
    Vector limits = Evaluator.evaluate(range.getLast(), rows);
    RowOrder key = order.getFirst();
    if (range.getFirst().type() != ValueType.UNSIGNED
        && !key.descending()
        && keys instanceof Vector.Longs times
        && limits instanceof Vector.Longs furthest
        && times.nulls() == null
        && furthest.nulls() == null) {
      return byTime(times.values(), furthest.values(), isEnd);
    }
    // A null key has a null limit, so its frame is the other nulls.
    RowOrder along = new RowOrder(range.getFirst(), key.descending(), key.nullsFirst());
    int[] edges = starts();
    int[] ends = ends();
    for (int row = 0, edge = 0; row < size; row++) {
      edge = Math.max(edge, edges[row]);
      while (edge < ends[row] && along.compare(keys, edge, limits, row) < (isEnd ? 1 : 0)) {
        edge++;
      }
      edges[row] = edge;
    }
    return edges;
  }

  /** The same for ascending times, with no call for each row. */
  private int[] byTime(long[] times, long[] limits, boolean isEnd) {
    int[] edges = new int[size];
    for (int run = 0; run < runs.count(); run++) {
      int end = runs.starts()[run + 1];
      for (int row = runs.starts()[run], edge = row; row < end; row++) {
        long limit = limits[row];
        while (edge < end && (times[edge] < limit || (isEnd && times[edge] == limit))) {
          edge++;
        }
        edges[row] = edge;
      }
    }
    return edges;
  }

  int[] each(IntUnaryOperator value) {
    int[] values = new int[size];
    Arrays.setAll(values, value);
    return values;
  }
}
