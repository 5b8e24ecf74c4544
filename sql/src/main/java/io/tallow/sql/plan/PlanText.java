package io.tallow.sql.plan;

import io.tallow.model.Column;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WholeSeriesSteps;
import io.tallow.model.scan.WindowFunction;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a plan for EXPLAIN: one step a line, each above the step that feeds it. */
public final class PlanText {

  private final List<String> lines = new ArrayList<>();

  private PlanText() {}

  public static List<String> lines(Plan plan) {
    PlanText text = new PlanText();
    text.add(plan, "");
    return text.lines;
  }

  private void add(Plan plan, String indent) {
    IntFunction<String> names = PlanText::position;
    switch (plan) {
      case Plan.Scan scan -> addScan(scan, indent);
      case Plan.Values values -> lines.add(indent + "Values: " + values.rows().size() + " rows");
      case Plan.Filter filter ->
          add("Filter: " + text(filter.condition(), names), filter.input(), indent);
      case Plan.Project project ->
          add("Project: " + texts(project.outputs(), names), project.input(), indent);
      case Plan.Group group ->
          add(
              "Aggregate on the gateway by (" + texts(group.keys(), names) + ")",
              group.input(),
              indent);
      case Plan.GroupWithScan both -> {
        add("Merge groups", both.group(), indent);
        add(both.scan(), indent + "  ");
      }
      case Plan.SampleTimes times -> add("Times of first and last values", times.groups(), indent);
      case Plan.Percentiles groups ->
          add(
              "Exact percentiles, from a sample and then a scan for the values near each",
              groups.samples(),
              indent);
      case Plan.Weigh weigh ->
          add(
              "Weigh by time on the gateway, in series (" + order(weigh.series()) + ")",
              weigh.input(),
              indent);
      case Plan.Nearest nearest ->
          add(
              "Each series' row "
                  + (nearest.before() ? "before " : "after ")
                  + Timestamps.format(nearest.edge(), ZoneOffset.UTC)
                  + (nearest.reach() == Long.MIN_VALUE || nearest.reach() == Long.MAX_VALUE
                      ? ""
                      : ", as far as " + Timestamps.format(nearest.reach(), ZoneOffset.UTC)),
              nearest.scan(),
              indent);
      case Plan.Sort sort -> {
        String partition = order(sort.keys().subList(0, sort.partitionKeys()));
        String kept = partition.isEmpty() ? "" : "; first " + sort.keep() + " of each " + partition;
        add("Sort: " + order(sort.keys()) + kept, sort.input(), indent);
      }
      case Plan.Window window ->
          add(
              "Window by (%s), in the order (%s)"
                  .formatted(order(window.partition()), order(window.order())),
              window.input(),
              indent);
      case Plan.Expand expand ->
          add("Series: " + texts(expand.series().arguments(), names), expand.input(), indent);
      case Plan.Join join -> {
        add(join(join, names), join.streamed(), indent);
        add("Hold", join.held(), indent + "  ");
      }
      case Plan.Concatenate(_, var parts) when parts.size() == 1 ->
          add(parts.getFirst().get(), indent);
      case Plan.Concatenate union -> {
        lines.add(indent + "Concatenate");
        union.parts().forEach(part -> add(part.get(), indent + "  "));
      }
      case Plan.Staged staged -> {
        add("Read first", staged.first(), indent);
        add("Then, planned again with those rows", staged.outline().get(), indent);
      }
      case Plan.Earlier _ -> lines.add(indent + "Rows that were read first");
      case Plan.ForEachPage loop -> add("Run a subquery for each row", loop.input(), indent);
      case Plan.Repeat repeat -> add("Repeat until no row is new", repeat.start(), indent);
      case Plan.Limit limit -> {
        String count = limit.count() == Long.MAX_VALUE ? "all" : Long.toString(limit.count());
        String ties = limit.ties().isEmpty() ? "" : " with ties";
        add("Limit: " + count + ties + " offset " + limit.offset(), limit.input(), indent);
      }
      case Plan.FillGaps fill ->
          add("Fill gaps in " + names.apply(fill.bucket()), fill.input(), indent);
    }
  }

  private static String join(Plan.Join join, IntFunction<String> names) {
    StringJoiner line = new StringJoiner("; ");
    String kind = join.keepsStreamed() || join.keepsHeld() ? "Outer join" : "Join";
    line.add(kind + " with " + lower(join.partners()) + " partners");
    Plan.Match match = join.match();
    for (Comparison each : Expressions.concat(match.equalities(), match.bounds())) {
      String held = text(each.left(), position -> "held " + names.apply(position));
      line.add(lower(each.operation()) + "(" + held + ", " + text(each.right(), names) + ")");
    }
    Stream.of(match.onStreamed(), match.onPairs())
        .filter(Objects::nonNull)
        .forEach(condition -> line.add(text(condition, names)));
    return line.toString();
  }

  private void add(String line, Plan input, String indent) {
    lines.add(indent + line);
    add(input, indent + "  ");
  }

