package io.tallow.sql;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.bind.Relation;
import io.tallow.sql.catalog.Listings;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.PlanText;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.run.Execution;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT against whatever its table is, and then runs, explains or describes it. */
final class Queries {
  private static final String PLAN_COLUMN = "QUERY PLAN";

  static final List<ResultColumn> PLAN_COLUMNS =
      List.of(new ResultColumn(PLAN_COLUMN, ValueType.TEXT));

  /** A planned query. Its table is null unless it reads stored rows. */
  private record Planned(
      Context context, @Nullable TableSchema table, Plan plan, List<ResultColumn> columns) {
    <T> CompletableFuture<T> confirmed(T answer) {
      return table == null
          ? CompletableFuture.completedFuture(answer)
          : Replanning.confirmed(context.session(), table, answer).get();
    }
  }

  private final SqlLimits limits;
  private final Planner planner;

  Queries(SqlLimits limits) {
    this.limits = limits;
    this.planner = new Planner(limits);
  }

  CompletableFuture<Result> run(Context context, Query query) {
    return withPlan(
        context,
        query,
        planned -> {
          Pages pages = new Execution(context.session(), limits, planned.plan())::next;
          // Rows have left by then, so it is too late to plan again.
          Pages rest =
              () ->
                  pages
                      .next()
                      .exceptionallyCompose(failure ->
                          CompletableFuture.failedFuture(
                              Replanning.isStale(failure) ? Replanning.tableChanged() : failure));
          return pages
              .next()
              .thenApply(first -> new Result(Result.SELECT, planned.columns(), first, rest));
        });
  }

  CompletableFuture<Description> describe(Context context, Query query) {
    return withPlan(
        context,
        query,
        planned -> planned.confirmed(planned.context().description(planned.columns())));
  }

  CompletableFuture<Result> explain(Context context, Statement.Explain explain) {
    return withPlan(
            context,
            explain.query(),
            planned ->
                explain.analyze()
                    ? analyze(planned)
                    : planned.confirmed(PlanText.lines(planned.plan())))
        .thenApply(lines -> Result.of(SystemTable.ofText(PLAN_COLUMN, lines)));
  }

  private CompletableFuture<List<String>> analyze(Planned planned) {
    Backend backend = planned.context().session().backend();
    Execution execution = new Execution(planned.context().session(), limits, planned.plan());
    long start = backend.nanoTime();
    return execution
        .count()
        .thenApply(rows -> {
          double millis = (backend.nanoTime() - start) / 1e6;
          List<String> lines = PlanText.lines(planned.plan());
          if (planned.table() != null) {
            ScanStatistics read = execution.statistics();
            lines.add(
                "Regions read: " + read.regions() + " of " + backend.regionCount(planned.table()));
            lines.add("Blocks read: " + read.blocks());
            lines.add("Series read: " + read.series());
            lines.add("Rows read: " + read.rows());
          }
          lines.add("Rows returned: " + rows);
          lines.add(String.format(Locale.ROOT, "Execution time: %.3f ms", millis));
          return lines;
        });
  }

  private <T> CompletableFuture<T> withPlan(
      Context context, Query query, Function<Planned, CompletableFuture<T>> use) {
    Session session = context.session();
    TableName name = QueryBinder.baseTable(query);
    if (name == null) {
      return use.apply(plan(context, query, null, Relation.oneRow()));
    }
    CompletableFuture<SystemTable> system = new Listings(session).systemTable(name);
    if (system != null) {
      return system.thenCompose(rows -> use.apply(plan(context, query, null, Relation.of(rows))));
    }
    return Replanning.run(
        session,
        name,
        Backend.Access.READ,
        table -> {
          Relation stored = Relation.of(table, session.backend().regionCount(table));
          Planned planned = plan(context.again(), query, table, stored);
          return () -> use.apply(planned);
        });
  }

  private Planned plan(Context context, Query query, @Nullable TableSchema table, Relation base) {
    Relation result = new QueryBinder(context, planner, _ -> base).bind(query);
    Plan plan = planner.project(result.source(), result.values());
    return new Planned(context, table, plan, result.resultColumns());
  }
}
