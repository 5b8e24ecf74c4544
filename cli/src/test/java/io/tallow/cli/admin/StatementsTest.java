package io.tallow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementsTest {
  @Test
  void onlyABareSemicolonEndsAStatement() {
    Statements split =
        Statements.split("SELECT 'a;''b', \"c;\" /* ; */ -- ;\n;; -- next\nSELECT 2; -- end");

    assertThat(split.complete())
        .containsExactly("SELECT 'a;''b', \"c;\" /* ; */ -- ;\n", "SELECT 2");
    assertThat(split.rest()).isEmpty();
  }

  @Test
  void anOpenQuoteWaitsForMoreLines() {
    assertThat(Statements.split("SELECT 1; SELECT 'a;\n").rest()).isEqualTo("SELECT 'a;\n");
  }
}
