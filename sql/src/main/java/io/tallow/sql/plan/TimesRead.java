package io.tallow.sql.plan;

import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.WholeSeriesSteps;
import java.util.Optional;

/** Finds the times that a query asks for, so that a chart of its rows can span them. */
public final class TimesRead {
  private TimesRead() {}

  /**
   * The first scan with a bound on its time from which the query's rows come. There is none behind
   * a limit, since the rows that it cuts off would look like an outage.
   */
  public static Optional<ScanPlan> boundedScan(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan ->
          Optional.of(scan.scan())
              .map(each ->
                  each.output() instanceof ScanPlan.WholeSeries
                      ? WholeSeriesSteps.firstOf(each)
                      : each)
              .filter(each -> each.minTime() > Long.MIN_VALUE || each.maxTime() < Long.MAX_VALUE);
      case Plan.Project project -> boundedScan(project.input());
      case Plan.Filter filter -> boundedScan(filter.input());
      case Plan.Group group -> boundedScan(group.input());
      case Plan.Percentiles groups -> boundedScan(groups.samples());
      case Plan.GroupWithScan group ->
          boundedScan(group.scan()).or(() -> boundedScan(group.group()));
      case Plan.Weigh weigh -> boundedScan(weigh.input());
      case Plan.Expand expand -> boundedScan(expand.input());
      case Plan.ForEachPage each -> boundedScan(each.input());
      case Plan.Sort sort when sort.keep() == Long.MAX_VALUE -> boundedScan(sort.input());
      case Plan.Window window -> boundedScan(window.input());
      case Plan.FillGaps fill -> boundedScan(fill.input());
      case Plan.Join join -> boundedScan(join.streamed()).or(() -> boundedScan(join.held()));
      case Plan.Staged staged ->
          boundedScan(staged.outline().get()).or(() -> boundedScan(staged.first()));
      case Plan.Concatenate union ->
          union.parts().stream().findFirst().flatMap(part -> boundedScan(part.get()));
      default -> Optional.empty();
    };
  }
}
