package io.tallow.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file is read as it is meant, or refused. */
class CsvUnclearTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time,v\\2025-01-13 17:00-8:00,1\\2025-01-14 18:30-7:00,2\\2025-01-15 16:00-9:30,3 | --dash
          time,v\\2025-01-13 17:00-08:00,1\\2025-01-14 18:30-06:00,2 | --dash
          Time (UTC-5 minute data),v\\2025-01-13 01:30,1 | --zone
          """)
  void anUnclearFileNeedsItsOption(String text, String option) {
    assertThatThrownBy(() -> CsvText.ofCase(text, null)).hasMessageContaining(option);
  }

  @Test
  void anOffsetMayChangeWithSummerTime() throws IOException {
    assertThat(CsvText.lines("time,v\n2025-01-13 17:00-08:00,1\n2025-07-14 18:30-07:00,2\n"))
        .contains(nanosOf("2025-01-14T01:00:00Z"));
  }

  @Test
  @ExpectedToFail(value = "only some spellings are known", withExceptions = AssertionError.class)
  void aColumnOfAAndPIsNotLeftOutOfTheTime() {
    assertRefusedOrHas("Date,Time,A/P,v\n1/13/2025,02:30,P,2\n", nanosOf("2025-01-13T14:30:00Z"));
  }

  @Test
  @ExpectedToFail(value = "only some spellings are known", withExceptions = AssertionError.class)
  void aColumnOfZonesInWordsIsNotTakenForUtc() {
    assertRefusedOrHas(
        "time,zone,v\n2025-01-13 01:30,Eastern Standard Time,1\n", nanosOf("2025-01-13T06:30:00Z"));
  }

  @Test
  @ExpectedToFail(value = "the names look like units", withExceptions = AssertionError.class)
  void aCommentWithACommaIsNotTakenForTheNames() {
    assertRefusedOrHas("# Exported, version 2\ntimestamp,kWh\n2025-01-13 01:30,5\n", " kWh=5");
  }

  @Test
  @ExpectedToFail(value = "the heading looks like tz", withExceptions = TransferException.class)
  void aColumnOfWavePeriodsIsNoZone() throws IOException {
    assertThat(CsvText.lines("time,Tz (s)\n2025-01-13 01:30,4.2\n"))
        .contains(nanosOf("2025-01-13T01:30:00Z"));
  }

  private static void assertRefusedOrHas(String text, String expected) {
    try {
      assertThat(CsvText.lines(text)).contains(expected);
    } catch (IOException refused) {
      assertThat(refused).isInstanceOf(TransferException.class);
    }
  }

  private static String nanosOf(String time) {
    return " " + Instant.parse(time).getEpochSecond() + "000000000";
  }
}
