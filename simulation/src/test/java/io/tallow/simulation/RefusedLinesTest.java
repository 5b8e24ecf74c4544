package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A line that breaks one of its table's declarations makes no column. */
final class RefusedLinesTest extends SqlStage {
  @BeforeEach
  void makeTable() {
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT NOT NULL, power FLOAT8 NOT NULL, code VARCHAR(2), PRIMARY KEY (k, time))");
    assertThat(write("t,k=a power=1 1")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t,k=a,host=x pwoer=1 1              | the row is new
          t,k=b pwoer=1 1                     | the row is new
          t,k=a pwoer=1 2                     | the row is new
          t,kk=a power=1 1                    | tag 'k'
          t,k=a power=1,code="long",extra=1 1 | longer than
          """)
  void aRefusedLineMakesNoColumn(String line, String cause) {
    assertThat(write(line + "\n" + line + "\nt,k=c power=2 1")).contains(cause, "line 1", "line 2");

    assertThat(columns()).containsExactly("time", "k", "power", "code");
    assertThat(count("t")).isEqualTo(2);
  }

  @Test
  void ofTwoLinesOfOneShapeTheGoodOneMakesItsColumn() {
    assertThat(write("t,k=b wind=7 1\nt,k=a wind=8 1")).contains("line 1").doesNotContain("line 2");

    assertThat(rows("SELECT k, power, wind FROM t")).hasToString("[[a, 1.0, 8.0]]");
  }

  @ParameterizedTest
  @CsvSource({"'k=b', ''", "'k=b', ',first=1'", "'k=b,host=x', ''"})
  void aLineMayCorrectARowOfItsOwnRequest(String tags, String more) {
    assertThat(write("t,%s power=2%s 1\nt,%1$s wind=8 1\nt,%1$s yaw=9 1".formatted(tags, more)))
        .isEmpty();

    assertThat(rows("SELECT power, wind, yaw FROM t WHERE k = 'b'"))
        .hasToString("[[2.0, 8.0, 9.0]]");
  }

  private String write(String lines) {
    return client.untilDecided(() -> client.write(DATABASE, lines)).error();
  }

  private List<Object> columns() {
    return rows("DESCRIBE t").stream().map(List::getFirst).toList();
  }
}
