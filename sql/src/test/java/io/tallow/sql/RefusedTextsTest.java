package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The texts that a scan's groups keep need not fit in a storage node's memory together. */
class RefusedTextsTest {
  private final Client client = new Client();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT farm, turbine, max(power::text) FROM fleet GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT turbine, min(power::text), count(*), sum(power) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT turbine, first(power::text, time) FROM fleet WHERE power > 9 GROUP BY 1 ORDER BY 1",
        "SELECT turbine, last(power::text, time), avg(power) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT sum(length(p)) FROM (SELECT max(power::text) p FROM fleet GROUP BY farm, turbine) s"
      })
  void manySeriesAreReadInParts(String sql) {
    for (int row = 0; row < 1200; row++) {
      client.backend.add(
          row * 7 % 1200, row % 2 == 0 ? "f0" : "f" + row % 5, "t" + row % 398, 1.0 * row);
    }
    assertSameInParts(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT date_bin('7 minutes', time), max(power::text), count(*) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT date_bin('7 minutes', time), first(power::text, time), count(*) FROM fleet GROUP BY 1 ORDER BY 1 DESC LIMIT 50",
        "SELECT turbine, date_trunc('hour', time), min(power::text), count(*) FROM fleet GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT sum(length(p)) FROM (SELECT max(power::text) p FROM fleet GROUP BY farm, turbine, date_bin('7 minutes', time)) s",
        "SELECT power::int % 50, max(power::text), count(*) FROM fleet WHERE time > now() - interval '9 hours' GROUP BY 1 ORDER BY 1"
      })
  void aLongHistoryIsReadInParts(String sql) {
    for (int row = 0; row < 1200; row++) {
      client.backend.add(row / 2, "marge", "t" + row % 2, 1.0 * row);
    }
    assertSameInParts(sql);
  }

  @Test
  void aRowThatIsTooLargeByItselfEndsTheCutting() {
    client.backend.add(1, "marge", "t01", 1.0);
    refuseMoreRowsThan(0);

    assertThat(client.failure("SELECT power, max(power::text) FROM fleet GROUP BY 1").code())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(client.backend.scans).hasSizeLessThan(520);
  }

  private void assertSameInParts(String sql) {
    List<String> expected = client.run(sql);
    refuseMoreRowsThan(100);

    assertThat(client.run(sql)).isEqualTo(expected);
  }

  private void refuseMoreRowsThan(int most) {
    client.backend.refusal =
        scan ->
            client.backend.rowsOf(scan).size() > most
                ? new TallowException(ErrorCode.LIMIT_EXCEEDED, "a storage node's memory")
                : null;
  }
}
