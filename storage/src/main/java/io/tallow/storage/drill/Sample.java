package io.tallow.storage.drill;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A small table, its rows, and the usual kinds of query. */
final class Sample {
  private static final Column TIME = new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME);
  private static final Column FARM = new Column(1, "farm", ColumnType.TEXT, ColumnRole.TAG);
  private static final Column UNIT = new Column(2, "unit", ColumnType.TEXT, ColumnRole.TAG);
  private static final Column POWER = new Column(3, "power", ColumnType.DOUBLE, ColumnRole.FIELD);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final int SERIES = 4;
  private static final int MOST_ROWS = 10_000;

  static final TableSchema TABLE =
      new TableSchema(1, 1, "drill", 1, 1, List.of(TIME, FARM, UNIT, POWER), FARM.id(), 4, 0, 0);

  private Sample() {}

  /** Rows of each series, a second apart, up to a time. */
  static byte[] rows(long lastTime, int count) {
    RowBuilder row = new RowBuilder();
    RowBatchWriter batch = new RowBatchWriter(FARM.id(), 1024);
    for (int age = count - 1; age >= 0; age--) {
      for (int series = 0; series < SERIES; series++) {
        row.clear();
        row.tag(FARM.id(), String.valueOf(series / 2));
        row.tag(UNIT.id(), String.valueOf(series % 2));
        row.decimalField(POWER.id(), (long) age * age % 97 * series, 1);
        batch.append(row, lastTime - age * SECOND);
      }
    }
    return batch.toBytes();
  }

  static List<ScanPlan> plans(long now) {
    var time = new Expression.Column(TIME.id(), ValueType.TIMESTAMP);
    var unit = new Expression.Column(UNIT.id(), ValueType.TEXT);
    var power = new Expression.Column(POWER.id(), ValueType.DOUBLE);
    List<Aggregate> totals =
        List.of(
            new Aggregate(Aggregate.Function.COUNT, power, null),
            new Aggregate(Aggregate.Function.AVG, power, null));
    var minutes =
        new ScanPlan.Groups(
            List.of(unit, new Expression.Bucket(time, 60 * SECOND, 0)), totals, MOST_ROWS);
    var last =
        new ScanPlan.Groups(
            List.of(unit), List.of(new Aggregate(Aggregate.Function.LAST, power, time)), MOST_ROWS);
    var raw =
        new ScanPlan.RawRows(List.of(time, power), List.of(), ScanPlan.RawRows.NO_LIMIT, MOST_ROWS);
    var oneFarm = new ScanPlan.TagFilter(FARM.id(), List.of("1"));
    var oneUnit = new ScanPlan.TagFilter(UNIT.id(), List.of("0"));
    return List.of(
        plan(now, minutes, oneUnit),
        plan(now, minutes, oneFarm),
        plan(now, last, oneFarm),
        plan(now, raw, oneFarm, oneUnit));
  }

  private static ScanPlan plan(long now, ScanPlan.Output output, ScanPlan.TagFilter... filters) {
    return ScanPlan.of(
        TABLE, now - TimeUnit.HOURS.toNanos(1), now, List.of(filters), null, null, output);
  }
}
