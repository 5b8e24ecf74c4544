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
          Site,North\\time,kW\\2025-01-13 01:30,5 | --header 2
          Exported,version 2\\Stichzeit,kWh\\2025-01-13 01:30,5 | --header 2
          '# Exported, version 2\\,kWh\\2025-01-13 01:30,5' | --header 2
          '#Logged,power,speed\\TS,kW,m/s\\2025-01-13 01:30,5,6' | or else --header 1
          '# Messzeit;power\\Zeit;kW\\2025-01-13 01:30;5' | or else --header 1
          '# TimeOfReading, power\\datetime, kW\\2025-01-13 01:30, 5' | or else --header 1
          Source,Time Zone\\NSRDB,-7\\time,GHI\\2025-01-13 01:30,5 | --zone
          lat,utc_offset_seconds,timezone\\52.5,3600,GMT\\\\time,v\\2025-01-13 01:30,5 | --zone
          Site,Time zone: Atlantis\\North,0\\time,GHI\\2025-01-13 01:30,5 | --zone
          """)
  void anUnclearFileNeedsItsOption(String text, String option) {
    assertThatThrownBy(() -> CsvText.ofCase(text, null)).hasMessageContaining(option);
  }

  @Test
  void anOffsetMayChangeWithSummerTime() throws IOException {
    assertThat(CsvText.lines("time,v\n2025-01-13 17:00-08:00,1\n2025-07-14 18:30-07:00,2\n"))
        .contains(nanosOf("2025-01-14T01:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zone | Eastern Standard Time
          zone | North;W. Europe Standard Time
          zone | (UTC-05:00) Eastern Time (US & Canada)
          zone | EST/EDT
          zone | EST5EDT
          zone | cet
          zone | Eastern;Central
          zone | plant time
          zone | -0500
          offset | -0500;+1000
          offset | +01
          offset | -5;-4
          Offset (min) | 60;120
          tz | 0;1;5.5
          tz (s) | 3600
          tz | Atlantis
          tz | -5;-999
          tz | -9999.0;1
          place | Europe/Paris;unknown
          Versatz | ?;+01:00
          Zona horaria | Canarias
          fuseau | UTC;Europe/Paris
          remark | CET;CEST
          Versatz | +01:00
          """)
  void aColumnOfZonesIsNotTakenForUtc(String heading, String cells) throws IOException {
    String text = beside(heading, cells);
    assertThatThrownBy(() -> CsvText.lines(text))
        .hasMessageContainingAll("'" + heading + "' names a zone", "--zone");
    assertThat(CsvText.lines(text, "--zone=-05:00")).contains(nanosOf("2025-01-13T06:30:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Tz (s) | 4.2
          Tz (s) | 4;5
          Tz | 5;4.2
          Tz | -999;4.2
          Tz_kNm | 3
          pos_tz | 1;0.37
          tz | UTC;Etc/UTC;NA
          zone | Central;North
          zone | 1;2
          zone | Germany;France
          offset | 0;1;2
          offset | -5;-0.3
          yaw_offset | -5
          symbol | CAT;IBM
          change | -1000
          change | +1000
          market | Asia/Pacific
          tz | Coordinated Universal Time
          """)
  void otherColumnsAreNoZones(String heading, String cells) throws IOException {
    assertThat(CsvText.lines(beside(heading, cells))).contains(nanosOf("2025-01-13T01:30:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '# Exported, version 2\\timestamp,kWh' | kWh
          '# Time series export, v2\\timestamp_utc,kWh' | kWh
          '# Exported, version 2\\Stichzeit,energy' | energy
          '# Date and time,energy\\,kWh' | energy
          Timestamp,energy\\datetime,kWh | energy
          """)
  void aCommentWithACommaIsNotTakenForTheNames(String top, String name) throws IOException {
    assertThat(CsvText.ofCase(top + "\\2025-01-13 01:30,5", null).getFirst().value())
        .startsWith("t " + name + "=5 ");
  }

  @Test
  void aZoneMayStandUnderItsLabel() throws IOException {
    String text =
        """
        latitude,longitude,elevation,utc_offset_seconds,timezone,timezone_abbreviation
        52.52,13.42,38.0,0,GMT,GMT

        time,power,speed
        2025-01-13 01:30,5,6
        """;
    assertThat(CsvText.lines(text)).contains("power=5", nanosOf("2025-01-13T01:30:00Z"));
  }

  @Test
  @ExpectedToFail(value = "the title passes for the names", withExceptions = AssertionError.class)
  void aTitleThatNamesATimeIsNotTakenForTheNames() {
    expectOrRefusal("Time interval,10 minutes\nTimestamp,kW\n2025-01-13 01:30,5\n", "kW=5");
  }

  @Test
  @ExpectedToFail(value = "the title passes for the names", withExceptions = AssertionError.class)
  void aTitleAboveNamesInACommentIsNotTakenForThem() {
    expectOrRefusal("Turbine,WT01\n# measured,power\n2025-01-13 01:30,5\n", "power=5");
  }

  @Test
  @ExpectedToFail(
      value = "only a cell that is just PM counts",
      withExceptions = AssertionError.class)
  void aHalfOfTheDayMayShareItsCellWithAZone() {
    expectOrRefusal("Date,Time,,v\n1/13/2025,2:30,PM UTC,1\n", nanosOf("2025-01-13T14:30:00Z"));
  }

  private static void expectOrRefusal(String text, String part) {
    try {
      assertThat(CsvText.lines(text)).contains(part);
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining("--");
    }
  }

  @Test
  void aBadCellAmongWavePeriodsIsNamedAsSuch() {
    assertThatThrownBy(() -> CsvText.lines(beside("Tz (s)", "#DIV/0!;4.2")))
        .hasMessageContaining("is not a number");
  }

  @Test
  @ExpectedToFail(
      value = "prose is searched, not understood",
      withExceptions = AssertionError.class)
  void aZoneInFreeProseIsNotTakenForUtc() {
    String text =
        "# The logger's clock runs two hours ahead of London\ntime,v\n2025-01-13 01:30,1\n";
    assertThatThrownBy(() -> CsvText.lines(text)).hasMessageContaining("--zone");
  }

  private static String beside(String heading, String cells) {
    var text = new StringBuilder("time," + heading + ",v\n");
    int minute = 30;
    for (String cell : cells.split(";", -1)) {
      text.append("2025-01-13 01:%d,%s,1\n".formatted(minute++, cell));
    }
    return text.toString();
  }

  private static String nanosOf(String time) {
    return " " + Instant.parse(time).getEpochSecond() + "000000000";
  }
}
