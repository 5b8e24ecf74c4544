package io.tallow.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.InsertSelect;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.PlanText;
import io.tallow.sql.plan.TimesRead;
import io.tallow.sql.run.Draining;
import io.tallow.sql.run.Execution;
import io.tallow.sql.run.ReadAhead;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.template.Planned;
import io.tallow.sql.template.Templates;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plans a query, and then runs, explains or describes it. */
final class Queries {
  private static final String PLAN_COLUMN = "QUERY PLAN";

  static final List<ResultColumn> PLAN_COLUMNS =
      List.of(new ResultColumn(PLAN_COLUMN, ValueType.TEXT));

  private record Ready(
      Context context,
      Tables tables,
      Plan plan,
      List<ResultColumn> columns,
      @Nullable ColumnUse use) {}

  private final SqlLimits limits;
  private final Templates plans;

  Queries(SqlLimits limits, Templates plans) {
    this.limits = limits;
    this.plans = plans;
  }

  private interface Planning extends BiFunction<Context, Tables, Planned> {}

  private Planning planning(Query query) {
    return (context, tables) -> plans.plan(context, tables, query);
  }

  private Planning planning(Statement.InsertQuery insert, Consumer<InsertSelect> onBound) {
    return (context, tables) -> {
      ColumnIds ids = new ColumnIds();
      InsertSelect bound = InsertSelect.bind(context, tables, ids, insert);
      onBound.accept(bound);
      ColumnUse read = tables.areAllStored() ? NamesUsed.in(insert.query()) : null;
      ColumnUse filled = bound.targets().use();
      return plans.plan(
          context,
          bound.rows(),
          ids,
          read == null || filled == null ? null : read.plusNames(filled));
    };
  }

  CompletableFuture<Result> run(Context context, Query query) {
    return run(context, planning(query));
  }

  /**
   * No row is stored before every table's version is confirmed, so until then it can start again.
   */
  CompletableFuture<Result> insert(Context context, Statement.InsertQuery insert) {
    return load(context, insert, Load::addAll).thenApply(count -> Result.done(Inserts.tag(count)));
  }

  private <T> CompletableFuture<T> load(
      Context context,
      Statement.InsertQuery insert,
      BiFunction<Load, Result, CompletableFuture<T>> use) {
    var latest = new AtomicReference<InsertSelect>();
    return run(context, planning(insert, latest::set))
        .thenCompose(rows -> {
          InsertSelect bound = requireNonNull(latest.get());
          return use.apply(
              new Load(context.session(), insert.into().table(), bound.targets(), bound.read()),
              rows);
        });
  }

  /** See {@link SqlEngine#check}. */
  CompletableFuture<List<TableSchema>> check(
      Context context, Statement.InsertQuery insert, Predicate<TableSchema> awaitsRows) {
    var latest = new AtomicReference<InsertSelect>();
    Consumer<InsertSelect> onBound =
        bound -> {
          latest.set(bound);
          if (insert.listsValuesAlways()) {
            bound.checkConstants();
          }
        };
    return withPlan(context, planning(insert, onBound), CompletableFuture::completedFuture)
        .thenApply(_ -> requireNonNull(latest.get()).read().stream().filter(awaitsRows).toList())
        .thenCompose(awaiting ->
            awaiting.isEmpty()
                ? load(context, insert, Load::rehearse).thenApply(_ -> awaiting)
                : completedFuture(awaiting));
  }

  /** See {@link SqlEngine#asValues}. */
  CompletableFuture<Optional<ListedRows>> asValues(
      Context context, Statement.InsertQuery insert, Predicate<TableSchema> awaitsRows) {
    var latest = new AtomicReference<InsertSelect>();
    return withExecution(
        context,
        planning(insert, latest::set),
        (planned, execution) -> {
          InsertSelect bound = requireNonNull(latest.get());
          if (bound.read().stream().anyMatch(awaitsRows)) {
            return completedFuture(Optional.empty());
          }
          var sources = new Sources(bound.read(), bound.targets());
          return firstTwoRows(execution, bound.targets().columns())
              .thenApply(rows ->
                  rows.size() == 1
                      ? Optional.of(
                          new ListedRows(new Statement.Insert(insert.into(), rows), sources))
                      : Optional.empty());
        });
  }

  private static CompletableFuture<List<List<Syntax>>> firstTwoRows(
      Execution execution, List<Column> columns) {
    List<List<Syntax>> rows = new ArrayList<>();
    Pages pages =
        () ->
            execution
                .next()
                .thenApply(page -> {
                  int count = Math.min(page.size(), 2 - rows.size());
                  return page.range(0, count, page.last() || rows.size() + count == 2);
                });
    return Draining.forEach(
            pages,
            page -> {
              for (int row = 0; row < page.size(); row++) {
                List<Syntax> values = new ArrayList<>();
                for (Column column : columns) {
                  Vector vector = page.column(values.size());
                  values.add(
                      new Syntax.Bound(
                          StoredValues.shown(
                              column, Expression.Constant.at(ValueType.of(column), vector, row))));
                }
                rows.add(values);
              }
              return completedFuture(page);
            })
        .thenApply(_ -> rows);
  }

