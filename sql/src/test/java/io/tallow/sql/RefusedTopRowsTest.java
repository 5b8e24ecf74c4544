package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a storage node can tell whether the rows of a LIMIT fit in its memory. */
class RefusedTopRowsTest {
  private final Client client = new Client();
  private int refusals;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY time DESC LIMIT 500",
        "ORDER BY time LIMIT 10 OFFSET 500",
        "ORDER BY turbine, power DESC LIMIT 500"
      })
  void theyAreSortedFromPages(String clauses) {
    client.backend.rowsInPage = 100;
    for (int minute = 0; minute < 2000; minute++) {
      client.backend.add(minute, "marge", "t" + minute % 7, (double) (minute * 37 % 2000));
    }
    String sql = "SELECT time, turbine, power FROM fleet " + clauses;
    List<String> expected = client.run(sql);
    client.backend.refusal = this::refusalOf;

    assertThat(client.run(sql)).isEqualTo(expected);
    assertThat(refusals).isOne();
  }

  private TallowException refusalOf(ScanPlan scan) {
    if (scan.output() instanceof ScanPlan.RawRows rows && !rows.orderToCutBy().isEmpty()) {
      refusals++;
      return new TallowException(ErrorCode.LIMIT_EXCEEDED, "a storage node's memory for queries");
    }
    return null;
  }
}
