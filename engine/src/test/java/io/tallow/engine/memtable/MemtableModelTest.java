package io.tallow.engine.memtable;

import static io.tallow.engine.series.SeriesSource.ROW_TIMES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.memtable.RandomRows.Row;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.scan.Samples;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every way of reading a memtable with a plain map of the rows that its view has. */
class MemtableModelTest {
  private record Seen(UnflushedRows view, int rows) {}

  private Memtable memtable = new Memtable(0, dirtyPages());
  private int readAsDigits;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 60));
  }

  /** Pages that were used before hold anything. */
  private static PagePool dirtyPages() {
    PagePool pool = new PagePool(1 << 20);
    for (int size = 1 << 10; size <= 64 << 10; size *= 2) {
      for (int i = 0; i < 4; i++) {
        byte[] page = new byte[size];
        new Random(i).nextBytes(page);
        pool.give(page);
      }
    }
    return pool;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachViewHasJustItsOwnRowsAfterLaterWrites(int seed) {
    Random random = new Random(seed);
    RandomRows source = new RandomRows(random);
    if (seed % 2 == 1) {
      memtable.apply(RandomRows.encode(source.next(random.nextBoolean() ? 10 : 400)));
      memtable = memtable.successor(Long.MAX_VALUE);
    }
    List<Row> rows = new ArrayList<>();
    List<Seen> views = new ArrayList<>();
    while (rows.size() < 1500) {
      List<Row> batch = source.next(1 + random.nextInt(random.nextBoolean() ? 4 : 150));
      memtable.apply(RandomRows.encode(batch));
      rows.addAll(batch);
      views.add(new Seen(memtable.view(), rows.size()));
    }
    for (int i = 0; i < 6; i++) {
      int index = i == 0 ? views.size() - 1 : random.nextInt(views.size());
      Seen seen = views.get(index);
      check(seen.view, rows.subList(0, seen.rows), source.selection(), random);
      Seen earlier = views.get(random.nextInt(index + 1));
      assertThat(seriesOf(seen.view.openWrittenSince(earlier.view.mark(), source.selection())))
          .containsAll(rows.subList(earlier.rows, seen.rows).stream().map(Row::series).toList());
    }
  }

  @Test
  void aBlockRowReplacesTheLooseRowJustBeforeIt() {
    int field = FieldKind.DOUBLE.field(2);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      rows.add(new Row(0, i, Map.of(field, 1.0)));
    }
    rows.add(new Row(0, 4, Map.of(field, 2.0, field + 4, 2.0)));
    rows.add(new Row(0, 4, Map.of(field, 3.0)));
    memtable.apply(RandomRows.encode(rows));
    var all = new Selection(KeyRange.ALL, 0, 4, new int[] {field, field + 4}, TagMatcher.ANY);

    check(memtable.view(), rows, all, new Random(1));
  }

  @Test
  void aLongSeriesIsReadInStretches() {
    Random random = new Random(1);
    int field = FieldKind.DOUBLE.field(2);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < 80_000; i++) {
      // Two passes over the same times, with some late rows of another shape.
      boolean isLate = i % 97 == 0;
      long time = isLate ? random.nextInt(50_000) : i % 50_000;
      rows.add(new Row(0, time, Map.of(isLate ? field + 4 : field, i / 10.0)));
    }
    memtable.apply(RandomRows.encode(rows));
    int[] fields = {field, field + 4};

    check(
        memtable.view(),
        rows,
        new Selection(KeyRange.ALL, 0, 50_000, fields, TagMatcher.ANY),
        random);

    assertThat(readAsDigits).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void findsARowOnlyAsItWasLastWritten(int seed) {
    RandomRows source = new RandomRows(new Random(seed));
    Map<List<Long>, Row> last = new HashMap<>();
    int[] vague = {0};
    for (int i = 0; i < 40; i++) {
      List<Row> batch = source.next(25);
      Iterator<Row> rows = batch.iterator();
      memtable.apply(
          RandomRows.encode(batch),
          (_, series, bytes, reader) -> {
            Row row = rows.next();
            Row before = last.put(List.of((long) row.series(), row.time()), row);
            switch (memtable.find(series, bytes, reader)) {
              case NONE -> assertThat(before).isNull();
              case EQUAL -> assertThat(before).isEqualTo(row);
              case OTHER_OR_UNKNOWN -> vague[0] += before == null ? 1 : 0;
            }
          });
    }
    assertThat(vague[0]).isLessThan(last.size() * 9 / 10);
  }

  @Test
  void aRepeatOfARecentRowIsRecognized() {
    int field = FieldKind.DOUBLE.field(2);
    List<Row> rows =
        IntStream.range(0, 100).mapToObj(i -> new Row(0, i, Map.of(field, Math.PI * i))).toList();
    memtable.apply(RandomRows.encode(rows));
    List<Memtable.Match> matches = new ArrayList<>();

    memtable.apply(
        RandomRows.encode(rows.subList(70, 100)),
        (_, series, bytes, reader) -> matches.add(memtable.find(series, bytes, reader)));

    assertThat(matches).hasSize(30).containsOnly(Memtable.Match.EQUAL);
  }

  @Test
  void readersRaceWithTheWriter() {
    RandomRows source = new RandomRows(new Random(3));
    List<Row> rows = source.next(20_000);
    Selection selection = source.selection();
    memtable.apply(RandomRows.encode(rows.subList(0, 1)));
    var latest = new AtomicReference<>(new Seen(memtable.view(), 1));
    var reader =
        CompletableFuture.runAsync(() -> {
          Random random = new Random(4);
          for (Seen seen = null; seen == null || seen.rows < rows.size(); ) {
            seen = requireNonNull(latest.get());
            check(seen.view, rows.subList(0, seen.rows), selection, random);
          }
        });
    for (int i = 1; i < rows.size(); i++) {
      memtable.apply(RandomRows.encode(rows.subList(i, i + 1)));
      latest.set(new Seen(memtable.view(), i + 1));
    }
    reader.join();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void unusedRoomStaysInProportion(int seed) {
    List<Row> rows = new RandomRows(new Random(seed)).next(3000);
    byte[] batch = RandomRows.encode(rows);
    memtable.apply(batch);

    assertThat(memtable.heapBytes()).isLessThan(3 * (batch.length + 16L * rows.size()));
  }

  @Test
  void seriesOfFewRowsLeaveNoRoomUnused() {
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < 80_000; i++) {
      rows.add(new Row(i % 10_000, i / 10_000, Map.of(FieldKind.DOUBLE.field(2), 1.0)));
    }
    memtable.apply(RandomRows.encode(rows));
    memtable = memtable.successor(Long.MAX_VALUE);

    memtable.apply(RandomRows.encode(rows));

    assertThat(memtable.heapBytes()).isLessThan(25L * rows.size());
  }

  @Test
  void rowsThatTurnWideAreNotExpectedInTheNumbersOfNarrowOnes() {
    List<Row> narrow = new ArrayList<>();
    List<Row> wide = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      narrow.add(new Row(i % 1000, i / 1000, Map.of(FieldKind.DOUBLE.field(2), 1.0)));
    }
    for (int i = 0; i < 3000; i++) {
      wide.add(new Row(i % 1000, i / 1000, Map.of(FieldKind.TEXT.field(3), "x".repeat(300))));
    }
    memtable.apply(RandomRows.encode(narrow));
    memtable = memtable.successor(Long.MAX_VALUE);
    byte[] batch = RandomRows.encode(wide);

    memtable.apply(batch);

    assertThat(memtable.heapBytes()).isLessThan(3L * batch.length);
  }

  private static Set<Integer> seriesOf(SeriesSource cursor) {
    Set<Integer> all = new HashSet<>();
    while (cursor.next()) {
      all.add(RandomRows.seriesOf(cursor));
    }
    return all;
  }

  private void check(UnflushedRows view, List<Row> rows, Selection selection, Random random) {
    Map<Integer, NavigableMap<Long, Map<Integer, Object>>> model = new HashMap<>();
    for (Row row : rows) {
      model
          .computeIfAbsent(row.series(), _ -> new TreeMap<>())
          .computeIfAbsent(row.time(), _ -> new HashMap<>())
          .putAll(row.values());
    }
    SeriesSource cursor = view.open(selection, _ -> {});
    while (cursor.next()) {
      var series = model.remove(RandomRows.seriesOf(cursor));
      assertThat(series).isNotNull();
      for (int i = 0; i < 4; i++) {
        long from = i == 3 ? selection.minTime() : timeIn(selection, rows, random);
        long to = i == 3 ? selection.maxTime() : timeIn(selection, rows, random);
        long min = Math.min(from, to);
        long end = cursor.windowEnd(min, 1 + random.nextInt(4000));
        assertThat(end).isGreaterThanOrEqualTo(min);
        long max = Math.min(Math.max(from, to), i == 0 ? end : Long.MAX_VALUE);
        var window = series.subMap(min, true, max, true);
        assertThat(window.isEmpty() || cursor.mayHold(min, max)).isTrue();
        for (int field = ROW_TIMES;
            field < selection.fields().length;
            field += 1 + random.nextInt(1 + selection.fields().length / 8)) {
          checkField(cursor, selection.withTimes(min, max), field, window);
        }
      }
    }
    assertThat(model).isEmpty();
  }

  private static long timeIn(Selection selection, List<Row> rows, Random random) {
    long time = rows.get(random.nextInt(rows.size())).time() + random.nextInt(3) - 1;
    return Math.clamp(time, selection.minTime(), selection.maxTime());
  }

  private void checkField(
      SeriesSource cursor, Selection window, int field, Map<Long, Map<Integer, Object>> rows) {
    List<List<Object>> expected = new ArrayList<>();
    rows.forEach((time, values) -> {
      Object value = field == ROW_TIMES ? time : values.get(window.fields()[field]);
      if (value != null) {
        expected.add(
            List.of(time, value instanceof Double real ? Double.doubleToRawLongBits(real) : value));
      }
    });
    Samples samples = newSamples(window, field, expected);
    cursor.read(field, window.minTime(), window.maxTime(), samples);
    assertThat(listOf(samples)).isEqualTo(expected);

    samples = newSamples(window, field, List.of());
    cursor.readLast(field, window.minTime(), window.maxTime(), samples);
    assertThat(listOf(samples))
        .isEqualTo(expected.subList(Math.max(0, expected.size() - 1), expected.size()));

    if (field != ROW_TIMES && FieldKind.of(window.fields()[field]) == FieldKind.DOUBLE) {
      samples = newSamples(window, field, expected);
      int form = cursor.readDigits(field, window.minTime(), window.maxTime(), samples);
      if (form != Digits.NONE) {
        for (int i = 1; i < samples.size; i++) {
          samples.numbers[i] = Double.doubleToRawLongBits(Digits.valueOf(form, samples.numbers[i]));
        }
        assertThat(listOf(samples)).isEqualTo(expected);
        readAsDigits += expected.size();
      }
    }
  }

  /** It begins with an older source's sample, which may have the time of the first that is read. */
  private static Samples newSamples(Selection selection, int field, List<List<Object>> expected) {
    Samples samples =
        field == ROW_TIMES ? new Samples(Samples.Holds.ONLY_TIMES) : selection.newSamples(field);
    samples.placeFor(expected.isEmpty() ? -7 : (Long) expected.getFirst().getFirst());
    return samples;
  }

  private static List<List<Object>> listOf(Samples samples) {
    List<List<Object>> all = new ArrayList<>();
    for (int i = 1; i < samples.size; i++) {
      Object value =
          switch (samples.holds) {
            case ONLY_TIMES -> samples.times[i];
            case NUMBERS -> samples.numbers[i];
            case TEXTS -> samples.texts[i];
          };
      all.add(List.of(samples.times[i], value));
    }
    return all;
  }
}
