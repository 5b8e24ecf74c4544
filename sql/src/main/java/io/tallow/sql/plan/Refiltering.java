package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives a plan other conditions on its table, where nothing but its scan rests on those. */
public final class Refiltering {
  /** A longer query is planned as a step of its run, which can move to a worker. */
  private static final int MOST_STEPS = 16;

  private Refiltering() {}

  /**
   * Whether a query only filters, computes, groups, sorts and windows the rows of one table. Its
   * plan then depends on that table's conditions only through the tags that they fix.
   */
  public static boolean suits(Node query) {
    Node step = query;
    for (int count = 0; count < MOST_STEPS && !(step instanceof Node.Table); count++) {
      boolean suits =
          switch (step) {
            case Node.Filter _, Node.Compute _, Node.Top _ -> true;
            case Node.Group _, Node.Window _ -> Nodes.timeWeightedAt(step).isEmpty();
            default -> false;
          };
      if (!suits) {
        return false;
      }
      step = Nodes.inputs(step).getFirst();
    }
    return step instanceof Node.Table;
  }

  /** Returns the scan under other conditions, or null if those fix other tags to one value. */
  public static Plan.@Nullable Scan apply(
      Plan.Scan planned, Node.Table table, List<Expression> conditions) {
    ScanPlan old = planned.scan();
    Plan.Scan scan =
        (Plan.Scan) new ScanPlanner(table, old.table(), conditions).giving(old.output());
    for (int tagId : old.table().tagIds()) {
      if (fixes(old, tagId) != fixes(scan.scan(), tagId)) {
        return null;
      }
    }
    return scan;
  }

  private static boolean fixes(ScanPlan scan, int tagId) {
    for (ScanPlan.TagFilter filter : scan.tagFilters()) {
      if (filter.columnId() == tagId) {
        return filter.values().size() == 1;
      }
    }
    return false;
  }

  /** The scan that {@link #withScan} would replace, or null if the plan has other steps. */
  public static Plan.@Nullable Scan scanOf(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> scan;
      case Plan.SampleTimes times -> times.groups();
      case Plan.Project project -> scanOf(project.input());
      case Plan.Filter filter -> scanOf(filter.input());
      case Plan.Window window -> scanOf(window.input());
      case Plan.Group group -> scanOf(group.input());
      case Plan.FillGaps fill -> scanOf(fill.input());
      case Plan.Sort sort -> scanOf(sort.input());
      case Plan.Limit limit -> scanOf(limit.input());
      default -> null;
    };
  }

  /** Replaces the scan under projections, filters, groups, windows, sorts and limits. */
  public static Plan withScan(Plan plan, Function<Plan.Scan, Plan> change) {
    return withScan(plan, change, times -> times);
  }

  /** The same, and it changes the times for which gaps are filled. */
  public static Plan withScan(
      Plan plan, Function<Plan.Scan, Plan> change, UnaryOperator<TimeRange> filled) {
    return switch (plan) {
      case Plan.Scan scan -> change.apply(scan);
      case Plan.SampleTimes(var groups, var aggregates, var types) ->
          new Plan.SampleTimes((Plan.Scan) change.apply(groups), aggregates, types);
      case Plan.Project(Plan input, var outputs) ->
          new Plan.Project(withScan(input, change, filled), outputs);
      case Plan.Filter(Plan input, var condition) ->
          new Plan.Filter(withScan(input, change, filled), condition);
      case Plan.Window(Plan input, var partition, var order, var calls, var types) ->
          new Plan.Window(withScan(input, change, filled), partition, order, calls, types);
      case Plan.Group(Plan input, var keys, var reductions) ->
          new Plan.Group(withScan(input, change, filled), keys, reductions);
      case Plan.FillGaps(Plan input, var range, int bucket, var series, var fills) ->
          new Plan.FillGaps(
              withScan(input, change, filled),
              new Plan.BucketRange(range.bucketOfTime(), range.step(), filled.apply(range.times())),
              bucket,
              series,
              fills);
      case Plan.Sort(Plan input, var keys, int partitionKeys, long skip, long keep) ->
          new Plan.Sort(withScan(input, change, filled), keys, partitionKeys, skip, keep);
      case Plan.Limit(Plan input, long offset, long count, var ties) ->
          new Plan.Limit(withScan(input, change, filled), offset, count, ties);
      default -> throw new IllegalArgumentException("not a plan of one scan: " + plan);
    };
  }
}
