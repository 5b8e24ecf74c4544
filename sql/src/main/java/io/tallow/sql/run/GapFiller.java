package io.tallow.sql.run;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.FilledBuckets;
import io.tallow.model.scan.Span;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.List;

/** Gives every series a row for every bucket, and fills the columns that ask for it. */
final class GapFiller {
  private GapFiller() {}

  /** The groups are sorted by their series and then their bucket. */
  static Page fill(Execution execution, Plan.FillGaps plan, Page groups) {
    int[] starts =
        plan.seriesKeys().isEmpty() ? new int[] {0} : Sorter.runStarts(groups, plan.seriesKeys());
    execution.hold(plan.range().steps());
    long[] buckets = plan.range().starts();
    execution.hold((long) starts.length * buckets.length * groups.columns().size());

    var rows = new FilledBuckets((Vector.Longs) groups.column(plan.bucket()), starts, buckets);
    List<Vector> columns = new ArrayList<>();
    for (ValueType type : plan.types()) {
      columns.add(column(plan, rows, columns.size(), groups, type));
    }
    return new Page(columns, rows.buckets().size(), true);
  }

  /** No series gets more rows for its gaps than this. */
  static int mostBuckets(Plan.FillGaps plan) {
    TimeRange times = plan.range().times();
    return times.first() > times.last()
        ? 0
        : (int) (Span.distance(times.first(), times.last()) / plan.range().step() + 2);
  }

  private static Vector column(
      Plan.FillGaps plan, FilledBuckets rows, int column, Page groups, ValueType type) {
    if (column == plan.bucket()) {
      return rows.buckets();
    }
    if (plan.seriesKeys().stream().anyMatch(key -> key.column() == column)) {
      return rows.ofSeries(groups.column(column));
    }
    Vector values = rows.withGaps(groups.column(column), type);
    return switch (plan.fills().get(column)) {
      case null -> values;
      case PREVIOUS -> rows.carryForward(values);
      case LINEAR -> rows.interpolate((Vector.Doubles) values);
    };
  }
}
