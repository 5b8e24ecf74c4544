package io.tallow.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParquetResultTest {
  private static final int ROWS = 2 << 20;

  @Test
  void aSmallGatewayKeepsMostOfItsMemoryForTheQuery() {
    assertThat(mostBytesCharged(1 << 20)).isLessThan(16 << 20);
    assertThat(mostBytesCharged(Long.MAX_VALUE)).isGreaterThan(24 << 20);
  }

  private static long mostBytesCharged(long mostValuesHeld) {
    var budget = new MemoryBudget("memory", 1L << 30, ErrorCode.LIMIT_EXCEEDED);
    var file =
        new ParquetResult(List.of(new ResultColumn("v", ValueType.DOUBLE)), null, mostValuesHeld);
    Vector values = new Vector.Doubles(new Random(1).doubles(ROWS).toArray(), null, ROWS);
    file.start(new Page(List.of(values), ROWS, true));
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
