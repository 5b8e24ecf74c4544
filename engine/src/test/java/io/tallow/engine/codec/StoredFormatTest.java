package io.tallow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Objects name distributions by number, so a change to any of them would misread stored data. */
class StoredFormatTest {
  @Test
  void theEntropyTablesNeverChange() {
    long[] residuals = LongStream.range(0, 400).map(i -> i < 100 ? i : 1L << (i / 8) | i).toArray();
    ByteSink all = new ByteSink(0);
    for (int id = 0; id < Distribution.COUNT; id++) {
      EntropyTable.of(id).encode(residuals, residuals.length, new long[residuals.length], all);
    }
    assertThat(Arrays.hashCode(all.toArray())).isEqualTo(1742275956);
  }
}
