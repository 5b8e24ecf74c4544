package io.tallow.sql.bind;

import java.util.function.LongUnaryOperator;
import java.util.List;
import org.junit.jupiter.api.Test;
import java.util.stream.LongStream;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.Column;
import io.tallow.model.ColumnType;
import io.tallow.model.ColumnRole;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.assertThat;
class UpsertedKeysTest {
  @Test
  void memoryStaysBoundedAndANearRepeatIsStillRefused() {
    var keys = new UpsertedKeys(List.of(new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME)));
    LongUnaryOperator add = time -> keys.add(_ -> Constant.of(ValueType.TIMESTAMP, time));

    assertThat(LongStream.range(0, 2_000_000).map(add).sum()).isLessThan(17 << 20);
    assertThatThrownBy(() -> add.applyAsLong(1_999_000)).hasMessageContaining("a second time");
  }
}
