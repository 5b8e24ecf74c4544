package io.tallow.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParquetResultTest {
  private static final int ROWS = 2 << 20;

  @Test
  void aSmallGatewayKeepsMostOfItsMemoryForTheQuery() {
    assertThat(mostBytesCharged(1 << 20, 1, ROWS)).isLessThan(16 << 20);
    assertThat(mostBytesCharged(Long.MAX_VALUE, 1, ROWS)).isGreaterThan(24 << 20);
  }

  @Test
  void theFooterOfAWideResultStaysSmall() {
    assertThat(mostBytesCharged(1 << 20, 1000, 12_000)).isLessThan(32 << 20);
  }

  private static long mostBytesCharged(long mostValuesHeld, int columns, int rows) {
    var budget = new MemoryBudget("memory", 1L << 30, ErrorCode.LIMIT_EXCEEDED);
    var file =
        new ParquetResult(
            Collections.nCopies(columns, new ResultColumn("v", ValueType.DOUBLE)),
            null,
            mostValuesHeld);
    Vector values = new Vector.Doubles(new Random(1).doubles(rows).toArray(), null, rows);
    file.start(new Page(Collections.nCopies(columns, values), rows, true));
    try (var memory = budget.open("north")) {
      while (!file.isComplete()) {
        Scratch.during(
            memory,
            () -> {
              file.fill(1 << 20);
              file.deferredWork().forEach(Runnable::run);
              return file.take();
            });
      }
    }
    return budget.mostHeld();
  }
}
