package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.memtable.PagePool;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.scan.Samples;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Unflushed series that each have their own fields, in rows of several shapes. */
class MixedShapesTest {
  private static final int SERIES = 20;
  private static final int FIRST_TEXT = 2;

  @Test
  void aCursorKeepsNoTextOfEarlierSeries() {
    SeriesSource cursor = cursor();
    List<WeakReference<String>> texts = new ArrayList<>();
    while (cursor.next()) {
      for (int field = 0; field < 2 * SERIES; field++) {
        readInto(texts, cursor, field);
      }
    }
    assertThat(texts).hasSize(2 * SERIES);

    System.gc();

    assertThat(texts).filteredOn(text -> !text.refersTo(null)).hasSizeLessThanOrEqualTo(2);
    // Its use here keeps the cursor itself from being collected.
    assertThat(cursor.isStored()).isFalse();
  }

  private static void readInto(List<WeakReference<String>> texts, SeriesSource cursor, int field) {
    Samples samples = new Samples(Samples.Holds.TEXTS);
    cursor.read(field, Long.MIN_VALUE, Long.MAX_VALUE, samples);
    for (int i = 0; i < samples.size; i++) {
      texts.add(new WeakReference<>(samples.texts[i]));
    }
  }

  private static SeriesSource cursor() {
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 64);
    for (int text = 0; text < 2 * SERIES; text++) {
      RowBuilder row = new RowBuilder();
      row.tag(FARM.id(), "farm" + text / 2);
      row.textField(FIRST_TEXT + text, "text" + text);
      writer.append(row, text);
    }
    Memtable memtable = new Memtable(0, new PagePool(0));
    memtable.apply(writer.toBytes());
    int[] fields =
        IntStream.range(FIRST_TEXT, FIRST_TEXT + 2 * SERIES).map(FieldKind.TEXT::field).toArray();
    var all = new Selection(KeyRange.ALL, Long.MIN_VALUE, Long.MAX_VALUE, fields, TagMatcher.ANY);
    return memtable.view().open(all, _ -> {});
  }
}
