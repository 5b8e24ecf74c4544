package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.WholeSeriesSteps;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.KeyedTry;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SpillFile;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One database, "north", with one table in a list. The gateway's copy of the schema can lag behind
 * the region's, and every call is recorded.
 */
final class MemoryBackend implements Backend {
  ListingFilter lastListingFilter = ListingFilter.ALL;

  static final long NOW = Timestamps.parse("2024-07-01 12:00Z", ZoneOffset.UTC);
  static final Database NORTH = new Database(1, "north", Database.Options.DEFAULT);
  static final List<Column> COLUMNS =
      List.of(
          new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME),
          new Column(1, "farm", ColumnType.TEXT, ColumnRole.TAG),
          new Column(2, "turbine", ColumnType.TEXT, ColumnRole.TAG),
          new Column(3, "Power", ColumnType.DOUBLE, ColumnRole.FIELD),
          new Column(4, "energy", ColumnType.UNSIGNED, ColumnRole.FIELD));

  final List<Database> databases = new ArrayList<>(List.of(NORTH));
  final List<ScanPlan> scans = new ArrayList<>();
  final List<ColumnUse> uses = new ArrayList<>();
  final List<SchemaChange> changes = new ArrayList<>();
  final List<Long> writtenVersions = new ArrayList<>();
  final List<List<Object>> rows = new ArrayList<>();
  TableSchema current = schema("Fleet", 1, 0, COLUMNS);
  TableSchema mirrored = current;
  Function<ScanPlan, Throwable> refusal = _ -> null;
  TableSchema view;
  TableSchema mirroredView;
  Access granted = Access.OWN;
  boolean coordinatorsAway;
  int refreshes;
  int rowsInPage = Integer.MAX_VALUE;
  long nanosPerScan;
  long now = NOW;

  int spillFilesMade;
  int spillFilesOpen;

  static TableSchema schema(String name, long version, long additiveSince, List<Column> columns) {
    long ttl = 30 * Timestamps.DAY;
    return new TableSchema(7, 1, name, version, additiveSince, columns, 1, 9, ttl, Long.MIN_VALUE);
  }

  Consumer<ScanPlan> beforeScan = _ -> {};
  Runnable beforeCompute = () -> {};
  Runnable afterCompute = () -> {};

  void add(int minutesAgo, String farm, String turbine, Double power) {
    rows.add(Arrays.asList(NOW - minutesAgo * Timestamps.MINUTE, farm, turbine, power, -1L, null));
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    beforeScan.accept(plan);
    scans.add(plan);
    Throwable refused = refusal.apply(plan);
    if (refused != null) {
      return failedFuture(refused);
    }
    if (isStale(table)) {
      return failedFuture(new StaleSchemaException());
    }
    return completedFuture(List.of(read(plan)));
  }

  private ScanResult read(ScanPlan plan) {
    if (plan.output() instanceof ScanPlan.WholeSeries) {
      WholeSeriesSteps steps =
          WholeSeriesSteps.prepare(plan, each -> completedFuture(read(each))).join().get();
      ScanResult first = read(WholeSeriesSteps.firstOf(plan));
      // Farms may lie in different regions, so no step sees two of them together.
      for (Object farm : rows.stream().map(row -> row.get(1)).distinct().toList()) {
        steps.add(read(WholeSeriesSteps.firstOf(plan), row -> Objects.equals(row.get(1), farm)));
      }
      steps.addSeriesWithoutRows();
      return steps.finish(first.statistics());
    }
    return read(plan, _ -> true);
  }

  private ScanResult read(ScanPlan plan, Predicate<List<Object>> wanted) {
    List<ResultColumn> columns =
        current.columns().stream()
            .map(c -> new ResultColumn(c.name(), ValueType.of(c.type())))
            .toList();
    Page all = new SystemTable(columns, rowsOf(plan).stream().filter(wanted).toList()).toPage();
    for (Expression filter : Arrays.asList(plan.seriesFilter(), plan.rowFilter())) {
      all = filter == null ? all : all.take(Evaluator.select(filter, all));
    }
    return answer(plan, all);
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan, ColumnUse use) {
    uses.add(use);
    return scan(table, plan);
  }

  List<List<Object>> rowsOf(ScanPlan plan) {
    return rows.stream().filter(row -> inRange(row, plan)).toList();
  }

  private static long keyOf(List<Object> row) {
    var series = new RowBuilder();
    for (int id : List.of(1, 2)) {
      if (row.get(id) instanceof String value) {
        series.tag(id, value);
      }
    }
    return series.key(1);
  }

  private static boolean inRange(List<Object> row, ScanPlan plan) {
    long time = (Long) row.getFirst();
    return (plan.resume() == null || plan.resume().keys().contains(keyOf(row)))
        && time >= plan.minTime()
        && time <= plan.maxTime()
        && plan.tagFilters().stream()
            .allMatch(
                tag -> tag.values().stream().anyMatch(one -> one.equals(row.get(tag.columnId()))));
  }

  private ScanResult answer(ScanPlan plan, Page all) {
    ScanStatistics statistics = new ScanStatistics(1, 2, 3, all.size());

    if (plan.output() instanceof ScanPlan.Groups groups) {
      Aggregator aggregator = new Aggregator(groups, 0);
      // Like a region, it gives the aggregates that need it each series oldest first.
      long[] times = ((Vector.Longs) all.column(0)).values();
      boolean needsOrder =
          groups.aggregates().stream().anyMatch(each -> each.function().name().endsWith("SPAN"));
      aggregator.add(
          all.take(
              IntStream.range(0, all.size())
                  .boxed()
                  .sorted(Comparator.comparingLong(row -> needsOrder ? times[row] : 0))
                  .mapToInt(row -> row)
                  .toArray()));
      return aggregator.toPartial(statistics);
    }
    int from = plan.resume() == null ? 0 : (int) plan.resume().time();
    int pageRows = ((ScanPlan.RawRows) plan.output()).pageRows();
    int to =
        from + Math.min(pageRows == Integer.MAX_VALUE ? pageRows : rowsInPage, all.size() - from);
    Page page = all.take(IntStream.range(from, to).toArray());
    return new ScanResult.Page(
        ((ScanPlan.RawRows) plan.output())
            .columns().stream().map(c -> page.column(c.id())).toList(),
        page.size(),
        to == all.size() ? List.of() : List.of(new Resume(KeyRange.ALL, new byte[0], to)),
        statistics);
  }

  @Override
  public CompletableFuture<?> write(TableSchema table, InsertedRows inserted) {
    // Like a region, it takes a write from before added columns.
    if (table.version() < current.additiveSince() && isStale(table)) {
      return failedFuture(new StaleSchemaException());
    }
    writtenVersions.add(table.version());
    return completedFuture(null);
  }

  private boolean isStale(TableSchema planned) {
    mirrored = current;
    mirroredView = view;
    return planned.version() != current.version();
  }

  @Override
  public CompletableFuture<?> refreshCatalog() {
    if (coordinatorsAway) {
      return failedFuture(new TallowException(ErrorCode.UNAVAILABLE, "no leader"));
    }
    refreshes++;
    mirroredView = view;
    mirrored = current;
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<?> changeSchema(SchemaChange change, String idempotencyKey) {
    changes.add(change);
    return completedFuture(null);
  }

  @Override
  public void authorize(String database, Access access) {
    if (granted != Access.OWN && (access != granted || !database.equals("north"))) {
      throw new TallowException(ErrorCode.FORBIDDEN, "not allowed");
    }
  }

  @Override
  public Database database(String name) {
    return databases.stream().filter(one -> one.name().equals(name)).findAny().orElse(null);
  }

  @Override
  public Collection<Database> databases() {
    return databases;
  }

  @Override
  public TableSchema table(Database database, String name) {
    return name.equals(mirrored.name()) ? mirrored : name.equals("v") ? mirroredView : null;
  }

  @Override
  public Collection<TableSchema> tables(Database database) {
    return mirroredView == null ? List.of(mirrored) : List.of(mirrored, mirroredView);
  }

  @Override
  public int regionCount(TableSchema table) {
    return 8;
  }

  @Override
  public KeyedTry newTry(String database, String idempotencyKey) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<SystemTable> systemTable(String name, ListingFilter filter) {
    lastListingFilter = filter;
    return completedFuture(SystemTable.ofText("node", List.of("storage-1", "disk-1")));
  }

  @Override
  public void hold(long values) {}

  @Override
  public Backend fork() {
    return this;
  }

  @Override
  public void close() {}

  @Override
  public long wallNanos() {
    return now;
  }

  @Override
  public long nanoTime() {
    return scans.size() * nanosPerScan;
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    beforeCompute.run();
    CompletableFuture<T> result = CompletableFuture.supplyAsync(work, Runnable::run);
    afterCompute.run();
    return result;
  }

  @Override
  public SpillFile newSpillFile() {
    spillFilesMade++;
    spillFilesOpen++;
    var content = new ByteSink(0);
    return new SpillFile() {
      @Override
      public CompletableFuture<Long> append(ByteBuffer bytes) {
        long position = content.size();
        byte[] more = new byte[bytes.remaining()];
        bytes.get(more);
        content.put(more, 0, more.length);
        return completedFuture(position);
      }

      @Override
      public CompletableFuture<ByteBuffer> read(long position, int length) {
        return completedFuture(
            ByteBuffer.wrap(content.array()).limit(content.size()).slice((int) position, length));
      }

      @Override
      public void close() {
        content.clear();
        spillFilesOpen--;
      }
    };
  }
}
