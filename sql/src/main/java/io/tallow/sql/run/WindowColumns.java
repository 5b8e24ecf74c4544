package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Partitions;
import io.tallow.model.scan.WindowFunction;
import io.tallow.model.scan.WindowFunctions;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds the columns of window functions to a page that is sorted, and holds its partitions whole.
 */
record WindowColumns(Execution execution, Page rows) {

  private static final int WORK_TO_SORT_A_ROW = 32;

  /** The arrays of partitions and frames, and an aggregate's states, for each row. */
  private static final int WORKING_VALUES = 3;

  Page add(Plan.Window plan) {
    execution.hold((long) rows.size() * (plan.calls().size() + WORKING_VALUES));
    Partitions partitions =
        requireNonNull(
            Partitions.ifSorted(
                rows,
                Runs.whole(rows.size()),
                Sorter.orderOf(plan.partition()),
                Sorter.orderOf(plan.order())));
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (WindowCall call : plan.calls()) {
      WindowFunction function = call.toFunction();
      columns.add(
          function == null
              ? frameByFrame(requireNonNull(call.reduction()), partitions.frame(call.frame()))
              : new WindowFunctions(partitions).compute(function));
    }
    return new Page(columns, rows.size(), rows.last());
  }

  /** For an aggregate that must see all its values, such as an array. */
  private Vector frameByFrame(Reduction reduction, List<Partitions.Stretch> frame) {
    List<Vector> inputs =
        reduction.inputs().stream().map(each -> Evaluator.evaluate(each, rows)).toList();
    List<ValueType> types = reduction.inputs().stream().map(Expression::type).toList();
    Page values = new Page(inputs, rows.size(), true);
    var plan =
        new Plan.Group(
            new Plan.Values(types, values),
            List.of(),
            List.of(reduction.withInputs(Expressions.positions(types))));
    VectorBuilder result = new VectorBuilder(reduction.type(), rows.size());
    Vector latest = null;
    long weight = 0;
    for (int row = 0; row < rows.size(); row++) {
      int own = row;
      if (latest == null
          || frame.stream()
              .anyMatch(part ->
                  part.starts()[own] != part.starts()[own - 1]
                      || part.ends()[own] != part.ends()[own - 1])) {
        int[] members =
            frame.stream()
                .flatMapToInt(part -> IntStream.range(part.starts()[own], part.ends()[own]))
                .toArray();
        Scratch.work(WORK_TO_SORT_A_ROW * (1L + members.length));
        latest = SortedGroups.reduce(plan, values.take(members)).column(0);
        weight += latest.weight();
        execution.hold(weight);
      }
      result.add(latest, 0);
    }
    return result.build();
  }
}