  private CompletableFuture<Result> run(Context context, Planning planning) {
    return run(context, planning, execution -> execution::next);
  }

  /** See {@link Reads#run}. */
  CompletableFuture<Result> runPlan(Context context, Function<Tables, Planned> planning) {
    return run(context, (_, tables) -> planning.apply(tables), ReadAhead::new);
  }

  private CompletableFuture<Result> run(
      Context context, Planning planning, Function<Execution, Pages> reading) {
    return withExecution(
        context,
        planning,
        (planned, execution) -> {
          Pages pages = reading.apply(execution);
          // Rows have left by then, so it is too late to start again.
          Pages rest =
              () ->
                  pages
                      .next()
                      .exceptionallyCompose(failure ->
                          CompletableFuture.failedFuture(
                              Replanning.isStale(failure) ? Replanning.tableChanged() : failure));
          return pages
              .next()
              .thenApply(first -> {
                execution.keepOffLoop();
                return new Result(Result.SELECT, planned.columns(), first, rest);
              });
        });
  }

  CompletableFuture<Description> describe(Context context, Query query) {
    return describe(context, planning(query));
  }

  CompletableFuture<Description> describe(Context context, Statement.InsertQuery insert) {
    return describe(context, planning(insert, _ -> {}));
  }

  private CompletableFuture<Description> describe(Context context, Planning planning) {
    return withPlan(
        context,
        planning,
        planned ->
            planned
                .tables()
                .confirm(planned.context().description(planned.columns()), planned.use()));
  }

  CompletableFuture<Result> explain(Context context, Statement.Explain explain) {
    CompletableFuture<List<String>> text =
        explain.analyze()
            ? withExecution(context, planning(explain.query()), this::analyze)
            : withPlan(
                context,
                planning(explain.query()),
                planned ->
                    textOf(planned)
                        .thenCompose(lines -> planned.tables().confirm(lines, planned.use())));
    return text.thenApply(lines -> Result.of(SystemTable.ofText(PLAN_COLUMN, lines)));
  }

  private CompletableFuture<List<String>> analyze(Ready planned, Execution execution) {
    Backend backend = planned.context().session().backend();
    long start = backend.nanoTime();
    return execution
        .count()
        .thenApply(rows -> {
          double millis = (backend.nanoTime() - start) / 1e6;
          List<String> lines = PlanText.lines(planned.plan());
          if (execution.regionsInReach() > 0) {
            ScanStatistics read = execution.statistics();
            lines.add("Regions read: " + read.regions() + " of " + execution.regionsInReach());
            lines.add("Blocks read: " + read.blocks());
            lines.add("Series read: " + read.series());
            lines.add("Rows read: " + read.rows());
          }
          lines.add("Rows returned: " + rows);
          lines.add(String.format(Locale.ROOT, "Execution time: %.3f ms", millis));
          return lines;
        });
  }

  /** Starts again on workers if a step was too slow for the session's thread. */
  private <T> CompletableFuture<T> withExecution(
      Context context, Planning planning, BiFunction<Ready, Execution, CompletableFuture<T>> use) {
    Function<Ready, CompletableFuture<T>> onWorkers =
        planned -> {
          Execution execution = start(planned);
          execution.keepOffLoop();
          return use.apply(planned, execution);
        };
    return withPlan(
            context,
            planning,
            planned ->
                completedFuture(start(planned))
                    .thenCompose(execution -> use.apply(planned, execution)))
        .exceptionallyCompose(failure ->
            Scratch.isTooSlow(failure)
                ? withPlan(context, planning, onWorkers)
                : CompletableFuture.failedFuture(failure));
  }

  /** A worker writes it, since that plans the parts that would be planned as they run. */
  private static CompletableFuture<List<String>> textOf(Ready planned) {
    return planned.context().session().backend().compute(() -> PlanText.lines(planned.plan()));
  }

  private Execution start(Ready planned) {
    planned.context().session().setTablesRead(planned.tables().named());
    planned.context().session().setTimesAsked(() -> TimesRead.of(planned.plan()));
    return new Execution(
        planned.context().session(),
        limits,
        planned.plan(),
        planned.tables().named(),
        planned.use());
  }

  private <T> CompletableFuture<T> withPlan(
      Context first, Planning planning, Function<Ready, CompletableFuture<T>> use) {
    return Replanning.run(
        first.session(),
        tables -> {
          Context context = first.again();
          Planned made = planning.apply(context, tables);
          return Replanning.confirmingRefusals(
              first.session(),
              tables,
              () -> use.apply(new Ready(context, tables, made.plan(), made.columns(), made.use())));
        });
  }
}
