package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows of many long texts, with the memory of the smallest storage node. */
class WideRowTest {
  private static final EngineMemory LIMITS =
      new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 0, 22_400_000, 24 << 20);

  private static final int FIRST_TEXT = 2;
  private static final int TEXTS_PER_WRITE = 8;

  /** As many as one write may give a row on such a node. */
  private static final int MOST_TEXTS = 69;

  private final TestRegion region = new TestRegion(new CallersThread(), 3 << 19, () -> 0, LIMITS);
  private final TableSchema schema = schema(600);
  private String prefix = "";

  /** One character that is not Latin makes a string take twice its length. */
  @ParameterizedTest
  @CsvSource({"69, ''", "69, €", "120, ''"})
  void aRowCanBeReadWhereverItLies(int texts, String prefix) {
    this.prefix = prefix;
    write("farm", 1, 0, texts, 0);
    List<List<Object>> expected = List.of(row(1, 0, texts, 0));

    assertReads(all(0, texts), expected);
    assertReads(newest(texts), expected);
    region.flush(schema, 0);
    assertReads(all(0, texts), expected);
    assertReads(newest(texts), expected);
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "1, €", "4, ''", "4, €"})
  void manyRowsCanBeRead(int series, String prefix) {
    this.prefix = prefix;
    List<List<Object>> expected = new ArrayList<>();
    for (int time = 0; time < 4; time++) {
      write("farm" + time % series, time, 0, MOST_TEXTS, 0);
      expected.add(row(time, 0, MOST_TEXTS, 0));
    }

    assertReads(all(0, MOST_TEXTS), expected);
    region.flush(schema, 0);
    assertReads(all(0, MOST_TEXTS), expected);
    region.compact(schema, 0, true);
    assertReads(all(0, MOST_TEXTS), expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void aFlushedRowIsReadApartFromAnUnflushedOne(int flushed, int unflushed) {
    prefix = "€";
    write("farm", flushed, 0, MOST_TEXTS, 0);
    region.flush(schema, 0);
    write("farm", unflushed, 0, MOST_TEXTS, 0);

    assertReads(all(0, MOST_TEXTS), List.of(row(1, 0, MOST_TEXTS, 0), row(2, 0, MOST_TEXTS, 0)));
  }

  @Test
  void aRowThatWasWrittenOftenCanBeCompacted() {
    for (int version = 0; version < 6; version++) {
      write("farm", 1, 0, MOST_TEXTS, version);
      region.flush(schema, 0);
    }

    assertCompacts();
    assertReads(all(0, MOST_TEXTS), List.of(row(1, 0, MOST_TEXTS, 5)));
  }

  @Test
  void rowsThatWereWrittenOftenCanBeReadBeforeCompaction() {
    prefix = "€";
    for (int version = 0; version < 4; version++) {
      write("farm", 1, 0, MOST_TEXTS, version);
      write("farm", 2, 0, MOST_TEXTS, version);
      region.flush(schema, 0);
    }

    assertReads(all(0, MOST_TEXTS), List.of(row(1, 0, MOST_TEXTS, 3), row(2, 0, MOST_TEXTS, 3)));
  }

  @ParameterizedTest
  @ValueSource(ints = {MOST_TEXTS, 60})
  void aCorrectionIsNotHeldBesideWhatItReplaces(int corrected) {
    prefix = "€";
    write("farm", 1, 0, MOST_TEXTS, 0);
    region.flush(schema, 0);
    write("farm", 1, 0, corrected, 1);
    IntFunction<List<List<Object>>> expected =
        version -> {
          List<Object> row = new ArrayList<>(row(1, 0, corrected, version));
          row.addAll(row(1, corrected, MOST_TEXTS, 0));
          return List.of(row);
        };

    assertReads(all(0, MOST_TEXTS), expected.apply(1));
    region.flushAfter(
        schema,
        0,
        () -> {
          write("farm", 1, 0, corrected, 2);
          assertReads(all(0, MOST_TEXTS), expected.apply(2));
        });
  }

  @Test
  void aRowThatGrewPastAllMemoryCanBeCompactedAndReadInParts() {
    growRow();

    assertCompacts();
    for (int from = 0; from < 600; from += 60) {
      assertReads(all(from, from + 60), List.of(row(1, from, from + 60, 0)));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a row is sent whole, and writes to its other columns can make it any size",
      withExceptions = AssertionError.class)
  void aRowThatGrewPastAllMemoryCanBeReadWhole() {
    growRow();

    assertReads(all(0, 600), List.of(row(1, 0, 600, 0)));
  }

  /** Concurrent queries of such a row took whole heaps. */
  @Test
  void unflushedTextsAreChargedAsTheyAreRead() {
    write("farm", 1, 0, 400, 0);
    List<Aggregate> counts =
        texts(0, 400).stream()
            .map(text -> new Aggregate(Aggregate.Function.COUNT, text, null))
            .toList();

    assertThatThrownBy(() -> region.query(plan(new ScanPlan.Groups(List.of(), counts, 1))))
        .hasMessageContaining("memory for queries");
  }

  @Test
  void manyUnflushedTextsAreReadAFewAtATime() {
    IntStream.range(0, 300).forEach(time -> write("farm" + time % 3, time, 0, 1, 0));
    var count = new Aggregate(Aggregate.Function.COUNT, texts(0, 1).getFirst(), null);

    assertReads(plan(new ScanPlan.Groups(List.of(), List.of(count), 1)), List.of(List.of(300L)));
  }

  private void growRow() {
    for (int from = 0; from < 600; from += 300) {
      write("farm", 1, from, from + 300, 0);
      region.flush(schema, 0);
    }
  }

  private void assertCompacts() {
    assertThatCode(() -> region.compact(schema, 0, true)).doesNotThrowAnyException();
  }

  /** Compares hashes, since a failure would print megabytes. */
  private void assertReads(ScanPlan plan, List<List<Object>> expected) {
    List<Integer> found = new ArrayList<>();
    assertThatCode(() -> region.query(plan).forEach(row -> found.add(row.hashCode())))
        .doesNotThrowAnyException();
    assertThat(found)
        .containsExactlyInAnyOrderElementsOf(expected.stream().map(List::hashCode).toList());
  }

  private void write(String farm, long time, int from, int to, int version) {
    for (int first = from; first < to; first += TEXTS_PER_WRITE) {
      RowBuilder row = new RowBuilder();
      row.tag(FARM.id(), farm);
      for (int text = first; text < Math.min(to, first + TEXTS_PER_WRITE); text++) {
        row.textField(FIRST_TEXT + text, text(time, text, version));
      }
      RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
      writer.append(row, time);
      region.apply(writer.toBytes());
    }
  }

  private List<Object> row(long time, int from, int to, int version) {
    return IntStream.range(from, to).<Object>mapToObj(text -> text(time, text, version)).toList();
  }

  private String text(long time, int column, int version) {
    StringBuilder text = new StringBuilder(prefix);
    new Random(time * 1_000_000 + column * 100L + version)
        .ints(65_000, '!', '~')
        .forEach(text::appendCodePoint);
    return text.toString();
  }

  private ScanPlan all(int from, int to) {
    return plan(from, to, List.of(), ScanPlan.RawRows.NO_LIMIT);
  }

  private ScanPlan newest(int texts) {
    return plan(0, texts, List.of(new ScanPlan.RowOrder(TIME, true, false)), 1);
  }

  private ScanPlan plan(int from, int to, List<ScanPlan.RowOrder> order, long limit) {
    return plan(new ScanPlan.RawRows(texts(from, to), order, limit, 10_000));
  }

  private ScanPlan plan(ScanPlan.Output output) {
    return ScanPlan.of(schema, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, output);
  }

  private static List<Expression.Column> texts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(text -> new Expression.Column(FIRST_TEXT + text, ValueType.TEXT))
        .toList();
  }

  private static TableSchema schema(int texts) {
    List<Column> columns = new ArrayList<>(Turbines.SCHEMA.columns().subList(0, FIRST_TEXT));
    for (int id = FIRST_TEXT; id < FIRST_TEXT + texts; id++) {
      columns.add(new Column(id, "c" + id, ColumnType.TEXT, ColumnRole.FIELD));
    }
    return new TableSchema(
        1, 1, "notes", 1, 1, columns, FARM.id(), columns.size(), 0, Long.MIN_VALUE);
  }
}
