package io.tallow.transfer;

import static java.util.stream.Collectors.joining;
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

/** A column of AM and PM completes the clock or is a value, and is never taken for the other. */
class CsvHalfOfDayTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Date,Time,AM/PM,x\\2023-07-01,12:10,AM,1\\2023-07-01,1:30,PM,2 | | 00:10 1, 13:30 2
          Date,Time,x,Meridiem\\2023-07-01 00:00:00,1:30,1,p.m. | | 13:30 1
          time,,x\\2023-07-01 1:30,PM,1 | | 13:30 1
          time,shift,ampm,x\\2023-07-01 1:30,AM,PM,1 | | 13:30 AM 1
          time,shift,x\\2023-07-01 1:30,PM,1 | --time=time,shift | 13:30 1
          time,shift,x\\2023-07-01 1:30,PM,1 | --tags=shift | 01:30 PM 1
          time,shift,x\\2023-07-01 06:00,AM,1\\2023-07-01 12:30,PM,2 | | 06:00 AM 1, 12:30 PM 2
          time,shift,x\\2023-07-01 02:00,PM,1\\2023-07-01 14:00,PM,2 | | 02:00 PM 1, 14:00 PM 2
          time,shift,x\\2023-07-01 02:00,PM,1\\2023-07-01 03:00,Night,2 | | 02:00 PM 1, 03:00 Night 2
          time,shift,x\\2023-07-01 02:00 AM,PM,1 | | 02:00 PM 1
          time,shift,x\\2023-07-01T02:00Z,PM,1 | | 02:00 PM 1
          time,AM/PM,x\\2023-07-01 00:30,AM,1\\2023-07-01 13:30,PM,2 | | 00:30 AM 1, 13:30 PM 2
          time,AM/PM,x\\2023-07-01 1:30,P,1 | | 13:30 1
          Date,Time,A/P,x\\2023-07-01,12:10,a,1\\2023-07-01,1:30,p,2 | | 00:10 1, 13:30 2
          Date,Time,AM/PM,x\\2023-07-01,1:30,p.\u00A0m.,1 | | 13:30 1
          Date,Time,x\\2023-07-01,1:30\u202Fp.\u00A0m.,1 | | 13:30 1
          Date,Time,AM/PM,x\\2023-07-01,1:30,\u5348\u5F8C,1 | | 13:30 1
          Date,Time,AM/PM,x\\2023-07-01,02:30 UTC,PM,1 | | 14:30 1
          time,AM/PM,x\\2023-07-01 02:30:00+01:00,PM,1 | | 13:30 1
          Date,Time,AM/PM,Offset,x\\2023-07-01,02:30,PM,+01:00,1 | --time=Date,Time,Offset | 13:30 1
          Date,Time,AM/PM,Offset,x\\2023-07-01,02:30,PM,-0500,1 | --time=Date,Time,AM/PM,Offset | 19:30 1
          d,h,ap,x\\2023-07-01,1,p,1 | --time=d,h,ap --time-format=yyyy-MM-dd h a | 13:00 1
          d,h,ap,x\\2023-07-01,1:30,PM EDT,1 | --time=d,h,ap --time-format=yyyy-MM-dd h:mm a z --zone=America/New_York | 17:30 1
          time,phase,x\\2023-07-01 12:10,A,1 | | 12:10 A 1
          time,x,flag\\2023-07-01 02:10,1,P | | 02:10 1 P
          time,AM/PM,x\\2023-07-01T02:00:00Z,PM,1 | | 02:00 PM 1
          date,AM/PM,x\\2023-07-01,PM,1 | | 00:00 PM 1
          """)
  void readsAClearCase(String text, @Nullable String options, String rows) throws IOException {
    assertThat(
            CsvText.ofCase(text, options).stream()
                .map(FileRows.Prepared::row)
                .map(row ->
                    row.time().toString().substring(11, 16) + " " + String.join(" ", row.values()))
                .collect(joining(", ")))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time,shift,x\\2023-07-01 06:00,AM,1\\2023-07-01 02:00,PM,2 | | line 3: 'PM' in column 'shift'
          time,p,x\\2023-07-01 0:30,AM,1\\2023-07-01 0:30,PM,2 | | line 3: 'PM' in column 'p'
          time,shift,x\\2023-07-01 12:10,a.m.,1 | | --time 'time,shift'
          time,shift,x\\2023-07-01 1:30,PM,1\\2023-07-01 2:30,,2 | | --types 'shift=text'
          time,AM/PM,x\\2023-07-01 1:30,PM,1\\2023-07-01 14:30,PM,2 | | line 2: 'PM' in column 'AM/PM'
          time,period,x\\2023-07-01 1:30,P,1 | | line 2: 'P' in column 'period'
          time,shift,x\\2023-07-01 02:30 UTC,PM,1 | | line 2: 'PM' in column 'shift'
          time,AM/PM,x\\2023-07-01 1:30,nachm.,1 | | 'nachm.' in column 'AM/PM' is neither
          time,p,x\\2023-07-01 1:30,\u4E0B\u5348,1 | | in column 'p' would move
          time,AM/PM,x\\2023-07-01 1:30,PM,1\\2023-07-01 2:30,,2 | | line 3: '' in column 'AM/PM' is neither
          time,p,x\\2023-07-01 1:30,PM,1\\2023-07-01 2:30,,2 | --time=time,p | line 3: '' in column 'p' is neither
          time,end,end_ampm\\2023-07-01 11:30,1:30,PM | | line 2: 'PM' in column 'end_ampm'
          d,h,ampm,x\\2023-07-01,1,PM,1 | --time=d,h --time-format=yyyy-MM-dd H | 'PM' in column 'ampm'
          time,ampm,x\\2023-07-01 1:00 - 2:00,PM,1 | | 'PM' in column 'ampm'
          """)
  void refusesAnUnclearCase(String text, @Nullable String options, String message) {
    assertThatThrownBy(() -> CsvText.ofCase(text, options)).hasMessageContaining(message);
  }

  @Test
  void theWholeFileTells() throws IOException {
    var night = new StringBuilder("time,shift,x\n");
    for (int row = 0; row < 3000; row++) {
      String time = Instant.parse("2023-07-01T01:00:00Z").plusSeconds(row).toString();
      night.append(time.replace("Z", ",PM,1\n"));
    }
    assertThatThrownBy(() -> CsvText.lines(night.toString())).hasMessageContaining("'shift'");
    assertThat(CsvText.lines(night + "2023-07-01T13:00:00,AM,1\n"))
        .startsWith("t shift=\"PM\",x=1 1688173200000000000\n");
  }

  @Test
  void aColumnThatStartsEmptyIsReadToo() {
    var morning = new StringBuilder();
    for (int row = 0; row < 300; row++) {
      morning.append(Instant.ofEpochSecond(3600 + row).toString().replace("Z", ",,1\n"));
    }
    for (String heading : List.of("AM/PM", "shift")) {
      assertThatThrownBy(
              () -> CsvText.lines("time," + heading + ",x\n" + morning + "1970-01-01 2:30,PM,1\n"))
          .hasMessageContaining("in column '" + heading + "'");
    }
  }

  @Test
  void aTagOfTheTableStaysATag() throws IOException {
    var table =
        new TableShape(
            "t",
            "time",
            List.of(
                TableColumn.of("shift", ValueType.TEXT), TableColumn.of("hour", ValueType.TEXT)),
            null,
            List.of());
    assertThat(CsvText.linesFor(table, "time,Shift,hour,x\n2023-07-01 01:00,PM,a,1\n"))
        .isEqualTo("t,shift=PM,hour=a x=1 1688173200000000000\n");
    assertThat(CsvText.linesFor(table, "date,shift,hour,x\n2023-07-01,PM,01:00,1\n"))
        .isEqualTo("t,shift=PM,hour=01:00 x=1 1688169600000000000\n");
  }

  @Test
  void aFieldOfTheTableJoinsTheTimeOnlyOnRequest() throws IOException {
    List<TableColumn> fields =
        List.of(TableColumn.of("ampm", ValueType.TEXT), TableColumn.of("hour", ValueType.TEXT));
    var table = new TableShape("t", "time", List.of(), null, fields);
    assertThat(CsvText.linesFor(table, "time,ampm\n2023-07-01 01:00,AM\n")).contains("ampm=\"AM\"");
    assertThatThrownBy(() -> CsvText.linesFor(table, "time,ampm,x\n2023-07-01 01:00,PM,1\n"))
        .hasMessageContaining("--time 'time,ampm'");
    assertThatThrownBy(() -> CsvText.linesFor(table, "date,hour,x\n2023-07-01,01:00,1\n"))
        .hasMessageContaining("--time 'date,hour'");
  }
}
