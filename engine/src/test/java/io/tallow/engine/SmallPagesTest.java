package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a new owner reads of an hour in which 100 turbines sent 40 fields every 20 seconds. */
class SmallPagesTest {
  private static final int FIELDS = 40;
  private static final long PERIOD = 20_000_000_000L;
  private static final TableSchema SCHEMA = schema();

  private record Cost(List<List<Object>> answer, long reads, long bytes, long cachedBytes) {}

  private final TestRegion small = hour(true);
  private final TestRegion large = hour(false);

  @Test
  void aScanOfOneFieldReadsAndCachesLittleElse() {
    Cost before = coldScan(large, IntStream.of(20));
    Cost after = coldScan(small, IntStream.of(20));

    assertThat(after.answer).isEqualTo(before.answer);
    assertThat(after.bytes).isLessThan(before.bytes / 2);
    assertThat(after.cachedBytes).isLessThan(before.cachedBytes / 3);
  }

  @Test
  void aScanOfAllFieldsTakesManyPagesInEachRead() {
    Cost before = coldScan(large, IntStream.range(0, FIELDS));
    Cost after = coldScan(small, IntStream.range(0, FIELDS));

    assertThat(after.answer).isEqualTo(before.answer);
    assertThat(after.reads).isLessThanOrEqualTo(before.reads);
  }

  private static Cost coldScan(TestRegion region, IntStream fields) {
    region.reopen(KeyRange.ALL);
    region.folder.reads.set(0);
    region.folder.bytesRead.set(0);
    List<Aggregate> sums =
        fields
            .mapToObj(field -> new Expression.Column(2 + field, ValueType.BIGINT))
            .map(column -> new Aggregate(Aggregate.Function.MAX, column, null))
            .toList();
    var output = new ScanPlan.Groups(List.of(), sums, 1);
    var answer =
        region.query(ScanPlan.of(SCHEMA, 0, Long.MAX_VALUE, List.of(), null, null, output));
    return new Cost(
        answer,
        region.folder.reads.get(),
        region.folder.bytesRead.get(),
        region.engine.cachedBytes());
  }

  private static TestRegion hour(boolean hasSmallPages) {
    var region = new TestRegion();
    region.folder.takesSmallPages = hasSmallPages;
    var random = new Random(1);
    for (int round = 1; round < 180; round++) {
      var batch = new RowBatchWriter(1, 64);
      for (int turbine = 0; turbine < 100; turbine++) {
        var row = new RowBuilder();
        row.tag(1, "t" + turbine);
        IntStream.range(0, FIELDS)
            .forEach(field -> row.integerField(2 + field, random.nextInt(200)));
        batch.append(row, round * PERIOD);
      }
      region.apply(batch.toBytes());
      if (round % 9 == 0) {
        region.flush(SCHEMA, round * PERIOD);
        region.compact(SCHEMA, round * PERIOD, false);
      }
    }
    return region;
  }

  private static TableSchema schema() {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME));
    columns.add(new Column(1, "turbine", ColumnType.TEXT, ColumnRole.TAG));
    for (int field = 0; field < FIELDS; field++) {
      columns.add(new Column(2 + field, "f" + field, ColumnType.BIGINT, ColumnRole.FIELD));
    }
    return new TableSchema(1, 1, "t", 1, 1, columns, 1, columns.size(), 0, Long.MIN_VALUE);
  }
}
