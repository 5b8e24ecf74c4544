package io.tallow.model.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  private final RowBuilder row = new RowBuilder();

  @Test
  void aSeriesTagsAreSentOnceForItsRunOfRows() {
    var row = new RowBuilder();
    var batch = new RowBatchWriter(1, 64);
    for (String farm : List.of("a".repeat(4000), "b".repeat(4000))) {
      row.clear();
      row.tag(1, farm);
      for (int time = 0; time < 100; time++) {
        row.clearFields();
        row.integerField(2, time);
        batch.append(row, time);
      }
    }
    byte[] bytes = batch.toBytes();
    assertThat(bytes.length).isLessThan(10_000);

    var copy = new RowBatchWriter(1, 64);
    var letters = new StringBuilder();
    for (var rows = new RowBatchReader(bytes); rows.next(); ) {
      letters.append((char) bytes[rows.tagsOffset() + rows.tagsLength() - 1]);
      rows.copyTo(row);
      copy.append(row, rows.time());
    }
    assertThat(letters).hasToString("a".repeat(100) + "b".repeat(100));
    assertThat(copy.toBytes()).isEqualTo(bytes);
  }

  @Test
  void keysNeverChange() {
    row.tag(1, "marge");
    row.tag(2, "t01");

    assertThat(row.key(1)).isEqualTo(-245246147916288835L);
    assertThat(SeriesKey.rangeOf("marge").contains(row.key(1))).isTrue();
  }

  @Test
  void tagsMayComeInAnyOrderButOnlyOnce() {
    List<Integer> ids = new ArrayList<>(IntStream.range(120, 140).boxed().toList());
    Set<Long> keys = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(ids, new Random(seed));
      row.clear();
      ids.forEach(id -> assertThat(row.tag(id, "v".repeat(id))).isTrue());
      assertThat(row.tag(ids.getFirst(), "again")).isFalse();
      keys.add(row.key(125));
    }
    assertThat(keys).hasSize(1);
  }

  @Test
  void farmsWithSimilarNamesSpreadEvenly() {
    for (KeyRange region : KeyRange.evenly(8)) {
      long farms =
          IntStream.range(0, 8000)
              .filter(farm -> region.overlaps(SeriesKey.rangeOf("farm" + farm)))
              .count();
      assertThat(farms).isBetween(880L, 1120L);
    }
  }

  @Test
  void numbersComeBackBitForBit() {
    double[] doubles = {
      0,
      -0.0,
      817.6,
      0.1f,
      268435.455,
      268435.456,
      -268435.457,
      1e300,
      Double.longBitsToDouble(0x7FF0_0000_0000_0002L)
    };
    long[] longs = {
      0,
      -1,
      (1 << 28) - 1,
      1 << 28,
      -(1 << 28),
      -(1 << 28) - 1,
      1L << 32,
      Long.MIN_VALUE,
      Long.MAX_VALUE
    };
    RowBatchWriter writer = new RowBatchWriter(-1, 0);
    for (int i = 0; i < doubles.length; i++) {
      row.clear();
      row.doubleField(1, doubles[i]);
      row.integerField(2, longs[i]);
      writer.append(row, longs[i]);
    }
    byte[] batch = writer.toBytes();
    RowBatchReader reader = new RowBatchReader(batch);
    for (int i = 0; i < doubles.length; i++) {
      assertThat(reader.next()).isTrue();
      int cells = reader.cellsOffset();
      int tail = cells + 2 * Cells.BYTES;
      assertThat(reader.time()).isEqualTo(longs[i]);
      assertThat(Cells.doubleBits(batch, cells, tail))
          .isEqualTo(Double.doubleToRawLongBits(doubles[i]));
      assertThat(Cells.integer(batch, cells + Cells.BYTES, tail)).isEqualTo(longs[i]);
    }
    assertThat(reader.next()).isFalse();
  }

  @Test
  void floatCellsGiveEveryDoubleBackBitForBit() {
    Random random = new Random(1);
    List<Double> values =
        new ArrayList<>(List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, 0x1p-149, 0x1p25));
    for (int i = 0; i < 200_000; i++) {
      long digits = i < 2000 ? (1 << 25) - 1000 + i : random.nextInt() >> random.nextInt(32);
      float near = (float) ((i % 2 == 0 ? digits : -digits) / Math.pow(10, random.nextInt(7)));
      values.add((double) (i % 7 == 0 ? Float.intBitsToFloat(random.nextInt()) : near));
      values.add(Math.nextUp(values.getLast()));
    }
    byte[] batch = batchOf(true, values);

    RowBatchReader reader = new RowBatchReader(batch);
    for (double value : values) {
      assertThat(reader.next()).isTrue();
      assertThat(Cells.doubleBits(batch, reader.cellsOffset(), reader.cellsOffset() + Cells.BYTES))
          .isEqualTo(Double.doubleToRawLongBits(value));
    }
  }

  @Test
  void aWidenedFloatTakesFourBytesOnlyWhereThatIsAllowed() {
    List<Double> values =
        List.of(7.300000190734863, -2.0999999046325684, (double) (float) 1234.5678);
    byte[] compact = batchOf(true, values);
    byte[] plain = batchOf(false, values);

    assertThat(compact).hasSize(plain.length - values.size() * Long.BYTES).startsWith(3);
    assertThat(plain).startsWith(2);
    assertThat(batchOf(true, List.of(7.3, Math.PI))).startsWith(2);

    var copy = new RowBatchWriter(-1, 0);
    for (var rows = new RowBatchReader(compact); rows.next(); ) {
      rows.copyTo(row);
      assertThat(row.isNullMark(row.fields[0], row.cells[0])).isFalse();
      copy.append(row, rows.time());
    }
    assertThat(copy.toBytes()).isEqualTo(compact);
  }

  private static byte[] batchOf(boolean withFloatCells, List<Double> values) {
    var builder = new RowBuilder(withFloatCells);
    var writer = new RowBatchWriter(-1, 0);
    for (double value : values) {
      builder.clearFields();
      builder.doubleField(1, value);
      writer.append(builder, 0);
    }
    return writer.toBytes();
  }

  @Test
  void anUnknownVersionIsRefused() {
    assertThatThrownBy(() -> new RowBatchReader(new byte[] {99, 0}))
        .hasMessageContaining("version 99");
  }
}
