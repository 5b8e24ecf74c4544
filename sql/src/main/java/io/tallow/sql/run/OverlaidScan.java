package io.tallow.sql.run;

import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TEXT_ARRAY;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;

import io.tallow.model.Column;
import io.tallow.model.Expiry;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.WholeSeriesSteps;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.WaitingRows;
import io.tallow.sql.api.WaitingRows.Row;
import io.tallow.sql.api.WaitingRows.Stored;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan that answers as if a batch's waiting rows were stored. The gateway answers for those, like
 * one more region, and the storage nodes leave out the rows that they replace.
 */
final class OverlaidScan implements Pages {
  private static final int LOOKUP_PAGE_ROWS = 1000;
  private static final int KEYS_IN_A_LOOKUP = 5000;
  private static final int VALUES_IN_A_TURN = 20_000;

  private final Execution execution;
  private final WaitingRows waiting;
  private final TableSchema table;
  private final ScanPlan plan;
  private final Expression.Column time;

  /** A block also carries its changes to the rows that a shorter TTL or a leap hides. */
  private final long hiddenBefore;

  private @Nullable ScanPages stored;

  OverlaidScan(Execution execution, WaitingRows waiting, Plan.Scan scan) {
    this.execution = execution;
    this.waiting = waiting;
    this.table = scan.table();
    this.plan = scan.scan();
    Expiry expiry = execution.backend().expiryOf(table);
    this.hiddenBefore = expiry.withLeapAsCut(table).hiddenBefore(expiry.nowNanos());
    this.time = new Expression.Column(plan.table().timeColumnId(), TIMESTAMP);
  }

  @Override
  public CompletableFuture<Page> next() {
    if (stored != null) {
      return stored.next();
    }
    if (waiting.mergeSome(table, VALUES_IN_A_TURN)) {
      return execution.backend().nextTurn().thenCompose(_ -> next());
    }
    return execution
        .work(waiting.of(table).size(), this::rowsInReach)
        .thenCompose(rows -> {
          if (rows.isEmpty()) {
            return begin(plan, List.of());
          }
          return plan.output() instanceof ScanPlan.WholeSeries whole
              ? overWholeSeries(rows, whole)
              : lookUp(having(Stored.UNKNOWN, rows)).thenCompose(_ -> overRows(rows));
        });
  }

  private CompletableFuture<Page> begin(ScanPlan ofStored, List<ScanResult> others) {
    stored = pagesOf(ofStored);
    return stored.nextWith(others);
  }

  private ScanPages pagesOf(ScanPlan scan) {
    return new ScanPages(execution, new Plan.Scan(table, scan));
  }

  private List<Row> rowsInReach() {
    long first = Math.max(plan.minTime(), hiddenBefore);
    List<Row> rows =
        waiting.of(table).stream()
            .filter(row -> timeOf(row) >= first && timeOf(row) <= plan.maxTime())
            .toList();
    for (ScanPlan.TagFilter tag : plan.tagFilters()) {
      Set<Constant> wanted =
          tag.values().stream().map(Constant::of).collect(toCollection(HashSet::new));
      rows = rows.stream().filter(row -> wanted.contains(row.value(tag.columnId()))).toList();
    }
    return where(plan.seriesFilter(), rows);
  }

  /** Finds the stored rows that these would merge with. */
  private CompletableFuture<?> lookUp(List<Row> rows) {
    // In the order of time, so that each part reads only its own stretch.
    List<List<Row>> parts =
        rows.stream()
            .sorted(Comparator.comparingLong(this::timeOf))
            .gather(Gatherers.windowFixed(KEYS_IN_A_LOOKUP))
            .toList();
    CompletableFuture<?> done = completedFuture(rows);
    for (List<Row> part : parts) {
      done = done.thenCompose(_ -> lookUpPart(part));
    }
    return done;
  }

