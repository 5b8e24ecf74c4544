package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.WindowCall;
import io.tallow.sql.syntax.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Rows in a window's order, with the partition and the peers of each. Ends are excluded. */
final class Partitions {
  final Page rows;
  final int size;
  final int[] start;
  final int[] end;

  /**
   * Peers are rows of one partition that the order cannot tell apart. Their groups count from 0.
   */
  final int[] group;

  /** Where each group starts, and then the number of rows. */
  final int[] groupStarts;

  private final List<Plan.SortKey> order;

  Partitions(Page rows, List<Plan.SortKey> partition, List<Plan.SortKey> order) {
    List<Plan.SortKey> keys = Expressions.concat(partition, order);
    this.order = order;
    this.size = rows.size();
    this.rows = rows;
    this.start = new int[size];
    this.end = new int[size];
    this.group = new int[size];
    int[] starts = closed(Sorter.runStarts(rows, partition));
    for (int i = 0; i + 1 < starts.length; i++) {
      Arrays.fill(start, starts[i], starts[i + 1], starts[i]);
      Arrays.fill(end, starts[i], starts[i + 1], starts[i + 1]);
    }
    this.groupStarts = closed(Sorter.runStarts(rows, keys));
    for (int i = 0; i + 1 < groupStarts.length; i++) {
      Arrays.fill(group, groupStarts[i], groupStarts[i + 1], i);
    }
  }

  private int[] closed(int[] starts) {
    int[] all = Arrays.copyOf(starts, starts.length + 1);
    all[starts.length] = size;
    return all;
  }

  int peersStart(int row) {
    return groupStarts[group[row]];
  }

  int peersEnd(int row) {
    return groupStarts[group[row] + 1];
  }

  /** For each row, some rows from a start up to an end. Neither goes back from row to row. */
  record Stretch(int[] starts, int[] ends) {}

  /** The stretches that make up each row's frame, in order. Only an exclusion makes several. */
  List<Stretch> frame(WindowCall.Frame frame) {
    int[] starts = edges(frame.unit(), frame.start(), false);
    int[] ends = edges(frame.unit(), frame.end(), true);
    if (frame.exclusion() == Window.Exclusion.NO_OTHERS) {
      return List.of(new Stretch(starts, ends));
    }
    boolean peers = frame.exclusion() != Window.Exclusion.CURRENT_ROW;
    List<Stretch> parts = new ArrayList<>();
    parts.add(new Stretch(starts, each(row -> Math.min(ends[row], peers ? peersStart(row) : row))));
    if (frame.exclusion() == Window.Exclusion.TIES) {
      parts.add(
          new Stretch(
              each(row -> Math.max(starts[row], row)), each(row -> Math.min(ends[row], row + 1))));
    }
    parts.add(
        new Stretch(each(row -> Math.max(starts[row], peers ? peersEnd(row) : row + 1)), ends));
    return parts;
  }

  private int[] edges(Window.Unit unit, WindowCall.Bound bound, boolean isEnd) {
    if (bound.edge() == Window.Edge.UNBOUNDED_PRECEDING) {
      return start;
    }
    if (bound.edge() == Window.Edge.UNBOUNDED_FOLLOWING) {
      return end;
    }
    if (!bound.range().isEmpty()) {
      return byValue(bound.range(), isEnd);
    }
    long count = Math.min(bound.count(), size);
    long shift = (bound.edge() == Window.Edge.PRECEDING ? -count : count) + (isEnd ? 1 : 0);
    return each(row -> {
      long edge =
          unit == Window.Unit.ROWS
              ? row + shift
              : groupStarts[Math.clamp(group[row] + shift, 0, groupStarts.length - 1)];
      return Math.clamp(edge, start[row], end[row]);
    });
  }

  /** The first row that has reached each row's limit, or for an end, that is past it. */
  private int[] byValue(List<Expression> range, boolean isEnd) {
    Vector keys = Evaluator.evaluate(range.getFirst(), rows);
    Vector limits = Evaluator.evaluate(range.getLast(), rows);
    Plan.SortKey key = order.getFirst();
    // A null key has a null limit, so its frame is the other nulls.
    RowOrder along = new RowOrder(range.getFirst(), key.descending(), key.nullsFirst());
    int[] edges = new int[size];
    for (int row = 0, edge = 0; row < size; row++) {
      edge = Math.max(edge, start[row]);
      while (edge < end[row] && along.compare(keys, edge, limits, row) < (isEnd ? 1 : 0)) {
        edge++;
      }
      edges[row] = edge;
    }
    return edges;
  }

  int[] each(IntUnaryOperator value) {
    int[] values = new int[size];
    Arrays.setAll(values, value);
    return values;
  }
}
