package io.tallow.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UpsertedKeysTest {
  @Test
  void memoryStaysBoundedAndANearRepeatIsStillRefused() {
    var keys =
        new UpsertedKeys(List.of(new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME)));
    LongUnaryOperator add = time -> keys.add(_ -> Constant.of(ValueType.TIMESTAMP, time));

    assertThat(LongStream.range(0, 2_000_000).map(add).sum()).isLessThan(17 << 20);
    assertThatThrownBy(() -> add.applyAsLong(1_999_000)).hasMessageContaining("a second time");
  }
}
