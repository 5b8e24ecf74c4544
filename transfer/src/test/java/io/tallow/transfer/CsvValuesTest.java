package io.tallow.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.ValueType;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is stored as the file means it, whatever the other rows and columns hold. */
class CsvValuesTest {
  private static final TableShape TABLE =
      new TableShape(
          "t",
          "time",
          List.of(),
          null,
          List.of(TableColumn.of("note", ValueType.TEXT), TableColumn.of("x", ValueType.DOUBLE)));

  @Test
  void aColumnOfTextKeepsWordsThatElsewhereMeanNoValue() throws IOException {
    assertThat(CsvText.linesFor(TABLE, "time,note,x\n2023-05-06,None,1\n2023-05-07,NA,NA\n"))
        .contains("note=\"None\",x=1 ", "note=\"NA\" ");
  }

  @Test
  void onlyColumnsOfNumbersTellTheDecimalMark() throws IOException {
    String list = "time,note,x\n2023-05-06,\"3,17\",817.625\n";
    assertThat(CsvText.linesFor(TABLE, list)).contains("x=817.625 ");
    assertThat(CsvText.lines(list, "--types=note=text")).contains("x=817.625 ");
    assertThatThrownBy(() -> CsvText.lines(list)).hasMessageContaining("--decimal");
    assertThatThrownBy(() -> CsvText.lines("time;at;x\n2023-05-06;1.1;1.250\n", "--tags=at"))
        .hasMessageContaining("--decimal");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time,x\n2023-05-06,\"49,987\"\n2023-05-07,50\n",
        "time;x;latitude\n2023-05-06;49,987;52.52\n",
        "time;x;wind\n2023-05-06;49.987;7,5\n"
      })
  void aMarkIsNotTakenForThousandsByTheOtherColumnsAlone(String file) {
    assertThatThrownBy(() -> CsvText.lines(file)).hasMessageContaining("--decimal");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time;x;y\n2023-05-06;1.817;2.000,5\n",
        "time;x;y\n2023-05-06;1.817;7,5\n2023-05-07;950;7\n"
      })
  void thousandsAreReadWhereTheFileShowsThem(String file) throws IOException {
    assertThat(CsvText.lines(file)).contains("x=1817,");
  }

  @Test
  void aMissingMarkWithADecimalCommaIsNoList() {
    String file = "time;x\n2023-05-06;0,0\n2023-05-07;-9999,0\n2023-05-08;1,5\n";
    assertThatThrownBy(() -> CsvText.lines(file, "--missing=-9999,0"))
        .hasMessageContaining("one number or two");
  }

  @ParameterizedTest
  @CsvSource({"dd.MM.yy, 13.01.98", "EEE 'yy' ddMMuu, Tue yy 130198"})
  void aPatternPutsAShortYearInTheUsualCentury(String pattern, String day) throws IOException {
    assertThat(CsvText.lines("time,x\n" + day + ",1\n", "--time-format=" + pattern))
        .isEqualTo(CsvText.lines("time,x\n1998-01-13,1\n"));
  }

  @Test
  void aWholeNumberIsRoundedOnlyOnRequest() throws IOException {
    String text = "time,x\n2023-05-06,9007199254740994\n2023-05-07,9007199254740993\n";
    assertThatThrownBy(() -> CsvText.linesFor(TABLE, text))
        .hasMessageContainingAll("line 3", "--types 'x=double'");
    assertThat(CsvText.linesFor(TABLE, text, "--types=x=double")).hasLineCount(2);
  }

  @ParameterizedTest
  @CsvSource({"NaN()", "inf", "0.5"})
  void aNewColumnRoundsAWholeNumberOnlyOnRequest(String other) throws IOException {
    String text = "time,x,y\n2023-05-06,%s,1\n2023-05-07,9007199254740993,1\n".formatted(other);
    assertThatThrownBy(() -> CsvText.lines(text))
        .hasMessageContainingAll("line 3", "--types 'x=double'");
    assertThat(CsvText.lines(text.replace(other, "NaN"))).contains("x=9007199254740993i");
  }

  @ParameterizedTest
  @CsvSource({
    "ended, TEXT, 2025-01-14",
    "serial, BIGINT, 1704110400",
    "time, DOUBLE, 17.5",
    "time, TEXT, 2020-01-01",
    "hour, TEXT, 01:30"
  })
  void anExportFindsItsTimeBesideFieldsThatLookLikeOne(String field, ValueType type, String cell)
      throws IOException {
    var table = new TableShape("t", "at", List.of(), null, List.of(TableColumn.of(field, type)));
    String text = "at,%s\n2025-01-13T00:00:00Z,%s\n".formatted(field, cell);
    assertThat(CsvText.linesFor(table, text)).contains(cell).endsWith(" 1736726400000000000\n");
    assertThat(CsvText.lines(text, "--types=" + field + "=text"))
        .endsWith(" 1736726400000000000\n");
  }

  @Test
  void aStatedZoneIsCheckedInEveryRow() {
    var winter = new StringBuilder();
    for (int row = 0; row < 300; row++) {
      winter.append(Instant.ofEpochSecond(1_672_531_200 + row)).append(",GMT,1\n");
    }
    assertThatThrownBy(() -> CsvText.lines("time,tz,x\n" + winter + "2023-05-06 12:00,BST,1\n"))
        .hasMessageContaining("line 302: column 'tz' names a zone");
    assertThatThrownBy(() -> CsvText.lines("Time (BST),a,x\n" + winter + "2023-05-06 12:00,a,1\n"))
        .hasMessageContaining("heading says 'BST'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time,x\\2023-07-04 12:00 BST,1 | --time-format=yyyy-MM-dd HH:mm z --zone=Europe/London | 2023-07-04T11:00:00Z
          time,x\\2023-07-04 12:00 IST,1 | --time-format=yyyy-MM-dd HH:mm z --zone=Asia/Kolkata | 2023-07-04T06:30:00Z
          time,x\\2023-10-29 02:30 CET,1 | --time-format=yyyy-MM-dd HH:mm z --zone=Europe/Berlin | 2023-10-29T01:30:00Z
          time,x\\2023-07-04 12:00 GMT,1 | --time-format=yyyy-MM-dd HH:mm z --zone=Europe/London | 2023-07-04T12:00:00Z
          time,x\\2023-07-04 12:00 UTC,1 | --time-format=yyyy-MM-dd HH:mm z | 2023-07-04T12:00:00Z
          time,x\\2023-07-04 12:00 GMT+02:00,1 | --time-format=yyyy-MM-dd HH:mm z | 2023-07-04T10:00:00Z
          time,x\\2023-07-04 12:00 EST,1 | --time-format=yyyy-MM-dd HH:mm 'EST' --zone=-05:00 | 2023-07-04T17:00:00Z
          time,x\\2023-07-04 12:00 Europe/Berlin,1 | --time-format=yyyy-MM-dd HH:mm VV | 2023-07-04T10:00:00Z
          time,x\\2023-07-04 +02:00,1 | --time-format=yyyy-MM-dd XXX | 2023-07-03T22:00:00Z
          time,x\\2023-07-01T12:00:00[Europe/Berlin],1 | | 2023-07-01T10:00:00Z
          time,x\\2023-10-29T02:30:00+01:00[Europe/Berlin],1 | | 2023-10-29T01:30:00Z
          time,x\\24-Jan-13,1 | --time-format=ymd | 2024-01-13T00:00:00Z
          time,x\\24-Jan-13,1 | | 2013-01-24T00:00:00Z
          Date,Time,AM/PM,x\\2023-07-01,1:30,PM,1 | | 2023-07-01T13:30:00Z
          time,half,x\\2023-07-01 12:30:00,am,1 | | 2023-07-01T00:30:00Z
          time,shift,x\\2023-07-01 13:30,PM,1 | --types=shift=text | 2023-07-01T13:30:00Z
          """)
  void readsTheTime(String text, @Nullable String options, Instant time) throws IOException {
    assertThat(CsvText.ofCase(text, options).getFirst().row().time()).isEqualTo(time);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2023-07-04 12:00 BST | --time-format=yyyy-MM-dd HH:mm z | can mean several offsets
          2023-07-04 12:00 CET | --time-format=yyyy-MM-dd HH:mm z --zone=Europe/Berlin | can mean several offsets
          2023-03-26 02:30 Europe/Berlin | --time-format=yyyy-MM-dd HH:mm VV | a clock change skips
          2023-10-29 02:45 Europe/Berlin | --time-format=yyyy-MM-dd HH:mm VV | a clock change repeats
          2023-10-29T02:45:00[Europe/Berlin] | | a clock change repeats
          """)
  void refusesAnUnclearZone(String cell, @Nullable String options, String message) {
    assertThatThrownBy(() -> CsvText.ofCase("time,x\n" + cell + ",1", options))
        .hasMessageContainingAll("line 2", message);
  }
}
