package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last values of a table's series need not fit in a storage node's memory together. */
class RefusedLastValuesTest {
  private final Client client = new Client();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT farm, turbine, last(power, time) FROM fleet GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT turbine, max(time), last(power, time) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT DISTINCT ON (farm, turbine) * FROM fleet ORDER BY farm, turbine, time DESC",
        "SELECT sum(p) FROM (SELECT last(power, time) p FROM fleet GROUP BY farm, turbine) s",
        "SELECT p FROM (SELECT last(power, time) p FROM fleet GROUP BY farm, turbine) s WHERE p > 9 ORDER BY 1",
        "SELECT turbine, last(power, time) FROM fleet WHERE farm = 'f0' GROUP BY 1 ORDER BY 1"
      })
  void theyAreReadInParts(String sql) {
    for (int row = 0; row < 1200; row++) {
      client.backend.add(
          row * 7 % 1200, row % 2 == 0 ? "f0" : "f" + row % 5, "t" + row % 398, 1.0 * row);
    }
    List<String> expected = client.run(sql);
    refuseMoreRowsThan(100);

    assertThat(client.run(sql)).isEqualTo(expected);
  }

  @Test
  void aSeriesThatIsTooLargeByItselfEndsTheCutting() {
    client.backend.add(1, "marge", "t01", 1.0);
    refuseMoreRowsThan(0);

    assertThat(client.failure("SELECT turbine, last(power, time) FROM fleet GROUP BY 1").code())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(client.backend.scans).hasSizeLessThan(260);
  }

  private void refuseMoreRowsThan(int most) {
    client.backend.refusal =
        scan ->
            client.backend.rowsOf(scan).size() > most
                ? new TallowException(ErrorCode.LIMIT_EXCEEDED, "a storage node's memory")
                : null;
  }
}