  private CompletableFuture<?> lookUpPart(List<Row> rows) {
    List<Column> columns = Expressions.concat(table.rowKey(), table.fields());
    List<Expression.Column> read =
        columns.stream().map(each -> new Expression.Column(each.id(), typeOf(each))).toList();
    var output = new ScanPlan.RawRows(read, List.of(), ScanPlan.RawRows.NO_LIMIT, LOOKUP_PAGE_ROWS);
    LongSummaryStatistics times = timesOf(rows);
    return execution
        .work(
            (long) rows.size() * columns.size(),
            () ->
                ScanPlan.of(
                    table, times.getMin(), times.getMax(), tagsOf(rows), null, isIn(rows), output))
        .thenCompose(
            scan -> Draining.forEach(pagesOf(scan), page -> completedFuture(take(page, columns))))
        .thenRun(() -> rows.forEach(Row::lookedUp));
  }

  private Page take(Page found, List<Column> columns) {
    IntStream.range(0, found.size())
        .forEach(row ->
            waiting.addStored(
                table, columns, i -> Constant.at(typeOf(columns.get(i)), found.column(i), row)));
    return found;
  }

  /** Leaves out all their keys, since another client can store one after its look-up. */
  private CompletableFuture<Page> overRows(List<Row> rows) {
    List<ScanResult> others = new ArrayList<>();
    return execution
        .work(
            (long) rows.size() * table.columns().size(),
            () -> {
              others.add(
                  answerFor(
                      where(
                          plan.rowFilter(),
                          rows.stream().filter(row -> !row.isRemoved()).toList())));
              return without(rows);
            })
        .thenCompose(rest -> {
          if (!(plan.output() instanceof ScanPlan.Groups)) {
            return begin(rest, others);
          }
          // A filter makes the nodes read every row, so it covers as little time as it can.
          long first = timesOf(rows).getMin();
          long last = timesOf(rows).getMax();
          return groupsIf(first > plan.minTime(), plan.within(plan.minTime(), first - 1))
              .thenAccept(others::addAll)
              .thenCompose(
                  _ -> groupsIf(last < plan.maxTime(), plan.within(last + 1, plan.maxTime())))
              .thenAccept(others::addAll)
              .thenCompose(_ -> begin(rest.within(first, last), others));
        });
  }

  private CompletableFuture<List<ScanResult>> groupsIf(boolean hasTimes, ScanPlan scan) {
    return hasTimes ? pagesOf(scan).unmerged(null) : completedFuture(List.of());
  }

  private ScanPlan without(List<Row> rows) {
    return ScanPlan.of(
        table,
        plan.minTime(),
        plan.maxTime(),
        plan.tagFilters(),
        plan.seriesFilter(),
        both(Expressions.test(Operation.NOT, isIn(rows)), plan.rowFilter()),
        plan.output());
  }

  private ScanResult answerFor(List<Row> rows) {
    Rows columns = columnsOf(rows);
    if (plan.output() instanceof ScanPlan.Groups groups) {
      var aggregator = new Aggregator(groups, time.id());
      aggregator.add(columns);
      return aggregator.toPartial(ScanStatistics.NONE);
    }
    List<Vector> wanted =
        ((ScanPlan.RawRows) plan.output())
            .columns().stream().map(column -> columns.column(column.id())).toList();
    return new ScanResult.Page(wanted, rows.size(), List.of(), ScanStatistics.NONE);
  }

  /** A series with a waiting row is whole only here. */
  private CompletableFuture<Page> overWholeSeries(List<Row> rows, ScanPlan.WholeSeries whole) {
    return execution
        .work(
            (long) rows.size() * table.columns().size(),
            () -> isAmong(arrayOf(tags()), columnsOf(rows)))
        .thenCompose(touched -> {
          var first = new Plan.Scan(table, ofSeries(touched).giving(whole.first()));
          var held = new HeldRows(execution, first.types());
          ScanPlan rest = ofSeries(Expressions.test(Operation.NOT, touched));
          return held.addAll(new OverlaidScan(execution, waiting, first))
              .thenCompose(_ -> execution.work(held.values(), () -> stepsOver(held.removeAll())))
              .thenCompose(answer -> begin(rest, List.of(answer)));
        });
  }

