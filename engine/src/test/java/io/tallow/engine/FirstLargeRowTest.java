package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan reads a series' texts in one of two ways, and a write beside it can change which. */
class FirstLargeRowTest {
  private static final int NOTE = 2;
  private static final int COLUMNS = 2000;

  @Test
  void aScanKeepsItsTextsWhileTheirSeriesGetsALargeRow() {
    ScanPlan plan = everyNote();
    long longest = 1;
    for (int round = 0; round < 600; round++) {
      TestRegion region = new TestRegion();
      region.apply(row("north", 1, NOTE, "a"));
      region.apply(row("north", 2, NOTE + 1, "b"));
      region.apply(row("south", 9, NOTE, "x".repeat(3000)));
      byte[] large = row("north", 9, NOTE, "x".repeat(3000));

      try (RegionStore.Snapshot snapshot = region.store.pin()) {
        long start = System.nanoTime();
        long delay = longest * (round % 100) / 100;
        var written =
            CompletableFuture.runAsync(() -> {
              while (System.nanoTime() - start < delay) {
                Thread.onSpinWait();
              }
              region.apply(large);
            });
        List<List<Object>> rows = region.query(plan, snapshot);
        longest = System.nanoTime() - start;
        written.join();

        assertThat(rows).extracting(List::getFirst).contains("a");
      }
    }
  }

  private static byte[] row(String farm, long time, int field, String text) {
    RowBuilder row = new RowBuilder();
    row.tag(FARM.id(), farm);
    row.textField(field, text);
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
    writer.append(row, time);
    return writer.toBytes();
  }

  private static ScanPlan everyNote() {
    List<Column> columns = new ArrayList<>(Turbines.SCHEMA.columns().subList(0, NOTE));
    for (int id = NOTE; id < COLUMNS; id++) {
      columns.add(new Column(id, "c" + id, ColumnType.TEXT, ColumnRole.FIELD));
    }
    var schema = new TableSchema(1, 1, "t", 1, 1, columns, FARM.id(), COLUMNS, 0, Long.MIN_VALUE);
    List<Expression.Column> notes =
        IntStream.range(NOTE, COLUMNS)
            .mapToObj(id -> new Expression.Column(id, ValueType.TEXT))
            .toList();
    var rows = new ScanPlan.RawRows(notes, List.of(), ScanPlan.RawRows.NO_LIMIT, 100);
    return ScanPlan.of(schema, 0, 5, List.of(), null, null, rows);
  }
}
