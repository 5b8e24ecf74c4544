package io.tallow.sql.run;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.syntax.Errors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One run of a plan: its limits, and the work that it has caused. */
public final class Execution {
  /** Less work than this many values is done at once: handing it over would take longer. */
  private static final long VALUES_WORTH_A_THREAD = 100_000;

  private final Session session;
  private final SqlLimits limits;
  private final long cancellationsBefore;
  private long startNanos;
  private ScanStatistics statistics = ScanStatistics.NONE;

  public Execution(Session session, SqlLimits limits) {
    this.session = session;
    this.limits = limits;
    this.cancellationsBefore = session.cancellations();
  }

  /** The plan's rows. Time that the client takes between pages does not count as the query's. */
  public Pages open(Plan plan) {
    Pages pages = pages(plan);
    return () -> {
      startNanos = backend().nanoTime();
      return pages.next();
    };
  }

  /** Runs the plan for its statistics, and returns the number of rows. */
  public CompletableFuture<Long> count(Plan plan) {
    startNanos = backend().nanoTime();
    long[] rows = {0};
    return Draining.forEach(
            pages(plan), page -> CompletableFuture.completedFuture(rows[0] += page.size()))
        .thenApply(_ -> rows[0]);
  }

  public ScanStatistics statistics() {
    return statistics;
  }

  private Pages pages(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> new ScanPages(this, scan);
      case Plan.Values values -> () -> CompletableFuture.completedFuture(values.rows());
      case Plan.Filter filter ->
          map(
              pages(filter.input()),
              1,
              page -> page.take(Evaluator.select(filter.condition(), page)));
      case Plan.Project project ->
          map(pages(project.input()), project.outputs().size(), page -> project(project, page));
      case Plan.Limit limit -> new LimitPages(pages(limit.input()), limit);
      case Plan.Sort sort -> new SortPages(this, pages(sort.input()), sort);

      case Plan.FillGaps fill -> {
        Pages groups = whole(fill.input(), page -> page);
        yield () ->
            groups
                .next()
                .thenCompose(page -> backend().compute(() -> GapFiller.fill(this, fill, page)));
      }
      case Plan.Group group -> group(group);
    };
  }

  private static Page project(Plan.Project project, Page page) {
    List<Vector> columns = new ArrayList<>();
    for (Expression output : project.outputs()) {
      columns.add(Evaluator.evaluate(output, page));
    }
    return new Page(columns, page.size(), page.last());
  }

  private Pages group(Plan.Group group) {
    List<Aggregate> aggregates = Reduction.mergeable(group.reductions());
    if (aggregates == null) {
      return whole(group.input(), page -> SortedGroups.reduce(group, page));
    }
    Pages input = pages(group.input());
    Aggregator aggregator = new Aggregator(Planner.groups(group.keys(), aggregates, limits), -1);
    Function<Page, CompletableFuture<?>> add =
        page ->
            work(
                page,
                () -> {
                  aggregator.add(page);
                  return aggregator;
                });
    return () ->
        Draining.forEach(input, add)
            .thenApply(_ -> aggregator.finish())
            .thenApply(groups -> new Page(groups.columns(), groups.size(), true));
  }

  private Pages map(Pages input, int outputs, UnaryOperator<Page> change) {
    return () ->
        input
            .next()
            .thenCompose(page -> {
              long values = (long) page.size() * outputs;
              checkHeld(values);
              return work(values, () -> change.apply(page));
            });
  }

  /** A step that needs all of its input at once. */
  private Pages whole(Plan plan, UnaryOperator<Page> change) {
    Pages input = pages(plan);
    HeldRows held = new HeldRows(this, plan.types());
    return () ->
        Draining.forEach(input, page -> CompletableFuture.completedFuture(held.add(page)))
            .thenCompose(_ -> work(held.values(), () -> change.apply(held.removeAll())));
  }

  Backend backend() {
    return session.backend();
  }

  <T> CompletableFuture<T> work(Page page, Supplier<T> task) {
    return work((long) page.size() * page.columns().size(), task);
  }

  <T> CompletableFuture<T> work(long values, Supplier<T> task) {
    return values < VALUES_WORTH_A_THREAD
        ? CompletableFuture.completedFuture(task.get())
        : backend().compute(task);
  }

  void checkHeld(long values) {
    if (values > limits.heldValues()) {
      throw Errors.pastLimit(
          "the query would hold more than "
              + limits.heldValues()
              + " values in memory: narrow its time range or columns, or add a LIMIT");
    }
    backend().hold(values);
  }

  /** Called with each round of a scan, which is where a query can be stopped. */
  void scanned(ScanStatistics more) {
    statistics = statistics.plus(more);
    if (session.cancellations() != cancellationsBefore) {
      throw Session.cancelled();
    }
    Duration limit = session.settings().statementTimeout(limits.time());
    if (backend().nanoTime() - startNanos > limit.toNanos()) {
      throw new TallowException(
          ErrorCode.CANCELLED,
          "canceling statement due to statement timeout of " + limit.toMillis() + " ms");
    }
  }
}
