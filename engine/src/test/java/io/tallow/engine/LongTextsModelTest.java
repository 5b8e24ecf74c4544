package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded histories of long texts in overlapping runs, checked against a plain map. They have the
 * memory of the smallest storage node, and nothing may be refused for good.
 */
class LongTextsModelTest {
  private static final EngineMemory SMALLEST =
      new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 1 << 20, 22_400_000, 24 << 20);

  private static final int FIRST_TEXT = 2;
  private static final int RUN_BYTES = 5 << 20;
  private static final int[] WIDTHS = {1, 2, 5, 20, 69};
  private static final int[] SERIES = {1, 3, 12};
  private static final int[] LENGTHS = {20, 2000, 8000, 65_000};

  /** Their letters take one, two and three bytes. */
  private static final char[] ALPHABETS = {'!', 'ж', '中'};

  private final Map<String, NavigableMap<Long, String[]>> written = new HashMap<>();
  private Random random;
  private TestRegion region;
  private TableSchema schema;
  private KeyRange range = KeyRange.ALL;
  private List<Expression.Column> texts;
  private int series;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsTheReferenceDoes(int seed) {
    random = new Random(seed * 7919L + 1);
    texts =
        IntStream.range(0, WIDTHS[seed % WIDTHS.length])
            .mapToObj(text -> new Expression.Column(FIRST_TEXT + text, ValueType.TEXT))
            .toList();
    series = SERIES[seed % SERIES.length];
    schema = schema();
    AtomicLong clock = new AtomicLong();
    region =
        new TestRegion(
            new CallersThread(), 3 << 19, () -> clock.addAndGet(seed % 2 * 1_000_000L), SMALLEST);

    for (int step = 0; step < 10; step++) {
      write();
      if (step % 3 == 2) {
        check();
      }
      region.flush(schema, 0);
      change();
    }
    check();
    compact(true);
    check();
    assertThat(region.engine.scanMemory().held()).isZero();
    assertThat(region.engine.rewriteMemory().held()).isZero();
  }

  private void change() {
    switch (random.nextInt(12)) {
      case 0 -> compact(true);
      case 1 -> compact(false);
      case 2 -> region.reopen(range);
      case 3 -> split();
      default -> {}
    }
  }

  /** Days later, when a digest can be due. Too many runs are merged fewer at a time. */
  private void compact(boolean full) {
    for (int tries = 1; ; tries++) {
      try {
        region.compact(schema, TimeUnit.DAYS.toNanos(9), full);
        return;
      } catch (CompletionException failure) {
        if (TallowException.of(failure).code() != ErrorCode.OVERLOADED || tries == 5) {
          throw failure;
        }
      }
    }
  }

  private void split() {
    long key = keyOf(written.keySet().iterator().next());
    long middle = (range.first() >> 1) + (range.last() >> 1);
    range =
        key <= middle
            ? new KeyRange(range.first(), middle)
            : new KeyRange(middle + 1, range.last());
    region.reopen(range);
    written.keySet().removeIf(farm -> !range.contains(keyOf(farm)));
  }

  /** Late rows and corrections, anywhere in time. */
  private void write() {
    int length = LENGTHS[random.nextInt(LENGTHS.length)];
    char alphabet = ALPHABETS[random.nextInt(ALPHABETS.length)];
    int letters = random.nextInt(4) == 0 ? 1 : 90;
    int times = random.nextInt(4) == 0 ? 3 : 2000;
    int sparseness = random.nextInt(1, 3);
    for (int bytes = 0, rows = 0; bytes < RUN_BYTES && rows < 1500; rows++) {
      String[] values = new String[texts.size()];
      int surely = random.nextInt(values.length);
      for (int i = 0; i < values.length; i++) {
        if (i == surely || random.nextInt(sparseness) == 0) {
          values[i] = text(length, alphabet, letters);
          bytes += length;
        }
      }
      write("farm" + random.nextInt(series), random.nextInt(times), values);
    }
  }

  /** One character that is not Latin makes a string take twice its length. */
  private String text(int bytes, char alphabet, int letters) {
    StringBuilder text = new StringBuilder(random.nextInt(1000) + (bytes > 100 ? "€" : ""));
    int length = bytes / (alphabet == '!' ? 1 : alphabet == 'ж' ? 2 : 3);
    random.ints(length, alphabet, alphabet + letters).forEach(text::appendCodePoint);
    return text.toString();
  }

  private void write(String farm, long time, String[] values) {
    if (!range.contains(keyOf(farm))) {
      return;
    }
    String[] known =
        written
            .computeIfAbsent(farm, _ -> new TreeMap<>())
            .computeIfAbsent(time, _ -> new String[values.length]);
    RowBuilder row = new RowBuilder();
    row.tag(FARM.id(), farm);
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null) {
        row.textField(FIRST_TEXT + i, values[i]);
        known[i] = values[i];
      }
    }
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
    writer.append(row, time);
    region.apply(writer.toBytes());
  }

  private static long keyOf(String farm) {
    RowBuilder row = new RowBuilder();
    row.tag(FARM.id(), farm);
    return row.key(FARM.id());
  }

  private void check() {
    int column = random.nextInt(texts.size());
    checkRows(null, 0);
    checkRows(Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, texts.get(column)), column);
    checkCounts();
    checkLastValues(column);
  }

  /** Each series must come oldest first. It compares hashes, since a failure prints them. */
  private void checkRows(Expression isNull, int column) {
    List<Expression.Column> columns = new ArrayList<>(List.of(FARM, TIME));
    columns.addAll(texts);
    Map<Object, List<String>> expected = new HashMap<>();
    written.forEach((farm, rows) ->
        rows.forEach((time, values) -> {
          if (isNull == null || values[column] == null) {
            addRow(expected, farm, time, Arrays.asList(values));
          }
        }));

    Map<Object, List<String>> found = new HashMap<>();
    for (List<Object> row :
        query(isNull, new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, 1000))) {
      addRow(found, row.get(0), row.get(1), row.subList(2, row.size()));
    }
    assertThat(found).isEqualTo(expected);
  }

  private static void addRow(
      Map<Object, List<String>> rows, Object farm, Object time, List<?> values) {
    rows.computeIfAbsent(farm, _ -> new ArrayList<>()).add(time + ":" + values.hashCode());
  }

  private void checkCounts() {
    List<Aggregate> counts =
        texts.stream().map(text -> Turbines.aggregate(Aggregate.Function.COUNT, text)).toList();
    List<Object> expected =
        IntStream.range(0, texts.size())
            .<Object>mapToObj(column ->
                written.values().stream()
                    .flatMap(rows -> rows.values().stream())
                    .filter(values -> values[column] != null)
                    .count())
            .toList();

    assertThat(query(null, new ScanPlan.Groups(List.of(), counts, 1))).containsExactly(expected);
  }

  private void checkLastValues(int column) {
    Map<Object, Integer> expected = new HashMap<>();
    written.forEach((farm, rows) ->
        expected.put(
            farm,
            rows.reversed().values().stream()
                .map(values -> values[column])
                .filter(Objects::nonNull)
                .findFirst()
                .map(String::hashCode)
                .orElse(0)));

    Aggregate last = Turbines.aggregate(Aggregate.Function.LAST, texts.get(column));
    Map<Object, Integer> found = new HashMap<>();
    query(null, new ScanPlan.Groups(List.of(FARM), List.of(last), 100))
        .forEach(row -> found.put(row.get(0), Objects.hashCode(row.get(1))));
    assertThat(found).isEqualTo(expected);
  }

  private List<List<Object>> query(Expression filter, ScanPlan.Output output) {
    return region.query(
        ScanPlan.of(schema, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, filter, output));
  }

  private TableSchema schema() {
    List<Column> columns = new ArrayList<>(Turbines.SCHEMA.columns().subList(0, FIRST_TEXT));
    for (Expression.Column text : texts) {
      columns.add(new Column(text.id(), "c" + text.id(), ColumnType.TEXT, ColumnRole.FIELD));
    }
    return new TableSchema(
        1, 1, "notes", 1, 1, columns, FARM.id(), columns.size(), 0, Long.MIN_VALUE);
  }
}
