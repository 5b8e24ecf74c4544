package io.tallow.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever follows the advice of a refusal gets the right rows, or another refusal. */
class CsvAdviceTest {
  private static final String PERIODS = "Date,Period,mw\\2025-10-26,1,100\\2025-10-26,50,900";

  @Test
  void numberedPeriodsAreNotCalledTags() {
    assertThatThrownBy(() -> CsvText.ofCase(PERIODS, null))
        .hasMessageContaining("--period")
        .hasMessageNotContaining("--tags (");
  }

  @Test
  void periodsCountElapsedTimeFromMidnight() throws IOException {
    assertThat(CsvText.ofCase(PERIODS, "--period=Period=30 --zone=Europe/London"))
        .extracting(entry -> entry.row().time().toString())
        .containsExactly("2025-10-25T23:00:00Z", "2025-10-26T23:30:00Z");
    assertThatThrownBy(() -> CsvText.ofCase(PERIODS, "--period=Period=30"))
        .hasMessageContaining("has no period '50'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"time,wind", "Time,80", "# time,wind", "#time,wind", "Zeit,Wind", "wind,time"})
  void aSecondHeaderIsNeverSkipped(String second) {
    String text = "time,power\n2025-01-13,810\n" + second + "\n2025-01-14,7\n";
    assertThatThrownBy(() -> CsvText.lines(text, "--skip-bad-rows"))
        .hasMessageContaining("line 3 looks like the names of other columns");
  }

  @Test
  void namesMayTakeTwoLines() throws IOException {
    String text = "quantity,speed,speed\nheight,40,100\n2025-01-13 00:00+01:00,5.5,7.5\n";
    assertThatThrownBy(() -> CsvText.lines(text))
        .hasMessageContaining("--header 1 --header-lines 2");
    assertThat(CsvText.lines(text, "--header=1", "--header-lines=2"))
        .startsWith("t speed_40=5.5,speed_100=7.5 ");
    assertThatThrownBy(() -> CsvText.lines(text, "--header=1", "--header-lines=3"))
        .hasMessageContaining("it is a row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Heure locale",
        "Hora local",
        "Czas lokalny",
        "Lokale tijd",
        "\u73FE\u5730\u6642\u9593"
      })
  void aTitleThatMentionsTimeNeedsTheZone(String title) {
    assertThatThrownBy(() -> CsvText.lines("# " + title + "\ntime,v\n2025-01-13 01:30,1\n"))
        .hasMessageContaining("--zone");
  }

  @Test
  void afterUtcIsStatedOnlyAnotherZoneCounts() throws IOException {
    String rows = "\ntime,v\n2025-01-13 01:30,1\n";
    assertThat(CsvText.lines("timezone=UTC+0\nVaneOffset (deg)=-12" + rows)).startsWith("t v=1 ");
    assertThatThrownBy(() -> CsvText.lines("timezone=UTC\nUTC offset=60" + rows))
        .hasMessageContaining("--zone");
  }
}
