package io.tallow.engine.memtable;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A few steady series, with as many late, repeated, partial and backfilled rows as a seed says. */
final class RandomRows {
  /** Its values are by field code. */
  record Row(int series, long time, Map<Integer, Object> values) {}

  private static final int TAG = 1;
  private static final List<FieldKind> KINDS = List.of(FieldKind.values());

  private final Random random;
  private final int[] fields;
  private final int[] styles;
  private final long[] times;
  private final int[][] shapes;
  private final int oddity;
  private final int fieldsPerPartialCell;
  private final List<Row> recent = new ArrayList<>();

  RandomRows(Random random) {
    this.random = random;
    int count = List.of(1, 3, 8, 40, 600).get(random.nextInt(random.nextInt(4) == 0 ? 5 : 4));
    int kinds = 1 + random.nextInt(3);
    fields =
        IntStream.range(2, 2 + count)
            .map(id -> KINDS.get(random.nextInt(kinds)).field(id))
            .toArray();
    styles = random.ints(count, 0, 7).toArray();
    times = new long[1 + random.nextInt(4)];
    Arrays.setAll(
        times, _ -> List.of(0L, 0L, Long.MIN_VALUE, Long.MAX_VALUE - 900).get(random.nextInt(4)));
    fieldsPerPartialCell = random.nextBoolean() ? 2 : 20;
    shapes = new int[times.length][];
    Arrays.setAll(shapes, _ -> random.nextInt(3) == 0 ? someFields() : fields);
    oddity = List.of(6, 20, 100, 1000).get(random.nextInt(4));
  }

  Selection selection() {
    int[] some = random.nextInt(3) == 0 ? someFields() : fields;
    long last = random.nextBoolean() ? Long.MAX_VALUE : times[0];
    return new Selection(KeyRange.ALL, Long.MIN_VALUE, last, some, TagMatcher.ANY);
  }

  private int[] someFields() {
    return Arrays.stream(fields).filter(_ -> random.nextInt(fieldsPerPartialCell) == 0).toArray();
  }

  List<Row> next(int count) {
    List<Row> rows = new ArrayList<>();
    while (rows.size() < count) {
      Row row = nextRow(random.nextInt(times.length));
      recent.add(row);
      rows.add(row);
    }
    return rows;
  }

  private Row nextRow(int series) {
    int fate = recent.isEmpty() ? oddity : random.nextInt(oddity);
    Row earlier =
        recent.isEmpty()
            ? null
            : recent.get(recent.size() - 1 - random.nextInt(Math.min(recent.size(), 60)));
    if (earlier != null && fate == 0) {
      return earlier;
    } else if (earlier != null && fate == 1) {
      int[] shape = random.nextBoolean() ? someFields() : shapes[earlier.series];
      return row(earlier.series, earlier.time, shape);
    } else if (earlier != null && fate == 2) {
      times[earlier.series] = earlier.time;
      return row(earlier.series, earlier.time, shapes[earlier.series]);
    } else if (fate == 3) {
      shapes[series] = random.nextBoolean() ? someFields() : fields;
    }
    long time = times[series];
    // Past the greatest time, it goes on from the least.
    times[series] += 1 + random.nextInt(2);
    return row(series, time, fate == 4 ? someFields() : shapes[series]);
  }

  private Row row(int series, long time, int[] shape) {
    Map<Integer, Object> values = new LinkedHashMap<>();
    for (int field : shape) {
      int style = styles[FieldKind.columnId(field) - 2];
      values.put(field, value(FieldKind.of(field), random.nextInt(oddity * 3) == 0 ? 6 : style));
    }
    return new Row(series, time, values);
  }

  private Object value(FieldKind kind, int style) {
    int digits = random.nextInt(40_000) - 20_000;
    return switch (kind) {
      case INTEGER -> style < 5 ? (long) digits : random.nextLong() >> random.nextInt(64);
      case TEXT ->
          "é".repeat(style < 6 ? random.nextInt(1 + style) : random.nextInt(40) == 0 ? 1500 : 9)
              + digits % 10;
      case DOUBLE ->
          switch (style) {
            case 0, 1, 2 -> digits / Math.pow(10, style);
            case 3, 4 -> (double) (float) (digits / Math.pow(10, style - 2));
            case 5 -> digits / Math.pow(10, random.nextInt(7));
            default -> random.nextInt(4) == 0 ? -0.0 : random.nextGaussian();
          };
    };
  }

  static byte[] encode(List<Row> rows) {
    RowBatchWriter writer = new RowBatchWriter(TAG, 64);
    for (Row each : rows) {
      RowBuilder row = new RowBuilder(each.series % 2 == 0);
      row.tag(TAG, Integer.toString(each.series));
      each.values.forEach((field, value) -> add(row, FieldKind.columnId(field), value));
      writer.append(row, each.time);
    }
    return writer.toBytes();
  }

  /** Doubles in columns with an even id come as a parser gives them. */
  private static void add(RowBuilder row, int id, Object value) {
    if (value instanceof Double real) {
      BigDecimal text = BigDecimal.valueOf(real).stripTrailingZeros();
      if (id % 2 == 1
          || real == 0
          || !row.decimalField(id, text.unscaledValue().longValueExact(), text.scale())) {
        row.doubleField(id, real);
      }
    } else if (value instanceof Long integer) {
      row.integerField(id, integer);
    } else {
      row.textField(id, (String) value);
    }
  }

  static int seriesOf(SeriesSource cursor) {
    return cursor.tagBytes()[cursor.tagOffset() + cursor.tagLength() - 1] - '0';
  }
}
