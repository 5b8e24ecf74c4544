package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WindowFunction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What storage nodes do with whole series while rows wait in a batch or a block: groups, then lag
 * and lead in the order of time, then a filter.
 */
final class MergeableSteps {

  /** Such a node walks from row to row. */
  private static final int FURTHEST_NEIGHBOUR = 64;

  private MergeableSteps() {}

  static boolean suit(SeriesChain chain) {
    Deque<Node> steps = new ArrayDeque<>(chain.steps);
    Node.Group group = steps.peek() instanceof Node.Group ? (Node.Group) steps.pop() : null;
    Node.Window window = steps.peek() instanceof Node.Window ? (Node.Window) steps.pop() : null;
    if (steps.peek() instanceof Node.Filter) {
      steps.pop();
    }
    return steps.isEmpty()
        && (window == null
            || (window.partition().stream()
                    .allMatch(key -> chain.isOfSeries(chain.steps.size(), key))
                && !window.order().isEmpty()
                && isTimeOfRows(window.order().getFirst().key(), chain.table, group)
                && window.calls().values().stream()
                    .allMatch(call -> distanceOf(call.kind(), call.arguments()) != 0)));
  }

  /** Whether it differs between any two rows of a series, and is never null. */
  private static boolean isTimeOfRows(
      Expression key, Node.Table table, Node.@Nullable Group group) {
    if (group == null) {
      return key.equals(table.time());
    }
    return Expressions.replace(key, group.keys()) instanceof Expression.Bucket bucket
        && bucket.input().equals(table.time())
        && group.keys().values().stream()
            .allMatch(each -> each.equals(bucket) || table.isOfSeries(each));
  }

  /** How many rows on in the window's order it looks, or 0 if such nodes cannot compute it. */
  private static int distanceOf(WindowFunction.Kind kind, List<Expression> arguments) {
    boolean ahead = kind == WindowFunction.Kind.LEAD;
    if ((ahead || kind == WindowFunction.Kind.LAG)
        && arguments.get(1) instanceof Constant count
        && count.hasValue()
        && count.asLong() > 0
        && count.asLong() <= FURTHEST_NEIGHBOUR) {
      return (int) (ahead ? count.asLong() : -count.asLong());
    }
    return 0;
  }

  /** The plan of a chain that {@link #suit}s, in the form that such nodes read. */
  static ScanPlan.WholeSeries of(ScanPlan.WholeSeries plan) {
    Expression time = null;
    Expression filter = null;
    List<ScanPlan.Neighbour> neighbours = new ArrayList<>();
    for (SeriesStep step : plan.allSteps()) {
      if (step instanceof SeriesStep.Window window) {
        RowOrder order = window.order().getFirst();
        time = order.key();
        for (WindowFunction call : window.functions()) {
          int distance = distanceOf(call.kind(), call.arguments()) * (order.descending() ? -1 : 1);
          neighbours.add(
              new ScanPlan.Neighbour(
                  call.arguments().getFirst(),
                  distance,
                  call.ignoreNulls(),
                  call.arguments().getLast()));
        }
      } else {
        filter = ((SeriesStep.Filter) step).condition();
      }
    }
    return new ScanPlan.WholeSeries(
        plan.first(), plan.series(), time, neighbours, filter, plan.then());
  }
}
