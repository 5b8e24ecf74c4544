package io.tallow.sql.plan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WholeSeriesSteps;
import io.tallow.sql.api.TimesAsked;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds the times that a query asks for, so that a chart of its rows can span them. */
public final class TimesRead {
  private TimesRead() {}

  /**
   * Empty unless the plan shows that a lack of rows is an outage. So the result must have the
   * stored times, no limit may cut them short, and the branches of a union must ask for the same.
   */
  public static Optional<TimesAsked> of(Plan plan) {
    return TimeOrigin.isFirstTimeStored(plan) ? askedBy(plan) : Optional.empty();
  }

  private static Optional<TimesAsked> askedBy(Plan plan) {
    Optional<TimesAsked> unknown =
        plan.types().stream().anyMatch(ValueType::isTimestamp)
            ? Optional.empty()
            : Optional.of(TimesAsked.ALL);
    if (cutsRows(plan)) {
      return unknown;
    }
    if (plan instanceof Plan.Scan(_, ScanPlan scan)) {
      ScanPlan first =
          scan.output() instanceof ScanPlan.WholeSeries ? WholeSeriesSteps.firstOf(scan) : scan;
      return Optional.of(new TimesAsked(first.minTime(), first.maxTime()));
    }
    List<Optional<TimesAsked>> inputs =
        inputsOf(plan).stream().map(TimesRead::askedBy).distinct().toList();
    if (plan instanceof Plan.Concatenate && inputs.size() > 1) {
      return unknown;
    }
    return inputs.contains(Optional.<TimesAsked>empty())
        ? Optional.empty()
        : inputs.stream()
            .flatMap(Optional::stream)
            .filter(each -> !each.equals(TimesAsked.ALL))
            .findFirst()
            .or(() -> Optional.of(TimesAsked.ALL));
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
      case Plan.SampleTimes times -> List.of(times.groups());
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
      case Plan.Concatenate union -> union.parts().stream().map(Supplier::get).toList();
      default -> List.of();
    };
  }
}
