package io.tallow.wire.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedLayoutTest {
  private final Layout layout = Layout.of(ScanPlan.Output.class);

  @Test
  void aRepeatedOutputIsDecodedOnceAndNeverTakenForAnother() {
    for (int limit = 0; limit < 2000; limit++) {
      var output =
          new ScanPlan.RawRows(
              List.of(new Expression.Column(limit % 7, ValueType.DOUBLE)), List.of(), limit, 1);
      Object first = sendAndReceive(output);

      assertThat(first).isEqualTo(output);
      assertThat(sendAndReceive(output)).isSameAs(first);
    }
  }

  private Object sendAndReceive(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    layout.encode(value).copyTo(bytes::write);
    return layout.decode(
        (offset, length) -> Arrays.copyOfRange(bytes.toByteArray(), offset, offset + length));
  }
}
