package io.tallow.model.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Combines answers: a node its regions', and a gateway its nodes'. */
public final class ScanResults {
  private ScanResults() {}

  /** The answer of a table without rows. */
  public static ScanResult ofNoRows(ScanPlan plan) {
    return merge(plan, List.of());
  }

  /** Returns one answer that can be merged again. */
  public static ScanResult merge(ScanPlan plan, List<? extends ScanResult> results) {
    return merge(plan.output(), plan.table().timeColumnId(), results);
  }

  private static ScanResult merge(
      ScanPlan.Output output, int timeId, List<? extends ScanResult> results) {
    if (results.size() == 1) {
      return results.getFirst();
    }
    ScanStatistics statistics = ScanStatistics.NONE;
    for (ScanResult result : results) {
      statistics = statistics.plus(result.statistics());
    }
    return switch (output) {
      case ScanPlan.RawRows rows -> concatenate(rows, results, statistics);
      case ScanPlan.WholeSeries whole -> merge(whole.then(), Aggregator.NO_TIME, results);
      case ScanPlan.Groups groups -> {
        Aggregator aggregator = new Aggregator(groups, timeId);
        results.forEach(result -> aggregator.merge((ScanResult.Partial) result));
        yield aggregator.toPartial(statistics);
      }
    };
  }

  /** Returns final rows: the plan's columns, or its keys and then its aggregates. */
  public static ScanResult.Page finish(ScanPlan plan, List<? extends ScanResult> results) {
    return switch (merge(plan, results)) {
      case ScanResult.Page page -> page;
      case ScanResult.Partial partial when plan.output() instanceof ScanPlan.Groups groups ->
          Aggregator.finish(
              groups, Aggregator.bucketIndex(groups, plan.table().timeColumnId()), partial);
      case ScanResult.Partial partial ->
          Aggregator.finish(
              (ScanPlan.Groups) ((ScanPlan.WholeSeries) plan.output()).then(), -1, partial);
    };
  }

  /** The same for groups, but these FIRST or LAST aggregates give the times of their samples. */
  public static ScanResult.Page finishWithTimes(
      ScanPlan plan, List<? extends ScanResult> results, List<Integer> aggregates) {
    var groups = (ScanResult.Partial) merge(plan, results);
    ScanResult.Page page = finish(plan, List.of(groups));
    List<Vector> columns = new ArrayList<>(page.columns());
    int keys = columns.size() - groups.states().size();
    for (int aggregate : aggregates) {
      VectorBuilder times = new VectorBuilder(ValueType.TIMESTAMP, page.size());
      for (int group = 0; group < page.size(); group++) {
        ChoiceAccumulator.timeOf(groups.states().get(aggregate), group)
            .ifPresentOrElse(times::addLong, times::addNull);
      }
      columns.set(keys + aggregate, times.build());
    }
    return new ScanResult.Page(columns, page.size(), List.of(), page.statistics());
  }

  static ScanResult.Page concatenate(
      ScanPlan.RawRows plan, List<? extends ScanResult> results, ScanStatistics statistics) {
    List<ScanResult.Page> pages = results.stream().map(ScanResult.Page.class::cast).toList();
    int size = pages.stream().mapToInt(ScanResult.Page::size).sum();
    List<Vector> columns = new ArrayList<>();
    for (int i = 0; i < plan.columns().size(); i++) {
      VectorBuilder column = new VectorBuilder(plan.columns().get(i).type(), size);
      for (ScanResult.Page page : pages) {
        column.addAll(page.columns().get(i));
      }
      columns.add(column.build());
    }
    List<Resume> unfinished = new ArrayList<>();
    pages.forEach(page -> unfinished.addAll(page.unfinished()));
    return new ScanResult.Page(columns, size, unfinished, statistics);
  }
}
