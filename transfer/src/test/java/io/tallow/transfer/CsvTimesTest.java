package io.tallow.transfer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row gets its right time, or the file is refused with the option that settles it. */
class CsvTimesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id;at;x\\3;2023050623;1\\3;2023050624;2 | | 05-06T23:00 05-07T00:00
          time,x\\2023-05-06 00:00-01:00,1\\2023-05-06 01:00-02:00,2 | | 05-06T00:00 05-06T01:00
          time,x\\2023-05-06T03:00-03:30,1\\2023-05-06T03:30-04:00,2 | | 05-06T03:00 05-06T03:30
          time,x\\2023-05-06 23:00-24:00,1 | | 05-06T23:00
          time,x\\2023-05-06 23:00-00:00,1\\2023-05-07 00:00-01:00,1 | | 05-06T23:00 05-07T00:00
          time,x\\06.05.2023 08:00 - 08:15,1 | --zone=Europe/Berlin | 05-06T06:00
          time,x\\2023-05-06 00:00-05:00,1\\2023-05-06 01:00-05:00,2 | | 05-06T05:00 05-06T06:00
          time,x\\2023-05-06 00:00:00-05:00,1 | | 05-06T05:00
          time,x\\2023-05-06 13:00-05:00,1 | | 05-06T18:00
          time,x\\2023-05-06T00:00-05:00,1 | | 05-06T05:00
          time,x\\2023-05-06 00:00-05:00,1 | --dash=range | 05-06T00:00
          time,x\\2023-05-06 00:00-05:00,1 | --dash=offset | 05-06T05:00
          Date,Time,x\\2023-05-06,08:10:00,1\\2023-05-06,08:20:00,2 | | 05-06T08:10 05-06T08:20
          Date,Time,x\\2023-05-06,08:10,1\\2023-05-07,24:00,2 | --time=Date | 05-06T08:10 05-08T00:00
          Uhrzeit;x;Datum\\08:10;1;06.05.2023 | | 05-06T08:10
          Day,Time,x\\5/16/2023,1:10 PM,1 | | 05-16T13:10
          date,time,x\\2023-05-06 00:00:00,08:10,1 | | 05-06T08:10
          date,hhmm,x\\20230506,0810,1 | | 05-06T08:10
          date,hour,x\\2023-05-06,00:00-01:00,1\\2023-05-06,01:00-02:00,1 | | 05-06T00:00 05-06T01:00
          date,time,x\\2023-05-06,2023-05-06 08:10,1 | | 05-06T08:10
          day,from,to,x\\2023-05-06,08:10,09:00,1 | --time=day,to | 05-06T09:00
          day,lasted,x\\2023-05-06,08:10,1 | --time=day | 05-06T00:00
          date,time,x\\2023-05-06,08:10,1 | --types=time=text | 05-06T00:00
          y,m,d,h,x\\2023,5,6,8,1 | --time=y,m,d,h --time-format=yyyy M d H | 05-06T08:00
          at,x\\6/5/23 24:00,1 | --time-format=d/M/yy HH:mm | 05-07T00:00
          time,x\\06/05/2023 23:45:00 - 07/05/2023 00:00:00,1\\16/05/2023 00:00:00 - 16/05/2023 00:15:00,1 | --zone=Europe/Paris | 05-06T21:45 05-15T22:00
          time,x\\2023-05-06 08:00,1 | --zone=UTC-5:00 | 05-06T13:00
          time,x\\2023-05-06 08:00,1 | --zone=utc+5:30 | 05-06T02:30
          time,x\\2023-05-06 08:00+5:30,1 | | 05-06T02:30
          time,zone,offset\\2023-05-06 08:00,WEST,-1.25 | | 05-06T08:00
          time,zone,offset\\2023-05-06 08:00,North/2,+17 | | 05-06T08:00
          ,x\\2023-05-06 08:00:00+02:00,1 | | 05-06T06:00
          Time (CET),x\\2023-05-06 08:00,1 | --zone=+01:00 | 05-06T07:00
          time,tz,x\\2023-05-06 08:00,+01:00,1 | --time=time,tz | 05-06T07:00
          time,tz,x\\2023-05-06 08:00,UTC,1 | | 05-06T08:00
          Time (CET),x\\2023-05-06 08:00+01:00,1 | | 05-06T07:00
          time,x\\2023-10-29 02:30,1 | --zone=Europe/Berlin --repeated-hour=later | 10-29T01:30
          """)
  void datesTheRows(String text, @Nullable String options, String times) throws IOException {
    assertThat(
            CsvText.ofCase(text, options).stream()
                .map(entry -> entry.row().time().toString().replaceAll("^2023-|:00Z$", ""))
                .collect(joining(" ")))
        .isEqualTo(times);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time,x\\2023050623,1\\2023053200,2 | | line 3: '2023053200' in column 'time' is not a time
          time,x\\2023-05-06,1 | --zone=Berlin | 'Berlin' is no zone
          time,x\\1704110400,1\\1704110410,2 | | give --time-format s or yyMMddHHmm
          time,x\\1704110400,1\\1704111000,2 | | give --time-format s or yyMMddHHmm
          time,site_timezone,x\\2023-05-06 08:00,Europe/Berlin,1 | | column 'site_timezone' names a zone
          time,Time Zone (IANA),x\\2023-05-06 08:00,Europe/Berlin,1 | | names a zone
          time,zone,x\\2023-05-06 08:00,Europe/Berlin,1 | | column 'zone' names a zone
          time,offset,x\\2023-05-06 08:00,+01:00,1 | | column 'offset' names a zone
          time,,x\\2023-05-06 08:00,CET,1 | | names a zone, 'CET'
          `time,x\\# times in CET\\2023-05-06 08:00,1` | | heading says 'CET'
          time,x\\9905062310,1 | | --time-format
          time,x\\2023-05-06 00:00-05:00,1 | | give --dash range or offset
          time,x\\2023-05-06 00:00-01:00,1\\2023-05-06 01:00-03:00,1 | | give --dash range or offset
          day,from,to,x\\2023-05-06,08:10,09:00,1 | | give --time 'day,from'
          day,lasted,x\\2023-05-06,08:10,1 | | give --time 'day,lasted'
          date,hour,x\\2023-05-06,8,1 | | '2023-05-06 8' in columns 'date', 'hour' is not a time
          date,time,x\\2023-05-06,08:10,1\\2023-05-07,,1 | | line 3: '2023-05-07 ' in columns
          time,x\\30/2/23,1 | --time-format=d/M/yy | line 2: '30/2/23' in column 'time' is not a time
          time,tz,x\\2023-05-06 08:00,+01:00,1 | | column 'tz' names a zone
          date,time,x\\45052,08:00,1 | | no column holds dates
          Time (UTC+1),x\\2023-05-06 08:00,1 | | heading says 'UTC+1'
          `# Zone: Europe/Oslo\\time,x\\2023-05-06 08:00,1` | | heading says 'Europe/Oslo'
          time,x\\CET,kW\\2023-05-06 08:00,1 | | heading says 'CET'
          time,x\\2023-03-26 02:30,1 | --zone=Europe/Berlin | line 2: a clock change skips
          time,x\\2023-10-29 02:00,1\\2023-10-29 02:00,2 | --zone=Europe/Berlin | --repeated-hour
          time,x\\2023-10-29 01:30,1\\2023-10-29 02:00,1\\2023-10-29 02:30,1\\2023-10-29 03:00,1 | --zone=Europe/Berlin | line 3: a clock change repeats
          time,x\\2023-10-29 01:30,1\\2023-10-29 02:00,1\\2023-10-29 02:00,2\\2023-10-29 02:30,3 | --zone=Europe/Berlin | line 3: a clock change repeats
          time,x\\2023-10-29 03:00,1\\2023-10-29 02:00,1\\2023-10-29 02:00,2\\2023-10-29 04:00,3 | --zone=Europe/Berlin | line 3: a clock change repeats
          """)
  void refuses(String text, @Nullable String options, String message) {
    assertThatThrownBy(() -> CsvText.ofCase(text, options)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 2023-10-28T21:00:00Z, 10, false",
    "Europe/Berlin, 2023-10-28T21:00:00Z, 60, false",
    "Europe/Berlin, 2023-10-28T21:00:00Z, 60, true",
    "America/Chicago, 2023-11-05T03:00:00Z, 15, true",
    "Australia/Lord_Howe, 2023-04-01T12:00:00Z, 10, false",
  })
  void orderTellsARepeatedHourApart(ZoneId zone, Instant start, int minutes, boolean falling)
      throws IOException {
    var times = new ArrayList<Instant>();
    for (int step = 0; step < 8 * 60; step += minutes) {
      times.add(start.plus(Duration.ofMinutes(step)));
    }
    var text = new StringBuilder("time,site,x\n");
    var expected = new StringBuilder();
    for (Instant time : falling ? times.reversed() : times) {
      for (String site : List.of("a", "b")) {
        text.append("%s,%s,1\n".formatted(LocalDateTime.ofInstant(time, zone), site));
        expected.append("t,site=%s x=1 %d000000000\n".formatted(site, time.getEpochSecond()));
      }
    }
    assertThat(CsvText.lines(text.toString(), "--tags=site", "--zone=" + zone))
        .isEqualTo(expected.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time_cet",
        "timestamp_cest",
        "timeCET",
        "timepst",
        "Time (utc+1)",
        "Time (+01:00)",
        "Time [-0500]",
        "Time (US/Eastern)",
        "Time (NZST)",
        "Time (Eastern)",
        "time_utc_plus_1",
        "Zeit (mez)",
        "time_berlin",
        "time_new_york",
        "Time (europe/oslo)",
        "ts_local",
        "Time MSK",
        "Time (ET)",
        "Time (GMT\u22125)",
        "Time (India Standard Time)",
        "# Time zone: +01:00\ntime",
        "# Timezone: cet\ntime",
        "All times in AWST\ntime",
        "Time (UTC+60 min)",
        "Time (UTC - 300 min)",
        "Time (-300min)",
        "time_utc_plus_60min",
        "time_utc_1_10min",
        "time_cet_10min",
        "Time (UTC+1) 10 min",
        "Time (standard)",
        "All times are Central European Time\ntime",
        "Farm report, Pacific Standard Time\ntime",
        "Times are Berlin time\ntime",
        "All times are local\ntime",
        "Alle Zeiten in Lokalzeit\ntime",
        "Report (times +01:00)\ntime",
        "Time (BRT)",
        "Time (NOVT)",
        "datetime_beginning_ept",
        "Time (UK)",
        "Time PT (hh:mm)",
        "Time UTC+1 Day-ahead",
        "Time UTC-5 Day-ahead",
        "Wind at UTC-5 m/s\ntime",
        "Time (GMT Standard Time)",
        "Time (UTC summer time)",
        "time_utc_to_cet",
        "Time (Germany)",
        "time_brazil",
        "Time (plant)",
        "Zeit [Normalzeit]",
        "\u0412\u0440\u0435\u043C\u044F (\u041C\u0421\u041A)",
        "# Time zone: Kiwi\ntime",
        "Time series of Berlin west\ntime",
        "# Tz: zero-crossing period\ntime",
        "# Bidding zone: Germany\ntime",
        "# Zone: North\ntime",
        "# Offset: 0; country: Germany\ntime",
        "# TZ=NZ\ntime",
        "# Zone: Eastern\ntime",
        "# Offset = -05:00\ntime",
        "Fuseau horaire : Nantes\ntime",
        "# UTC offset: 60\ntime",
        "# Timezone: Atlantis. Exported at 12:00 UTC\ntime",
        "# Time zone: (UTC) Dublin\ntime",
        "All times are German time\ntime",
        "Timestamps in Perm\ntime",
        "Messwerte in Mitteleurop\u00E4ische Zeit\ntime",
        "Heure d'Europe centrale\ntime"
      })
  void aHeadingThatMayNameAZoneNeedsTheOption(String heading) throws IOException {
    String text = heading + ",x\n2023-05-06 08:00,1\n";
    assertThatThrownBy(() -> CsvText.lines(text)).hasMessageContaining("--zone");
    assertThat(CsvText.lines(text, "--zone=+08:00")).isEqualTo("t x=1 1683331200000000000\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Date and time",
        "time_utc",
        "Time (UTC+00:00)",
        "Time (GMT)",
        "Time (Etc/UTC)",
        "Time (ISO-8601)",
        "Time (yyyy-MM-dd HH:mm)",
        "created_at",
        "Date et heure",
        "Timestamp start",
        "TS",
        "Time (START)",
        "All times are UTC\ntime",
        "Times in Greenwich Mean Time\ntime",
        "Export time: 2023-05-07 09:00\ntime",
        "time_utc_10min",
        "time_utc-10min",
        "time_utc_60min",
        "time_utc_15m",
        "time_utc_1s",
        "time_utc_1hz",
        "time_utc_1h_avg",
        "Timestamp - 10 min",
        "Timestamp - 1 hour average",
        "Timestamp (UTC) standard",
        "Timestamp UTC met mast west",
        "Means in UTC 10 minutes each\ntime",
        "Ozone at mast - 2\ntime",
        "# Time zone: UTC\ntime",
        "Berlin west farm - 1\ntime",
        "# Timestamps are UTC. Site: Dublin\ntime",
        "# Site: Dublin; all times in UTC\ntime",
        "# UTC offset: 0\ntime",
        "# Time zone: Z\ntime",
        "# All in the UTC time zone\ntime",
        "Timestamps are the start time of each interval\ntime",
        "Timestamps in ISO 8601\ntime",
        "Wind farm in Germany\ntime",
        "# Timestamps mark the end of the interval. Site: Georgia\ntime",
        "Zeit (TT.MM.JJJJ hh:mm)",
        "Time (interval ending)",
        "Time (YYYY-MM-DDTHH:MM:SS.fffZ)",
        "Time UTC (logger)"
      })
  void otherHeadingsAreInUtc(String heading) throws IOException {
    assertThat(CsvText.lines(heading + ",x\n2023-05-06 00:00,1\n"))
        .isEqualTo("t x=1 1683331200000000000\n");
  }

  @Test
  void digitsThatSpellDatesAreNotTakenForUnixTime() throws IOException {
    String text = "time,x\n1301202400,1\n1301202401,2\n";
    assertThatThrownBy(() -> CsvText.lines(text))
        .hasMessageContaining("give --time-format s or ddMMyyyyHH");
    assertThat(CsvText.lines(text, "--time-format=ddMMyyyyHH")).contains(" 1705104000000000000");
    assertThat(CsvText.lines(text + "1301202499,3\n")).contains(" 1301202400000000000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "epoch,x\n1704110400,1\n1704110401,2\n",
        "Unix time,x\n1704110400,1\n",
        "time_s,x\n1704110400,1\n"
      })
  void aHeadingTellsUnixTime(String text) throws IOException {
    assertThat(CsvText.lines(text)).startsWith("t x=1 1704110400000000000\n");
  }

  @Test
  void theNamesMayStandUnderHundredsOfSettings() throws IOException {
    String settings = "Saved:\t2023-05-07 09:00\n" + "Setting:\tvalue\n".repeat(900);
    assertThat(CsvText.lines(settings + "\nTimestamp\tx\ty\n2023-05-06\t1\t2\n"))
        .isEqualTo("t x=1,y=2 1683331200000000000\n");
  }
}
