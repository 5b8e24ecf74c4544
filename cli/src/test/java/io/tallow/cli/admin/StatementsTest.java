package io.tallow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.sql.parse.Script;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest {
  @Test
  void onlyABareSemicolonEndsAStatement() {
    Script split =
        Script.split("SELECT 'a;''b', \"c;\" /* ; */ -- ;\n;; -- next\nSELECT 2; -- end");

    assertThat(split.complete())
        .containsExactly("SELECT 'a;''b', \"c;\" /* ; */ -- ;\n", "SELECT 2");
    assertThat(split.rest()).isEmpty();
  }

  @Test
  void anOpenQuoteWaitsForMoreLines() {
    assertThat(Script.split("SELECT 1; SELECT 'a;\n").rest()).isEqualTo("SELECT 'a;\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT /* a /* b */ TRUNCATE t; */ 1",
        "SELECT $$a;b$$, $x$ $$; $x$",
        "SELECT E'a\\';b'",
        "SELECT E'a'\n'\\';b'",
        "SELECT E'\\x41;', 1h, \"\", $ ",
        "SELECT 'a\\', a$$b -- c\r"
      })
  void aStatementEndsWhereTheServerEndsIt(String statement) {
    assertThat(Script.split(statement + "; SELECT 2").all()).containsExactly(statement, "SELECT 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/* /* */ TRUNCATE t;", "$a$; TRUNCATE t;", "E'\\'; TRUNCATE t;"})
  void nothingEndsInsideWhatIsStillOpen(String open) {
    Script script = Script.split("SELECT 1;" + open);

    assertThat(script.complete()).containsExactly("SELECT 1");
    assertThat(script.rest()).isEqualTo(open);
  }
}
