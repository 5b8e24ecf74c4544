package io.tallow.simulation;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.ReadContext;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.simulation.RowHistory.Cell;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Writes and reads rows through a gateway's router, and tells the history. */
final class RowClient {
  private static final int FARMS = 8;

  private final World world;
  private final Invariant.Violations violations;
  private final RowHistory history;
  private final long startTime;

  RowClient(World world, Invariant.Violations violations, RowHistory history) {
    this.world = world;
    this.violations = violations;
    this.history = history;
    this.startTime = world.wallNanos();
  }

  /** Writes a few rows, new or overwritten, and gives true if they were acknowledged. */
  CompletableFuture<Boolean> write(Router router, TableView table) {
    RandomGenerator random = world.random();
    TableSchema schema = table.schema();
    List<Column> fields = fieldsOf(schema);
    long newest = world.wallNanos() / 1_000_000_000L * 1_000_000_000L;
    List<Cell> cells =
        Stream.generate(() ->
                new Cell(
                    "farm-" + random.nextInt(1 + random.nextInt(FARMS)),
                    random.nextBoolean() ? startTime : newest,
                    fields.get(random.nextBoolean() ? 0 : random.nextInt(fields.size())).id()))
            .limit(random.nextInt(1, 5))
            .distinct()
            .toList();
    RowHistory.Write write = history.begin(schema, cells);
    return new BatchWrite(router, "", batches(table, cells, write))
        .thenApply(stored -> {
          stored.ifPresent(regions -> history.acknowledge(schema, write, regions));
          return stored.isPresent();
        })
        .exceptionally(failure -> {
          write.failedAt = world.nanoTime();
          return refused(failure);
        });
  }

  private static List<RegionBatch> batches(
      TableView table, List<Cell> cells, RowHistory.Write write) {
    TableSchema schema = table.schema();
    Map<Long, RowBatchWriter> writers = new TreeMap<>();
    Map<Long, List<Cell>> cellsOfRegions = new TreeMap<>();
    RowBuilder row = new RowBuilder();
    for (Cell cell : cells) {
      row.clear();
      row.tag(schema.firstTagId(), cell.farm());
      row.integerField(cell.columnId(), write.value);
      long regionId = table.routes().get(table.indexOf(row.key(schema.firstTagId()))).regionId();
      writers
          .computeIfAbsent(regionId, _ -> new RowBatchWriter(schema.firstTagId(), 64))
          .append(row, cell.time());
      cellsOfRegions.computeIfAbsent(regionId, _ -> new ArrayList<>()).add(cell);
    }
    List<RegionBatch> batches = batches(schema, writers);
    for (RegionBatch batch : batches) {
      cellsOfRegions.get(batch.regionId()).forEach(cell -> write.batches.put(cell, batch.rows()));
    }
    return batches;
  }

  static List<RegionBatch> batches(TableSchema schema, Map<Long, RowBatchWriter> writers) {
    return writers.entrySet().stream()
        .map(batch ->
            new RegionBatch(
                batch.getKey(), schema.id(), schema.version(), batch.getValue().toBytes()))
        .toList();
  }

  /** Reads one farm or the whole table, and gives true if there was an answer. */
  CompletableFuture<Boolean> read(Router router, TableView table, boolean whole) {
    TableSchema schema = table.schema();
    String farm = "farm-" + world.random().nextInt(FARMS);
    long start = world.nanoTime();
    return scan(router, table, whole ? null : farm)
        .thenApply(answer -> {
          answer.ifPresent(cells ->
              history.checkAnswer(schema, start, name -> whole || name.equals(farm), cells));
          return answer.isPresent();
        })
        .exceptionally(this::refused);
  }

  /** Gives the cells of one farm, or of all if that is null; or nothing if the schema is stale. */
  CompletableFuture<Optional<Map<Cell, Long>>> scan(Router router, TableView table, String farm) {
    return scan(router, table, farm, Router.PATIENCE);
  }

  CompletableFuture<Optional<Map<Cell, Long>>> scan(
      Router router, TableView table, String farm, Duration limit) {
    TableSchema schema = table.schema();
    List<Column> fields = fieldsOf(schema);
    List<Expression.Column> columns = new ArrayList<>();
    columns.add(new Expression.Column(schema.firstTagId(), ValueType.TEXT));
    columns.add(new Expression.Column(schema.timeColumn().id(), ValueType.TIMESTAMP));
    fields.forEach(field -> columns.add(new Expression.Column(field.id(), ValueType.BIGINT)));
    ScanPlan plan =
        ScanPlan.of(
            schema,
            0,
            Long.MAX_VALUE - 1,
            farm == null
                ? List.of()
                : List.of(new ScanPlan.TagFilter(schema.firstTagId(), List.of(farm))),
            null,
            null,
            new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, 100_000));
    return router
        .scan(
            schema,
            table.routesOf(plan.keyRanges(KeyRange.ALL)),
            plan,
            ReadContext.of(router.loop(), "", limit))
        .thenApply(
            results -> results.map(found -> cellsOf(ScanResults.finish(plan, found), fields)));
  }

  private Map<Cell, Long> cellsOf(ScanResult.Page page, List<Column> fields) {
    Map<Cell, Long> cells = new LinkedHashMap<>();
    for (int row = 0; row < page.size(); row++) {
      String farm = ((Vector.Texts) page.columns().get(0)).get(row);
      long time = ((Vector.Longs) page.columns().get(1)).values()[row];
      for (int i = 0; i < fields.size(); i++) {
        Vector.Longs values = (Vector.Longs) page.columns().get(i + 2);
        Cell cell = new Cell(farm, time, fields.get(i).id());
        if (!values.isNull(row) && cells.put(cell, values.values()[row]) != null) {
          violations.report(Invariant.NOTHING_IS_INVENTED, cell + " came twice");
        }
      }
    }
    return cells;
  }

  private boolean refused(Throwable failure) {
    TallowException error = TallowException.of(failure);
    violations.check(Invariant.NO_INTERNAL_ERRORS, error.code().isTemporary(), error::getMessage);
    return false;
  }

  private static List<Column> fieldsOf(TableSchema schema) {
    return schema.columns().stream().filter(column -> column.role() == ColumnRole.FIELD).toList();
  }
}