  private ScanResult stepsOver(Page first) {
    var steps = new WholeSeriesSteps(plan);
    steps.add(new ScanResult.Page(first.columns(), first.size(), List.of(), ScanStatistics.NONE));
    return steps.finish(ScanStatistics.NONE);
  }

  private ScanPlan ofSeries(Expression condition) {
    return plan.ofSeries(plan.tagFilters(), both(condition, plan.seriesFilter()));
  }

  /** Holds for just the stored rows with these rows' keys. The time is the cheap part. */
  private Expression isIn(List<Row> rows) {
    Rows columns = columnsOf(rows);
    List<Expression> key = new ArrayList<>(tags());
    key.add(Expression.Call.of(Operation.CAST, TEXT, time));
    return both(isAmong(time, columns), isAmong(arrayOf(key), columns));
  }

  private List<Expression> tags() {
    return plan.table().tagIds().stream()
        .<Expression>map(id -> new Expression.Column(id, TEXT))
        .toList();
  }

  /** An array is never null, and tells a missing tag from any text. */
  private static Expression arrayOf(List<Expression> texts) {
    return new Expression.Call(
        Operation.ARRAY, Expressions.concat(List.of(Constant.of("")), texts), TEXT_ARRAY);
  }

  private static Expression isAmong(Expression value, Rows rows) {
    Vector values = Evaluator.evaluate(value, rows);
    return Expressions.in(
        value,
        IntStream.range(0, rows.size())
            .mapToObj(row -> Constant.at(value.type(), values, row))
            .distinct()
            .toList());
  }

  private static Expression both(Expression first, @Nullable Expression second) {
    return second == null ? first : Expressions.test(Operation.AND, first, second);
  }

  private List<ScanPlan.TagFilter> tagsOf(List<Row> rows) {
    List<ScanPlan.TagFilter> filters = new ArrayList<>();
    for (int id : plan.table().tagIds()) {
      List<Constant> values = rows.stream().map(row -> row.value(id)).distinct().toList();
      if (!values.contains(null)) {
        filters.add(new ScanPlan.TagFilter(id, values.stream().map(Constant::asText).toList()));
      }
    }
    return filters;
  }

  private List<Row> where(@Nullable Expression condition, List<Row> rows) {
    return condition == null
        ? rows
        : Arrays.stream(Evaluator.select(condition, columnsOf(rows))).mapToObj(rows::get).toList();
  }

  private static List<Row> having(Stored state, List<Row> rows) {
    return rows.stream().filter(row -> row.stored() == state).toList();
  }

  private Rows columnsOf(List<Row> rows) {
    Map<Integer, Vector> built = new HashMap<>();
    return Rows.of(
        rows.size(),
        id -> {
          execution.hold((built.size() + 1L) * rows.size());
          return built.computeIfAbsent(id, _ -> columnOf(id, rows));
        });
  }

  private Vector columnOf(int id, List<Row> rows) {
    Column column =
        table.columns().stream().filter(each -> each.id() == id).findAny().orElseThrow();
    var values = new VectorBuilder(typeOf(column), rows.size());
    for (Row row : rows) {
      if (id == time.id()) {
        values.addLong(timeOf(row));
      } else {
        Constant value = row.value(id);
        values.addValue(value == null ? null : Values.of(value));
      }
    }
    return values.build();
  }

  private LongSummaryStatistics timesOf(List<Row> rows) {
    return rows.stream().mapToLong(this::timeOf).summaryStatistics();
  }

  /** A table without a time column keeps all rows at time 0. */
  private long timeOf(Row row) {
    Constant value = row.value(time.id());
    return value == null ? 0 : value.asLong();
  }

  private static ValueType typeOf(Column column) {
    return ValueType.of(column);
  }
}
