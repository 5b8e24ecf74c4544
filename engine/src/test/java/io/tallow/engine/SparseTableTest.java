package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.memtable.PagePool;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of many fields, of which each row has a few. */
class SparseTableTest {
  private static final int FIRST_FIELD = 2;
  private static final int FIELDS = 1000;
  private static final int SERIES = 2000;
  private static final TableSchema SCHEMA = schema();

  /** A rewrite looks at the clock once for so much work, so this counts its work. */
  private long clockReadings;

  private final double[] sums = new double[FIELDS];

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rewritesWorkOnlyForTheFieldsThatEachSeriesHas(int shapesPerSeries) {
    long inFewFields = workOfRewrites(4 * shapesPerSeries, shapesPerSeries);
    long inAllFields = workOfRewrites(FIELDS, shapesPerSeries);

    assertThat(inAllFields).isLessThan(2 * inFewFields);
  }

  private long workOfRewrites(int fields, int shapesPerSeries) {
    var region = new TestRegion(Runnable::run, 256 << 20, 8 << 20, () -> clockReadings++);
    Arrays.fill(sums, 0);
    long before = clockReadings;
    for (int flush = 0; flush < 2; flush++) {
      var batch = new RowBatchWriter(FARM.id(), 64);
      for (int series = 0; series < SERIES; series++) {
        for (int shape = 0; shape < shapesPerSeries; shape++) {
          int first = 4 * (series + shape);
          int[] own = IntStream.range(first, first + 4).map(field -> field % fields).toArray();
          batch.append(row("device" + series, own), 10L * flush + shape);
        }
      }
      region.apply(batch.toBytes());
      region.flush(SCHEMA, 0);
    }
    assertThat(region.compact(SCHEMA, 0, true)).isTrue();
    long work = clockReadings - before;
    assertSums(region, fields);
    return work;
  }

  @Test
  void rowsThatEachHaveOtherFieldsAreReadInBoundedAndChargedMemory() {
    var random = new Random(1);
    var batch = new RowBatchWriter(FARM.id(), 64);
    for (int time = 0; time < 10_000; time++) {
      batch.append(row("device", random.ints(0, 200).distinct().limit(100).toArray()), time);
    }
    byte[] rows = batch.toBytes();
    var memtable = new Memtable(0, new PagePool(0));
    memtable.apply(rows);
    int[] fields =
        IntStream.range(0, 200).map(f -> FieldKind.DOUBLE.field(FIRST_FIELD + f)).toArray();
    var all = new Selection(KeyRange.ALL, Long.MIN_VALUE, Long.MAX_VALUE, fields, TagMatcher.ANY);
    var charged = new AtomicLong();
    var merger = new SeriesMerger(all, List.of(memtable.view().open(all, charged::addAndGet)));

    long values = 0;
    var samples = new Samples(Samples.Holds.NUMBERS);
    while (merger.nextSeries()) {
      while (merger.nextWindow()) {
        for (int field = 0; field < fields.length; field++) {
          merger.read(field, samples);
          values += samples.size;
        }
      }
    }

    assertThat(values).isEqualTo(1_000_000);
    // The layouts of all rows would take 8.8 MB.
    assertThat(charged.get()).isBetween(1L << 20, 2L << 20);
    var region = new TestRegion();
    region.apply(rows);
    region.flush(SCHEMA, 0);
    assertSums(region, 200);
  }

  private RowBuilder row(String device, int[] fields) {
    var row = new RowBuilder();
    row.tag(FARM.id(), device);
    for (int field : fields) {
      row.doubleField(FIRST_FIELD + field, field + 0.5);
      sums[field] += field + 0.5;
    }
    return row;
  }

  private void assertSums(TestRegion region, int fields) {
    List<Aggregate> aggregates =
        IntStream.range(0, fields)
            .mapToObj(field -> new Expression.Column(FIRST_FIELD + field, ValueType.DOUBLE))
            .map(column -> new Aggregate(Aggregate.Function.SUM, column, null))
            .toList();
    var groups = new ScanPlan.Groups(List.of(), aggregates, 1);
    var plan = ScanPlan.of(SCHEMA, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, groups);
    assertThat(region.query(plan).getFirst())
        .isEqualTo(Arrays.stream(sums, 0, fields).boxed().toList());
  }

  private static TableSchema schema() {
    List<Column> columns = new ArrayList<>(Turbines.SCHEMA.columns().subList(0, FIRST_FIELD));
    for (int id = FIRST_FIELD; id < FIRST_FIELD + FIELDS; id++) {
      columns.add(new Column(id, "c" + id, ColumnType.DOUBLE, ColumnRole.FIELD));
    }
    return new TableSchema(
        1, 1, "signals", 1, 1, columns, FARM.id(), columns.size(), 0, Long.MIN_VALUE);
  }
}
