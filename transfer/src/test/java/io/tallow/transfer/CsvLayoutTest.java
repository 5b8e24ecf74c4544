package io.tallow.transfer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No row vanishes, fields get their own names, and numbers stay numbers. */
class CsvLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ,rpm1,dir\\UTC,rpm,deg\\2023-05-06,1,2 | | rpm1=1,dir=2
          time,x\\,furlongs\\2023-05-06,1\\time,x\\,furlongs\\2023-05-07,2 | | x=1; x=2
          "TOA5","m","CR6","1","os","p","2","T"\\"TIMESTAMP","RECORD","T"\\"TS","RN","C"\\"","","Smp"\\"2023-05-06 00:10:00",1,2 | | RECORD=1,T=2
          Logger,north,v2\\TIMESTAMP,a,b\\TS,foo,bar\\2023-05-06 00:10:00,1,2 | | a=1,b=2
          A title,with,many,commas\\at,x\\2023-05-06,1 | | x=1
          Site,North\\time,kW\\2023-05-06,1 | --header=2 | kW=1
          at,x\\when,furlongs\\2023-05-06,1 | --header=1 | x=1
          ,0,1\\2023-05-06,1,2 | --header=1 | 0=1,1=2
          time,x\\2023-05-06,"a\\b, c"\\2023-05-07,5" pipe | | x="a/b, c"; x="5\\" pipe"
          x,time\\"a\\b, c",2023-05-06 | | x="a/b, c"
          time,x\\2023-05-06,"a\\2023-05-07,b" | --multiline | x="a/2023-05-07,b"
          time,x\\2023-05-06,"a\\2023-05-07,b | --no-quotes | x="\\"a"; x="b"
          time,x\\2023-05-06,0\\2023-05-07,9007199254740991 | | x=0; x=9007199254740991
          time,x\\2023-05-06,9007199254740993 | | x=9007199254740993i
          time,x\\2023-05-06,7 | --types=x=bigint | x=7i
          time,x\\2023-05-06,05\\2023-05-07,5.5 | | x=05; x=5.5
          time;x\\2023-05-06;1.250,5 kW\\2023-05-07;0 | --types=x=double | x=1250.5; x=0
          time,x,y\\2023-05-06,Bad,1\\2023-05-07,2,1 | --missing=Bad | y=1; x=2,y=1
          """)
  void reads(String text, @Nullable String options, String fields) throws IOException {
    assertThat(
            CsvText.ofCase(text, options).stream()
                .map(entry -> entry.value().replaceAll("^t | \\d+\n$", "").replace('\n', '/'))
                .collect(joining("; ")))
        .isEqualTo(fields);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time,x\\2023-05-05,a\\2023-05-06,"b\\2023-05-07,c\\ | | line 3
          time,x\\2023-05-05,a\\2023-05-06,"cut of | --skip-bad-rows | line 3
          at,x\\2023-05-06,"b\\2023-05-07,c\\ | | line 2
          time,x\\2023-05-06,"a\\2023-05-07,"b\\2023-05-08,c | | line 2: a quoted cell runs on
          time,x\\2023-05-06,"\\2023-05-07," | | line 2: a quoted cell runs on
          x,time\\"a,2023-05-06\\b",2023-05-07 | | line 2: a quoted cell runs on
          time,x,y\\2023-05-05,a,b\\2023-05-06,"a,b\\2023-05-07,a,b" | --skip-bad-rows | line 3: a quoted cell
          time,x\\2023-05-05,a\\# see,"b\\2023-05-07,"c | | line 3: a quoted cell runs on
          time,x\\2023-05-05,1\\time,x,y\\2023-05-06,1,2\\2023-05-07,1,2\\2023-05-08,1,2 | | line 2 looks like a row
          at,x\\when,furlongs\\2023-05-06,1 | | --header gives the line of names
          time,x\\2023-13-45,Bad\\2023-05-06,1 | --missing=Bad | line 2: '2023-13-45'
          time,x\\2023-05-06,1\\########,2 | | line 3: '########' in column
          time,x\\2023-05-06,1\\#VALUE!,2 | | line 3: '#VALUE!' in column
          time,x\\,7\\2023-05-06,1 | | line 2: '' in column 'time'
          time,x\\soon,1\\later,2 | --skip-bad-rows | every row is bad
          time,x\\2023-05-06,95 kW\\2023-05-07,100 kW | | line 2, column 'x': '95 kW' is more than a number
          time,x\\2023-05-06,12% | | is more than a number
          time,x\\2023-05-06,$5 | | is more than a number
          time,x\\2023-05-06,<0.5\\2023-05-07,1 | --types=x=double | line 2: '<0.5' does not fit
          time,x\\2023-05-06,950 kW\\2023-05-07,1.2 MW | --types=x=double | line 3: '1.2 MW' does not fit
          time,x\\2023-05-06,1.2k\\2023-05-07,950 | --types=x=double | line 3: '950' does not fit
          time,x\\2023-05-05,Bad\\2023-05-06,Off\\2023-05-07,Bad\\2023-05-08,1.5 | | --missing (it has 'Bad', 'Off')
          time,x\\2023-05-05,true\\2023-05-06,1.5 | | 'true' is not a number
          """)
  void refuses(String text, @Nullable String options, String message) {
    assertThatThrownBy(() -> CsvText.ofCase(text, options)).hasMessageContaining(message);
  }

  @Test
  void aLineLikeTheHeaderIsNotDroppedIfItMayBeARow() {
    assertThatThrownBy(
            () -> CsvText.lines("name,label\npower,kW\nname,label\n", "--no-time", "--tags=name"))
        .hasMessageContaining("line 3 may be a row");
  }
}
