package io.tallow.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InListTest {
  private static final int COUNT = 1_000;

  @Test
  void aListIsReadOnceForAllSeries() {
    var reads = new AtomicLong();
    List<Expression> operands =
        new AbstractList<>() {
          @Override
          public Expression get(int index) {
            reads.incrementAndGet();
            return index == 0
                ? new Expression.Column(0, ValueType.BIGINT)
                : Expression.Constant.of(ValueType.BIGINT, 2L * index);
          }

          @Override
          public int size() {
            return COUNT;
          }
        };
    var isEven = new Expression.Call(Operation.IN, operands, ValueType.BOOLEAN);

    for (int value = 1; value <= COUNT; value++) {
      Rows series = Rows.of(1, List.of(Expression.Constant.of(ValueType.BIGINT, value).repeat(1)));
      assertThat(Evaluator.select(isEven, series)).hasSize(1 - value % 2);
    }
    assertThat(reads).hasValueLessThan(10L * COUNT);
  }
}
