package io.tallow.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          '#Site,north,roof\\TS,kW,m/s\\2025-01-13 01:30,5,6' | or else --header 1
          '#Logged,10 minutes,roof\\TS,kW,m/s\\2025-01-13 01:30,5,6' | or else --header 1
          Time interval,10 minutes\\Timestamp,kW\\2025-01-13 01:30,5 | --header 2
          Time interval,hourly\\datetime,kW\\2025-01-13 01:30,5 | --header 2
          Time interval,1 h,Site,North\\Timestamp,kW,V,A\\2025-01-13 01:30,5,6,7 | --header 2
          Time format,ISO\\Timestamp,kW\\2025-01-13 01:30,5 | --header 2
          Time,14:30\\Timestamp,kW\\2025-01-13 01:30,5 | --header 2
          Date,13 January\\Zeit,power\\2025-01-13 01:30,5 | --header 2
          Date,13 January\\measured,power\\2025-01-13 01:30,5 | --header 2
          Date,13,January\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6 | --header 2
          Date,January,13\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6 | --header 2
          'Date,January 13, 2025\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6' | --header 2
          Datum;13.;Januar\\;kW;m/s\\2025-01-13 01:30;5;6 | --header 2
          Time,10,minutes\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6 | --header 2
          Date,13,1,2025\\Timestamp,kW,V,A\\2025-01-13 01:30,5,6,7 | --header 2
          Date,2025,1,13\\TS,kW,V,A\\2025-01-13 01:30,5,6,7 | --header 2
          Date,2025\\,power\\2025-01-13 01:30,5 | --header 2
          Date,13,1,2025,\\Timestamp,kW,V,A,\\2025-01-13 01:30,5,6,7, | --header 2
          'Date,Monday, January 13, 2025\\Timestamp,kW,V,A\\2025-01-13 01:30,5,6,7' | --header 2
          'Date,January 13th, 2025\\Timestamp,kW,V\\2025-01-13 01:30,5,6' | --header 2
          Date,2025\\Timestamp,kW\\2025-01-13 01:30,5 | --header 2
          Datum;Januar 2025\\Zeit;kWh\\2025-01-13 01:30;5 | --header 2
          Date,Monday\\time,kWh\\2025-01-13 01:30,5 | --header 2
          Turbine,WT01\\# measured,power\\2025-01-13 01:30,5 | --header 2
          Farm,North,WT01\\#moment,power,speed\\2025-01-13 01:30,5,6 | --header 2
          Turbine,WT01\\Owner,Acme\\# measured,power\\2025-01-13 01:30,5 | --header
          Date,13 January\\# measured,power\\2025-01-13 01:30,5 | --header 2
          '# The clock runs two hours ahead of London\\time,v\\2025-01-13 01:30,1' | --zone
          '# The clock is set to Berlin\\time,v\\2025-01-13 01:30,1' | --zone
          '# Times are five hours behind UTC\\time,v\\2025-01-13 01:30,1' | --zone
          '# Add 5 h to get GMT\\time,v\\2025-01-13 01:30,1' | --zone
          '# Timestamps are ahead by an hour\\time,v\\2025-01-13 01:30,1' | --zone
          Date,Time,half,v\\1/13/2025,2:30,PM EST,1 | --zone
          Date,Time,x,v\\1/13/2025,2:30,AM EST,1 | --zone
          Date,Time,x,v\\1/13/2025,2:30,PM UTC,1 | --time
          Date,Time,x,v\\1/13/2025,2:30,PM (Eastern),1 | --time
          Date,Time,x,v\\1/13/2025,2:30,UTC PM,1 | --time
          '# Messzeit;power\\Zeit;kW\\2025-01-13 01:30;5' | or else --header 1
          '# TimeOfReading, power\\datetime, kW\\2025-01-13 01:30, 5' | or else --header 1
          '#Logged,power,speed\\TS,kW,m/s\\2025-01-13 01:30,5,6' | --header
          '# Messzeit,power,speed\\Zeit,kW,m/s\\2025-01-13 01:30,5,6' | --header
          '# TimeOfReading,power,speed\\datetime,kW,m/s\\2025-01-13 01:30,5,6' | --header
          'Measured at,North,WT01\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6' | --header
          'Recorded on,North,WT01\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6' | --header
          '#Export time,North,WT01\\Timestamp,kW,m/s\\2025-01-13 01:30,5,6' | --header
          Time zone:\\-7\\time,GHI\\2025-01-13 01:30,5 | --zone
          Time zone:,\\-7,\\time,GHI\\2025-01-13 01:30,5 | --zone
          Site,TZ\\North,-5\\time,GHI\\2025-01-13 01:30,5 | --zone
          Site,Time zone\\North,UTC\\South,-5\\time,GHI\\2025-01-13 01:30,5 | --zone
          '# Logged, power, speed\\TS,kW,m/s\\2025-01-13 01:30,5,6' | or else --header 1
          '#Site,power\\\\# by hand\\TS,kW\\2025-01-13 01:30,5' | or else --header 1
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
          time,min\\UTC,degC | min
          time,month\\,- | month
          when,energy\\# started, by hand | energy
          when,energy\\#,kWh | energy
          time,energy\\#run,first | energy
          """)
  void aCommentWithACommaIsNotTakenForTheNames(String top, String name) throws IOException {
    assertThat(CsvText.ofCase(top + "\\2025-01-13 01:30,5", null).getFirst().value())
        .startsWith("t " + name + "=5 ");
  }

  @ParameterizedTest
  @CsvSource({"tz,-5;-88,-88", "place,Europe/Paris;err,err"})
  void aUsersMarkForNoValueHidesNoZone(String heading, String cells, String mark) {
    assertThatThrownBy(() -> CsvText.lines(beside(heading, cells), "--missing=" + mark))
        .hasMessageContaining("--zone");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '#Logged,power,speed\\,kW,m/s'
          '# Messzeit,power,speed\\UTC,kW,m/s'
          'Site,Time zone\\North,UTC\\time,power,speed'
          '# Logged, by hand, v2\\time,power,speed'
          """)
  void severalNamesMayHaveAnUnusualOneForTheTime(String top) throws IOException {
    assertThat(CsvText.ofCase(top + "\\2025-01-13 01:30,5,6", null).getFirst().value())
        .startsWith("t power=5,speed=6 ");
  }

  @ParameterizedTest
  @CsvSource({
    "PM UTC,14:30",
    "PM\u202FUTC,14:30",
    "p.m. GMT,14:30",
    "PM +01:00,13:30",
    "PM (UTC),14:30",
    "AM UTC,02:30",
    "PM 2.5,02:30",
    "PM peak,02:30"
  })
  void aHalfOfTheDayMayShareItsCellWithAZone(String cell, String clock) throws IOException {
    assertThat(CsvText.lines("Date,Time,,v\n1/13/2025,2:30," + cell + ",1\n"))
        .contains(nanosOf("2025-01-13T" + clock + ":00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "time,80m,100m\\,m/s,m/s | 80m",
        "Timestamp,10min_avg,speed\\,kW,m/s | 10min_avg",
        "time,1001,1002\\,kW,kW | 1001",
        "time,1001,1002\\datetime,kW,kW | 1001",
        "time,10.5,20.5\\,m/s,m/s | 10.5",
        "time,101A,101B\\,kW,kW | 101A",
        "time,1001_power,1001_speed\\,kW,m/s | 1001_power",
        "time,62.5m,80m\\,m/s,m/s | 62.5m",
        "time,101a,101b\\,kW,kW | 101a",
        "time,1001-A,1001-B\\,kW,kW | 1001-A",
        "time,80 m,100 m\\,m/s,m/s | 80\\ m"
      })
  void aNameMayStartWithADigit(String top, String name) throws IOException {
    assertThat(CsvText.ofCase(top + "\\2025-01-13 01:30,5,6", null).getFirst().value())
        .startsWith("t " + name + "=5,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Timestamp,energy\\datetime,kWh | 5 | --header=1 | energy
          Site,Time zone\\North,UTC\\Owner,Acme\\time,power,speed | 5,6 | --zone=UTC | power
          Start time,P\\datetime,kW | 5 | --header=1 | P
          Timestamp,10m_wind\\datetime,m/s | 5 | --header=1 | 10m_wind
          time,hours\\datetime,h | 5 | --header=1 | hours
          '#when,energy\\#utc,kWh' | 5 | --zone=UTC | energy
          '# Clock set by NTP, standard sensors\\time,v' | 5 | --zone=UTC | v
          '# Forecast 6 hours ahead, times in UTC\\time,v' | 5 | --zone=UTC | v
          '# Clock rate: fast\\time,v' | 5 | --zone=UTC | v
          time,1001,speed\\TS,kW,m/s | 5,6 | --header=1 | 1001
          time,Number,101\\,-,degC | 5,6 | --header=1 | Number
          time,Interval,1\\,-,kW | 5,6 | --header=1 | Interval
          Timestamp,1,2\\,kW,m/s | 5,6 | --header=1 | 1
          time,1,hours\\,kW,h | 5,6 | --header=1 | 1
          """)
  void oneOfTwoReadingsIsChosenByItsOption(String top, String values, String option, String name)
      throws IOException {
    String text = top + "\\2025-01-13 01:30," + values;
    assertThatThrownBy(() -> CsvText.ofCase(text, null))
        .hasMessageContaining(option.substring(0, option.indexOf('=')));
    assertThat(CsvText.ofCase(text, option).getFirst().value()).startsWith("t " + name + "=5");
  }

  @Test
  void anArrayOfTimestampsIsNoTime() {
    assertThat(ColumnTypes.named("timestamp with time zone[]")).isEmpty();
  }

  @Test
  void aBadCellAmongWavePeriodsIsNamedAsSuch() {
    assertThatThrownBy(() -> CsvText.lines(beside("Tz (s)", "#DIV/0!;4.2")))
        .hasMessageContaining("is not a number");
  }

  @Test
  void aTitleThatNamesNoZoneChangesNothing() throws IOException {
    String title = "# Read off the dial in the control room\n";
    String text = "time,v\n2025-01-13 01:30,1\n";
    assertThat(CsvText.lines(title + text))
        .isEqualTo(CsvText.lines(text))
        .isEqualTo("t v=1 1736731800000000000\n");
    assertThat(CsvText.lines(title + text, "--zone=Europe/Berlin"))
        .isEqualTo("t v=1 1736728200000000000\n");
    assertThatThrownBy(() -> CsvText.lines(title.replace("\n", ", in local time\n") + text))
        .hasMessageContaining("--zone");
  }

  @Test
  void aDateOfThreeShortNumbersDoesNotNameTheFields() {
    String text = "Date,13,1,25\nTimestamp,kW,V,A\n2025-01-13 01:30,5,6,7\n";
    assertThatThrownBy(() -> CsvText.lines(text)).hasMessageContaining("--header");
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
