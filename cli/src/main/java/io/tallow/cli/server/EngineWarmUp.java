package io.tallow.cli.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.ColumnarEngine;
import io.tallow.engine.Engine;
import io.tallow.engine.RegionStore;
import io.tallow.engine.object.RegionObjects;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes, flushes, reopens and scans a region in memory. A storage node that has just started is
 * the emptiest, so it is handed regions at once, and their clients would wait while its code loads.
 */
final class EngineWarmUp {
  private static final Column TIME = new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME);
  private static final Column TAG = new Column(1, "tag", ColumnType.TEXT, ColumnRole.TAG);
  private static final Column FIELD = new Column(2, "field", ColumnType.DOUBLE, ColumnRole.FIELD);
  private static final TableSchema TABLE =
      new TableSchema(1, 1, "warm_up", 1, 1, List.of(TIME, TAG, FIELD), TAG.id(), 3, 0, 0);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final int SECONDS = 150;
  private static final int SERIES = 20;
  private static final int CACHE_BYTES = 4 << 20;

  private EngineWarmUp() {}

  static void run() {
    Engine engine = new ColumnarEngine(Runnable::run, 1, CACHE_BYTES, System::nanoTime);
    RegionObjects objects = new ObjectsInMemory();
    RegionStore first = engine.open(KeyRange.ALL, null, objects).join();
    write(first, 0);
    ObjectName manifest = first.flush(TABLE, 0).write().join();
    first.close();

    RegionStore second = engine.open(KeyRange.ALL, manifest, objects).join();
    write(second, SECONDS);
    for (ScanPlan.Output output : outputs()) {
      ScanPlan plan = ScanPlan.of(TABLE, 0, Long.MAX_VALUE, List.of(), null, null, output);
      try (RegionStore.Snapshot snapshot = second.pin()) {
        engine.scan(plan, List.of(snapshot)).join();
      }
    }
    second.close();
  }

  private static void write(RegionStore store, int firstSecond) {
    RowBuilder row = new RowBuilder();
    for (int second = firstSecond; second < firstSecond + SECONDS; second++) {
      RowBatchWriter batch = new RowBatchWriter(TAG.id(), 1024);
      for (int series = 0; series < SERIES; series++) {
        row.clear();
        row.tag(TAG.id(), String.valueOf(series));
        row.decimalField(FIELD.id(), (long) second * series, 1);
        batch.append(row, second * SECOND);
      }
      store.apply(batch.toBytes());
    }
  }

  private static List<ScanPlan.Output> outputs() {
    var time = new Expression.Column(TIME.id(), ValueType.TIMESTAMP);
    var tag = new Expression.Column(TAG.id(), ValueType.TEXT);
    var field = new Expression.Column(FIELD.id(), ValueType.DOUBLE);
    List<Aggregate> totals =
        List.of(
            new Aggregate(Aggregate.Function.COUNT, field, null),
            new Aggregate(Aggregate.Function.AVG, field, null));
    var last = new Aggregate(Aggregate.Function.LAST, field, time);
    int rows = 2 * SECONDS * SERIES;
    return List.of(
        new ScanPlan.Groups(
            List.of(tag, new Expression.Bucket(time, 60 * SECOND, 0)), totals, rows),
        new ScanPlan.Groups(List.of(tag), List.of(last), rows),
        new ScanPlan.RawRows(List.of(time, field), List.of(), ScanPlan.RawRows.NO_LIMIT, rows));
  }

  private static final class ObjectsInMemory implements RegionObjects {
    private final List<byte[]> objects = new ArrayList<>();

    @Override
    public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
      byte[] object = objects.get((int) name.sequence());
      int end = length < 0 ? object.length : offset + length;
      return completedFuture(Arrays.copyOfRange(object, offset, end));
    }

    @Override
    public CompletableFuture<ObjectName> write(byte[] bytes) {
      objects.add(bytes);
      return completedFuture(new ObjectName(1, objects.size() - 1));
    }
  }
}
