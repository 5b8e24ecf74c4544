package io.tallow.sql.plan;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.SeriesStep;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Traces a result's times back to a table's time column, through buckets but not shifts. */
final class TimeOrigin {
  /** A time at which no usual bucket starts. */
  private static final long PROBE_NANOS = 1_700_000_123_456_789_000L;

  private TimeOrigin() {}

  /** Also true of a result without times. */
  static boolean isFirstTimeStored(Plan plan) {
    List<ValueType> types = plan.types();
    return IntStream.range(0, types.size())
        .filter(column -> types.get(column).isTimestamp())
        .limit(1)
        .allMatch(storedTimes(plan, _ -> false));
  }

  /**
   * Tells by its position whether a column holds stored times, or their buckets.
   *
   * @param earlier the same for the rows that a {@link Plan.Earlier} stands for
   */
  private static IntPredicate storedTimes(Plan plan, IntPredicate earlier) {
    return switch (plan) {
      case Plan.Scan(_, ScanPlan scan) ->
          ofOutput(scan.output(), id -> id == scan.table().timeColumnId());
      case Plan.Project project ->
          through(project.outputs(), storedTimes(project.input(), earlier));
      case Plan.Group group -> through(group.keys(), storedTimes(group.input(), earlier));
      case Plan.GroupWithScan both -> storedTimes(both.group(), earlier);
      case Plan.SampleTimes times -> storedTimes(times.groups(), earlier);
      case Plan.Percentiles groups -> storedTimes(groups.onGateway(), earlier);
      case Plan.Weigh weigh ->
          ofOutput(weigh.then(), _ -> storedTimes(weigh.input(), earlier).test(weigh.time()));
      case Plan.Nearest _ -> _ -> true;
      case Plan.Filter filter -> storedTimes(filter.input(), earlier);
      case Plan.Sort sort -> storedTimes(sort.input(), earlier);
      case Plan.Window window -> storedTimes(window.input(), earlier);
      case Plan.Expand expand -> storedTimes(expand.input(), earlier);
      case Plan.FillGaps fill -> storedTimes(fill.input(), earlier);
      case Plan.ForEachPage each -> storedTimes(each.input(), earlier);
      case Plan.Join join -> ofJoin(join, earlier);
      case Plan.Staged staged ->
          storedTimes(staged.outline().get(), storedTimes(staged.first(), earlier));
      case Plan.Earlier _ -> earlier;
      case Plan.Concatenate union ->
          column ->
              union.parts().stream()
                  .allMatch(part -> storedTimes(part.get(), earlier).test(column));
      default -> _ -> false;
    };
  }

  private static IntPredicate ofJoin(Plan.Join join, IntPredicate earlier) {
    int width = join.streamed().types().size();
    return column ->
        column < width
            ? storedTimes(join.streamed(), earlier).test(column)
            : storedTimes(join.held(), earlier).test(column - width);
  }

  private static IntPredicate ofOutput(ScanPlan.Output output, IntPredicate input) {
    return switch (output) {
      case ScanPlan.RawRows rows -> through(rows.columns(), input);
      case ScanPlan.Groups groups -> through(groups.keys(), input);
      case ScanPlan.WholeSeries whole -> {
        // The only time by which weighed rows can be grouped is their bucket.
        IntPredicate times = whole.weighing() == null ? ofOutput(whole.first(), input) : _ -> true;
        for (SeriesStep step : whole.allSteps()) {
          if (step instanceof SeriesStep.Group group) {
            times = ofOutput(group.groups(), times);
          }
        }
        yield ofOutput(whole.then(), times);
      }
    };
  }

  private static IntPredicate through(List<? extends Expression> outputs, IntPredicate input) {
    return column -> {
      if (column >= outputs.size()) {
        return false;
      }
      Expression output = outputs.get(column);
      return output.type().isTimestamp()
          && !output.columnIds().isEmpty()
          && output.columnIds().stream().allMatch(input::test)
          && readsOnlyTimes(output)
          && isRounding(output);
    };
  }

  private static boolean readsOnlyTimes(Expression value) {
    return value instanceof Expression.Column
        ? value.type().isTimestamp()
        : value.children().stream().allMatch(TimeOrigin::readsOnlyTimes);
  }

  /** Buckets are written in many ways, but each leaves its own start alone, and no shift does. */
  private static boolean isRounding(Expression time) {
    try {
      Constant once = valueAt(time, Constant.of(time.type(), PROBE_NANOS));
      return once.hasValue() && once.equals(valueAt(time, once));
    } catch (TallowException undefinedThere) {
      return false;
    }
  }

  private static Constant valueAt(Expression time, Constant input) {
    return Constant.at(time.type(), Evaluator.evaluate(time, Rows.of(1, _ -> input.repeat(1))), 0);
  }
}
