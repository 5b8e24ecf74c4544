package io.tallow.engine;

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

/** The table that the tests use, and plans over it. */
final class Turbines {
  static final Expression.Column TIME = new Expression.Column(0, ValueType.TIMESTAMP);
  static final Expression.Column FARM = new Expression.Column(1, ValueType.TEXT);
  static final Expression.Column TURBINE = new Expression.Column(2, ValueType.TEXT);
  static final Expression.Column POWER = new Expression.Column(3, ValueType.DOUBLE);
  static final Expression.Column STATUS = new Expression.Column(4, ValueType.BIGINT);
  static final Expression.Column ALARM = new Expression.Column(5, ValueType.TEXT);
  static final Expression.Column BLADE = new Expression.Column(6, ValueType.TEXT);
  static final Expression.Column PITCH = new Expression.Column(7, ValueType.DOUBLE);
  static final List<Expression.Column> TAGS = List.of(FARM, TURBINE, BLADE);
  static final List<Expression.Column> ALL =
      List.of(TIME, FARM, TURBINE, POWER, STATUS, ALARM, BLADE, PITCH);
  static final TableSchema SCHEMA = schema(ALL, 0);

  private Turbines() {}

  static TableSchema schema(List<Expression.Column> columns, long ttl) {
    return new TableSchema(
        1,
        1,
        "turbines",
        1,
        1,
        columns.stream().map(Turbines::column).toList(),
        FARM.id(),
        ALL.size(),
        ttl,
        Long.MIN_VALUE);
  }

  private static Column column(Expression.Column column) {
    ColumnRole role =
        column.equals(TIME)
            ? ColumnRole.TIME
            : TAGS.contains(column) ? ColumnRole.TAG : ColumnRole.FIELD;
    return new Column(
        column.id(), "c" + column.id(), ColumnType.valueOf(column.type().name()), role);
  }

  static ScanPlan plan(ScanPlan.Output output) {
    return ScanPlan.of(SCHEMA, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, output);
  }

  static ScanPlan rows(Expression.Column... columns) {
    return plan(
        new ScanPlan.RawRows(List.of(columns), List.of(), ScanPlan.RawRows.NO_LIMIT, 10_000));
  }

  static Aggregate aggregate(Aggregate.Function function, Expression input) {
    boolean ordered = function == Aggregate.Function.FIRST || function == Aggregate.Function.LAST;
    return new Aggregate(function, input, ordered ? TIME : null);
  }

  /** Encodes rows, each given as values by column id. */
  static byte[] batch(List<Object[]> rows) {
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
    rows.forEach(row -> writer.append(encode(row), (Long) row[TIME.id()]));
    return writer.toBytes();
  }

  static RowBuilder encode(Object[] values) {
    // As around an upgrade, only some rows have float cells.
    RowBuilder row = new RowBuilder(values[TIME.id()] instanceof Long time && time % 64 != 0);
    for (int id = values.length - 1; id > TIME.id(); id--) {
      boolean isTag = TAGS.contains(ALL.get(id));
      switch (values[id]) {
        case null -> {}
        case String text when isTag -> row.tag(id, text);
        case String text -> row.textField(id, text);
        case Double number -> row.doubleField(id, number);
        default -> row.integerField(id, (Long) values[id]);
      }
    }
    return row;
  }
}
