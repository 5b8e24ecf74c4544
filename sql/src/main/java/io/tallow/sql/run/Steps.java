package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns each step of a plan into a source of pages. */
record Steps(Execution execution) {
  Pages pages(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> execution.pagesOf(scan);
      case Plan.Values(_, Page rows) ->
          () -> CompletableFuture.completedFuture(rows.range(0, rows.size(), true));
      case Plan.Filter filter ->
          map(
              filter.input(),
              filter.types().size(),
              page -> {
                int[] kept = Evaluator.select(filter.condition(), page);
                return kept.length == page.size() ? page : page.take(kept);
              });
      case Plan.Project project when onlyPicks(project) -> {
        Pages input = pages(project.input());
        yield () -> input.next().thenApply(page -> project(project, page));
      }
      case Plan.Project project ->
          map(project.input(), project.outputs().size(), page -> project(project, page));
      case Plan.Limit limit -> execution.freeingAtEnd(new LimitPages(pages(limit.input()), limit));
      case Plan.Sort sort -> new SortPages(execution, pages(sort.input()), sort);
      case Plan.FillGaps fill ->
          byPartition(
              fill.input(),
              fill.seriesKeys(),
              List.of(Plan.SortKey.ascending(fill.bucket(), ValueType.TIMESTAMP)),
              GapFiller.mostBuckets(fill),
              page -> GapFiller.fill(execution, fill, page));
      case Plan.Group group -> group(group, null);
      case Plan.GroupWithScan both -> group(both.group(), both.scan());
      case Plan.SampleTimes times -> () -> ScanPages.withTimes(execution, times);
      case Plan.Percentiles groups -> PercentilePages.of(execution, groups);
      case Plan.Weigh weigh -> () -> new WeighedRows(execution, weigh).group(pages(weigh.input()));
      case Plan.Nearest nearest -> () -> WeighedRows.nearest(execution, nearest);
      case Plan.Window window ->
          byPartition(
              window.input(),
              window.partition(),
              window.order(),
              window.calls().size(),
              page -> new WindowColumns(execution, page).add(window));
      case Plan.Join join ->
          new JoinPages(execution, join, pages(join.streamed()), pages(join.held()), true);
      case Plan.Expand expand -> new SeriesPages(execution, expand);
      case Plan.Concatenate parts -> new Stages(execution).concatenate(parts);
      case Plan.Staged staged -> new Stages(execution).staged(staged);
      case Plan.ForEachPage loop -> new Stages(execution).forEachPage(loop);
      case Plan.Repeat repeat -> new Stages(execution).repeat(repeat);
      case Plan.Earlier _ -> throw new IllegalStateException("an outline cannot run");
    };
  }

  /** Whether it passes columns on without work. */
  private static boolean onlyPicks(Plan.Project project) {
    for (Expression output : project.outputs()) {
      if (!(output instanceof Expression.Column)) {
        return false;
      }
    }
    return true;
  }

  private static Page project(Plan.Project project, Page page) {
    List<Vector> columns = new ArrayList<>();
    for (Expression output : project.outputs()) {
      columns.add(Evaluator.evaluate(output, page));
    }
    return new Page(columns, page.size(), page.last());
  }

  private Pages group(Plan.Group group, Plan.@Nullable Scan others) {
    if (Reduction.mergeable(group.reductions()) == null) {
      return byPartition(
          group.input(),
          SortedGroups.keysOf(group),
          List.of(),
          group.reductions().size(),
          page -> SortedGroups.reduce(group, page));
    }
    var groups = new HashedGroups(execution, group);
    Pages input = pages(group.input());
    return others == null ? groups.of(input) : groups.mergedWith(input, others);
  }

  private Pages map(Plan plan, int width, UnaryOperator<Page> change) {
    return map(execution, pages(plan), width, change);
  }

  /** A step that works page by page, making {@code width} values of each row. */
  static Pages map(Execution execution, Pages source, int width, UnaryOperator<Page> change) {
    Pages input = new Slices(source, width);
    return () ->
        input
            .next()
            .thenCompose(
                page -> execution.work((long) page.size() * width, () -> change.apply(page)));
  }

  /**
   * A step that needs whole partitions in order, and makes up to {@code added} more values of each.
   */
  private Pages byPartition(
      Plan plan,
      List<Plan.SortKey> partition,
      List<Plan.SortKey> order,
      long added,
      UnaryOperator<Page> change) {
    Pages input = PartitionPages.of(execution, pages(plan), plan.types(), partition, order);
    return () ->
        input
            .next()
            .thenCompose(page -> {
              long values = HeldRows.valuesIn(page);
              execution.keep(values);
              return execution
                  .work((values + 1) * (added + 1), () -> change.apply(page))
                  .thenApply(made -> {
                    execution.release(values);
                    return made.range(0, made.size(), page.last());
                  });
            });
  }
}
