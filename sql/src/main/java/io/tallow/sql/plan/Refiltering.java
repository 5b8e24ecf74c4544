package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import java.util.List;
import java.util.function.Function;

/** Gives a plan other conditions on its table, where nothing but its scan rests on those. */
public final class Refiltering {
  private Refiltering() {}

  /** Whether a query at most groups and then sorts and cuts these very rows of a table. */
  @SuppressWarnings("ReferenceEquality") // Equal conditions may have come from another clause.
  public static boolean suits(Node query, Node rows) {
    Node unsorted = query instanceof Node.Top top && top.partitionKeys() == 0 ? top.input() : query;
    return (unsorted instanceof Node.Group group ? group.input() : unsorted) == rows;
  }

  /** The plan must be that of a query that {@link #suits}. */
  public static Plan apply(Plan plan, Node.Table table, List<Expression> conditions) {
    ScanPlanner scans = new ScanPlanner(table, conditions);
    return withScan(plan, scan -> scans.giving(scan.scan().output()));
  }

  /** Replaces the scan under projections, groups, sorts and limits. */
  public static Plan withScan(Plan plan, Function<Plan.Scan, Plan> change) {
    return switch (plan) {
      case Plan.Scan scan -> change.apply(scan);
      case Plan.Project(Plan input, var outputs) ->
          new Plan.Project(withScan(input, change), outputs);
      case Plan.Group(Plan input, var keys, var reductions) ->
          new Plan.Group(withScan(input, change), keys, reductions);
      case Plan.Sort(Plan input, var keys, int partitionKeys, long skip, long keep) ->
          new Plan.Sort(withScan(input, change), keys, partitionKeys, skip, keep);
      case Plan.Limit(Plan input, long offset, long count, var ties) ->
          new Plan.Limit(withScan(input, change), offset, count, ties);
      default -> throw new IllegalArgumentException("not a plan of one scan: " + plan);
    };
  }
}
