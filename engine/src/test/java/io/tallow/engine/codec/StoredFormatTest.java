package io.tallow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.MinuteStates;
import io.tallow.model.scan.Samples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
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

  /** Stored minutes are these cells. One that changes its meaning needs another name. */
  @Test
  void theCellsOfMinutesNeverChange() {
    List<Aggregate> aggregates = new ArrayList<>();
    for (ValueType type : List.of(ValueType.DOUBLE, ValueType.BIGINT)) {
      var input = new Expression.Column(1, type);
      for (String name : "COUNT SUM AVG MIN MAX FIRST LAST VAR_POP BIT_OR".split(" ", -1)) {
        aggregates.add(new Aggregate(Aggregate.Function.valueOf(name), input, null));
      }
    }
    Samples samples = new Samples(Samples.Holds.NUMBERS);
    samples.times = new long[] {1, 2, 3};
    samples.numbers = DoubleStream.of(1.5, -2, 7).mapToLong(Double::doubleToLongBits).toArray();
    samples.size = 3;
    MinuteStates minute = new MinuteStates(aggregates, 1);
    minute.startRows(samples);
    IntStream.range(0, aggregates.size()).forEach(i -> minute.addInputs(i, samples));

    long[] cells = new long[MinuteStates.widthOf(aggregates)];
    IntStream.range(0, cells.length).forEach(cell -> minute.copyCells(cell, 1, cells, cell));
    assertThat(Arrays.hashCode(cells)).isEqualTo(553866696);
  }
}
