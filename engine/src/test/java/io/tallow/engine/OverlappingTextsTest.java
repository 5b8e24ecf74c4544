package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of long texts that overlap in time, with the memory of a storage node of 200 MB. */
class OverlappingTextsTest {
  private static final int FIRST_TEXT = 2;
  private static final int TEXTS = 4;
  private static final int[] LENGTHS = {5, 5, 5, 300, 3000, 3000, 20_000};

  private final TableSchema schema = schema();
  private final Map<List<Integer>, String[]> written = new HashMap<>();
  private final Random random = new Random(1);
  private TestRegion region = region(27 << 20, 27 << 20);

  /** One character that is not Latin makes a string take twice its length. */
  @ParameterizedTest
  @CsvSource({"3, 300, 8000, ''", "3, 300, 8000, ж", "1, 100, 60000, ж", "2, 1500, 1500, ж"})
  void lateRowsCanBeCompacted(int series, int rows, int length, String suffix) {
    writeRuns(2, series, rows, length, suffix);

    assertCompacts();
    assertReads(0, 2);
  }

  @Test
  void lateRowsCanBeReadBeforeCompaction() {
    writeRuns(2, 3, 300, 8000, "");

    assertReads(0, 2);
  }

  @Test
  void lateRowsThatAreNotLatinCanBeReadBeforeCompaction() {
    writeRuns(2, 3, 300, 8000, "ж");

    assertReads(0, 2);
  }

  @Test
  void theSmallestNodeCompactsAndReadsTextsThatAreNotLatin() {
    region = region(22_400_000, 24 << 20);
    writeRuns(3, 4, 300, 8000, "ж");
    // The first try may find the runs too many, and the next ones take fewer.
    var _ = catchThrowable(() -> region.compact(schema, 0, true));
    assertCompacts();
    assertCompacts();

    assertReads(0, 2);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "ж, 2", "中, 3"})
  void theSmallestNodeReadsWhatALargeOneWrote(char alphabet, int bytesPerLetter) {
    region = region(512 << 20, 128 << 20);
    for (int run = 0; run < 3; run++) {
      for (int row = 0; row < 200; row++) {
        write(0, row * 3 + run, text(60_000 / bytesPerLetter, alphabet));
      }
      region.flush(schema, 0);
      if (run == 1) {
        assertCompacts();
      }
    }
    region = region.movedTo(3 << 19, limits(22_400_000, 24 << 20));

    assertReads(0, 1);
    assertCompacts();
    assertReads(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 20})
  void correctedRowsCanBeCompactedAndRead(int runs) {
    for (int run = 0; run < runs; run++) {
      int series = run % 2 == 0 ? 2 : 40;
      for (int row = 0; row < 600; row++) {
        String[] texts = new String[TEXTS];
        int surely = random.nextInt(TEXTS);
        Arrays.setAll(texts, column -> column == surely || random.nextBoolean() ? anyText() : null);
        write(random.nextInt(series), random.nextInt(400), texts);
      }
      region.flush(schema, 0);
      if (run % 4 == 3) {
        assertCompacts();
      }
    }

    for (int column = 0; column < TEXTS; column++) {
      assertReads(column, column + 1);
    }
    assertReads(0, 2);
  }

  private void writeRuns(int runs, int series, int rows, int length, String suffix) {
    for (int run = 0; run < runs; run++) {
      for (int row = 0; row < series * rows; row++) {
        write(row / rows, row % rows * runs + run, text(length) + suffix, text(length) + suffix);
      }
      region.flush(schema, 0);
    }
  }

  private String anyText() {
    return text(LENGTHS[random.nextInt(LENGTHS.length)]) + (random.nextInt(3) == 0 ? "ж" : "");
  }

  private String text(int length) {
    return text(length, '0');
  }

  private String text(int length, char alphabet) {
    StringBuilder text = new StringBuilder();
    random.ints(length, alphabet, alphabet + 64).forEach(text::appendCodePoint);
    return text.toString();
  }

  private void write(int series, int time, String... texts) {
    String[] known = written.computeIfAbsent(List.of(series, time), _ -> new String[TEXTS]);
    RowBuilder row = new RowBuilder();
    row.tag(FARM.id(), "farm" + series);
    for (int column = 0; column < texts.length; column++) {
      if (texts[column] != null) {
        row.textField(FIRST_TEXT + column, texts[column]);
        known[column] = texts[column];
      }
    }
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
    writer.append(row, time * 2_000_000_000L);
    region.apply(writer.toBytes());
  }

  private void assertCompacts() {
    assertThatCode(() -> region.compact(schema, 0, true)).doesNotThrowAnyException();
  }

  /** Compares hashes, since a failure would print megabytes. */
  private void assertReads(int from, int to) {
    List<Expression.Column> columns =
        IntStream.range(from, to)
            .mapToObj(column -> new Expression.Column(FIRST_TEXT + column, ValueType.TEXT))
            .toList();
    var rows = new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, 10_000);
    var plan = ScanPlan.of(schema, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, rows);
    List<Integer> found = new ArrayList<>();
    assertThatCode(() -> region.query(plan).forEach(row -> found.add(row.hashCode())))
        .doesNotThrowAnyException();
    assertThat(found.stream().sorted().toList())
        .isEqualTo(
            written.values().stream()
                .map(texts -> Arrays.asList(texts).subList(from, to).hashCode())
                .sorted()
                .toList());
  }

  private static TestRegion region(int scanBytes, int rewriteBytes) {
    return new TestRegion(
        new CallersThread(), rewriteBytes / 16, () -> 0, limits(scanBytes, rewriteBytes));
  }

  private static EngineMemory limits(int scanBytes, int rewriteBytes) {
    return new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 0, scanBytes, rewriteBytes);
  }

  private static TableSchema schema() {
    List<Column> columns = new ArrayList<>(Turbines.SCHEMA.columns().subList(0, FIRST_TEXT));
    for (int id = FIRST_TEXT; id < FIRST_TEXT + TEXTS; id++) {
      columns.add(new Column(id, "c" + id, ColumnType.TEXT, ColumnRole.FIELD));
    }
    return new TableSchema(
        1, 1, "notes", 1, 1, columns, FARM.id(), columns.size(), 0, Long.MIN_VALUE);
  }
}