  private void addScan(Plan.Scan step, String indent) {
    ScanPlan scan = step.scan();
    ScanPlan read =
        scan.output() instanceof ScanPlan.WholeSeries ? WholeSeriesSteps.firstOf(scan) : scan;
    Map<Integer, String> byId =
        step.table().columns().stream().collect(Collectors.toMap(Column::id, Column::name));
    IntFunction<String> names = id -> String.valueOf(byId.get(id));
    lines.add(indent + "Scan " + step.table().name() + " on storage nodes");
    Consumer<String> detail = line -> lines.add(indent + "  " + line);
    if (read.minTime() != Long.MIN_VALUE) {
      detail.accept("From: " + Timestamps.format(read.minTime(), ZoneOffset.UTC));
    }
    if (read.maxTime() != Long.MAX_VALUE) {
      detail.accept("Through: " + Timestamps.format(read.maxTime(), ZoneOffset.UTC));
    }
    for (ScanPlan.TagFilter filter : scan.tagFilters()) {
      detail.accept("Tag: " + names.apply(filter.columnId()) + " in " + filter.values());
    }
    if (scan.seriesFilter() != null) {
      detail.accept("Series filter: " + text(scan.seriesFilter(), names));
    }
    if (scan.rowFilter() != null) {
      detail.accept("Row filter: " + text(scan.rowFilter(), names));
    }
    addOutput(scan.output(), names, detail);
  }

  private static void addStep(SeriesStep step, Consumer<String> detail) {
    IntFunction<String> names = PlanText::position;
    switch (step) {
      case SeriesStep.Filter filter -> detail.accept("Filter: " + text(filter.condition(), names));
      case SeriesStep.Window window ->
          detail.accept(
              "Window by (%s), in the order (%s): %s"
                  .formatted(
                      texts(window.partition(), names),
                      orderText(window.order(), names),
                      window.functions().stream()
                          .map(PlanText::nameOf)
                          .collect(Collectors.joining(", "))));
      case SeriesStep.Best best ->
          detail.accept(
              "Keep: " + best.count() + " rows of each, by " + orderText(best.order(), names));
      case SeriesStep.Group group -> addOutput(group.groups(), names, detail);
    }
  }

  private static String nameOf(WindowFunction function) {
    Aggregate aggregate = function.aggregate();
    return (aggregate == null ? function.kind().name() : aggregate.function().name())
        .toLowerCase(Locale.ROOT);
  }

  private static String orderText(List<ScanPlan.RowOrder> order, IntFunction<String> names) {
    return order.stream()
        .map(each -> text(each.key(), names) + (each.descending() ? " DESC" : ""))
        .collect(Collectors.joining(", "));
  }

  private static void addOutput(
      ScanPlan.Output output, IntFunction<String> names, Consumer<String> detail) {
    switch (output) {
      case ScanPlan.WholeSeries steps -> {
        addOutput(steps.first(), names, detail);
        detail.accept("Then, with whole series:");
        if (steps.gaps() != null) {
          detail.accept("  Fill gaps");
        }
        if (steps.weighing() != null) {
          detail.accept("  Weigh by time, with the samples next to the range");
        }
        steps.allSteps().forEach(step -> addStep(step, line -> detail.accept("  " + line)));
        addOutput(steps.then(), PlanText::position, line -> detail.accept("  " + line));
      }
      case ScanPlan.RawRows rows -> {
        detail.accept("Columns: " + texts(rows.columns(), names));
        if (rows.limit() != ScanPlan.RawRows.NO_LIMIT) {
          String which = rows.order().isEmpty() ? "any" : "by " + orderText(rows.order(), names);
          detail.accept("Keep: " + rows.limit() + " rows, " + which);
        }
      }
      case ScanPlan.Groups groups -> {
        detail.accept("Group by: (" + texts(groups.keys(), names) + ")");
        for (Aggregate aggregate : groups.aggregates()) {
          String input = aggregate.input() == null ? "*" : text(aggregate.input(), names);
          String gap = aggregate.maxGap() == 0 ? "" : ", max_gap " + aggregate.maxGap() + " ns";
          detail.accept("Aggregate: " + lower(aggregate.function()) + "(" + input + gap + ")");
        }
      }
    }
  }

  private static String position(int column) {
    return "#" + (column + 1);
  }

  private static String order(List<Plan.SortKey> keys) {
    return keys.stream()
        .map(key -> position(key.column()) + (key.descending() ? " desc" : ""))
        .collect(Collectors.joining(", "));
  }

  private static String texts(List<? extends Expression> expressions, IntFunction<String> names) {
    return expressions.stream().map(each -> text(each, names)).collect(Collectors.joining(", "));
  }

  private static String text(Expression expression, IntFunction<String> names) {
    return switch (expression) {
      case Expression.Column column -> names.apply(column.id());
      case Expression.Constant constant when !constant.hasValue() -> "null";
      case Expression.Constant constant -> {
        String value = ValueText.format(constant.type(), constant.repeat(1), 0, ZoneOffset.UTC);
        yield constant.type().isNumber() ? value : "'" + value + "'";
      }
      case Expression.Call call ->
          lower(call.operation()) + "(" + texts(call.arguments(), names) + ")";
      case Expression.Lookup lookup -> "lookup(" + texts(lookup.keys(), names) + ")";
      case Expression.Bucket bucket ->
          "bucket(" + text(bucket.input(), names) + ", '" + Interval.format(bucket.width()) + "')";
    };
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
