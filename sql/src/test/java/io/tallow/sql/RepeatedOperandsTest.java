package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The parser repeats the operand of BETWEEN, so no walk may visit each of its repeats. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedOperandsTest {
  private static final String NESTED =
      "(".repeat(29) + "true" + " BETWEEN false AND true)".repeat(29);

  private final Client client = new Client();

  @Test
  void aWindowThatIsNotUsedCostsNothing() {
    assertThat(client.run("SELECT count(*) FROM fleet WINDOW w AS (ORDER BY " + NESTED + ")"))
        .containsExactly("0");
  }

  @Test
  void aDefaultIsRefused() {
    assertThat(
            client.failure(
                "CREATE TABLE other (k TEXT PRIMARY KEY, b BOOLEAN DEFAULT " + NESTED + ")"))
        .hasMessageContaining("too large");
  }
}
