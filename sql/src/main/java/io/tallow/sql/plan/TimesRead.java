package io.tallow.sql.plan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WholeSeriesSteps;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the times that a query asks for, so that a chart of its rows can span them. */
public final class TimesRead {
  private TimesRead() {}

  /**
   * The first scan with a bound on its time from which the query's rows come. There is none behind
   * a limit, since the rows that it cuts off would look like an outage, nor for a result whose
   * times are not the stored ones.
   */
  public static Optional<ScanPlan> boundedScan(Plan plan) {
    if (!TimeOrigin.isFirstTimeStored(plan)) {
      return Optional.empty();
    }
    List<Plan> sources = sourcesOf(plan).toList();
    if (sources.stream()
        .anyMatch(
            each -> cutsRows(each) && each.types().stream().anyMatch(ValueType::isTimestamp))) {
      return Optional.empty();
    }
    return sources.stream()
        .filter(Plan.Scan.class::isInstance)
        .map(each -> ((Plan.Scan) each).scan())
        .map(each ->
            each.output() instanceof ScanPlan.WholeSeries ? WholeSeriesSteps.firstOf(each) : each)
        .filter(each -> each.minTime() > Long.MIN_VALUE || each.maxTime() < Long.MAX_VALUE)
        .findFirst();
  }

  private static Stream<Plan> sourcesOf(Plan plan) {
    List<Plan> inputs = cutsRows(plan) ? List.of() : inputsOf(plan);
    return inputs.isEmpty() ? Stream.of(plan) : inputs.stream().flatMap(TimesRead::sourcesOf);
  }

  private static boolean cutsRows(Plan plan) {
    return switch (plan) {
      case Plan.Limit _ -> true;
      case Plan.Sort sort -> sort.keep() != Long.MAX_VALUE;
      case Plan.Filter filter -> isWindow(filter.input());
      case Plan.Scan scan when scan.scan().output() instanceof ScanPlan.WholeSeries whole ->
          cutsRows(whole.allSteps());
      default -> false;
    };
  }

  private static boolean cutsRows(List<SeriesStep> steps) {
    return steps.stream().anyMatch(SeriesStep.Best.class::isInstance)
        || steps.stream()
            .dropWhile(step -> !(step instanceof SeriesStep.Window))
            .anyMatch(SeriesStep.Filter.class::isInstance);
  }

  private static boolean isWindow(Plan plan) {
    return plan instanceof Plan.Project project
        ? isWindow(project.input())
        : plan instanceof Plan.Window;
  }

  private static List<Plan> inputsOf(Plan plan) {
    return switch (plan) {
      case Plan.Project project -> List.of(project.input());
      case Plan.Filter filter -> List.of(filter.input());
      case Plan.Group group -> List.of(group.input());
      case Plan.Percentiles groups -> List.of(groups.samples());
      case Plan.GroupWithScan group -> List.of(group.scan(), group.group());
      case Plan.Weigh weigh -> List.of(weigh.input());
      case Plan.Expand expand -> List.of(expand.input());
      case Plan.ForEachPage each -> List.of(each.input());
      case Plan.Sort sort -> List.of(sort.input());
      case Plan.Window window -> List.of(window.input());
      case Plan.FillGaps fill -> List.of(fill.input());
      case Plan.Join join -> List.of(join.streamed(), join.held());
      case Plan.Staged staged -> List.of(staged.outline().get(), staged.first());
      case Plan.Concatenate union -> union.parts().stream().limit(1).map(Supplier::get).toList();
      default -> List.of();
    };
  }
}
