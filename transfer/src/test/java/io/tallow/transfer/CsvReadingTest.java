package io.tallow.transfer;

import static io.tallow.transfer.CsvText.lines;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people save them give the same rows, or a message that names the cause. */
class CsvReadingTest {
  private static final String EXPECTED =
      """
      t,turbine=a power=1817.5,state=3 1673568000000000000
      t,turbine=b state=4 1673616600000000000
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "turbine,power,state,at\na,1817.5,3,2023-01-13 00:00:00\nb,,4,2023-01-13 13:30:00\n",
        "\uFEFF\"turbine\",power,state,at\r\na,1817.5,3,2023-01-13\r\nb,NaN,4,2023-01-13T13:30Z",
        "turbine;power;state;at\na;1.817,5;3;13.01.2023 00:00\nb;-;4;13.01.2023 13:30\n;;;\n",
        "turbine\tpower\tstate\tat\na\t1 817,5\t3\t13/01/23 0:00\nb\tNA\t4\t13/01/23 13:30\n",
        "turbine,power,state,at\na,\"1,817.5\",3,1/13/2023 12:00 AM\nb,,4,1/13/2023 1:30:00 PM\n",
        "sep=;\nturbine;power;state;at;\na;1817,5;3;13-Jan-2023 00:00;\nb;;4;13-Jan-2023 13:30;\n",
        "Report,,,\nMade,2024-05-05,,\n\nturbine, power, state, at\n"
            + "a, 1817.5, 3, 1673568000\n\nb, , 4, 1673616600\n",
        "# Exported, by hand\n#\n# turbine,power,state,at\na,1817.5,3,2023-01-13T01:00+01:00\n"
            + "# a remark\nb,,4,2023-01-13 13:30:00.000 UTC\n",
        "turbine|power|state|at\na|+1817.5|3|1673568000000\nturbine|power|state|at\n"
            + "b|NULL|4|1673616600000\n",
      })
  @SuppressWarnings("StringConcatToTextBlock") // The line ends are what is tested.
  void readsTheSameRows(String text) throws IOException {
    String order = text.contains("13/01/23") ? "--time-format=dmy" : "--zone=UTC";
    assertThat(lines(text, "--tags=turbine", order)).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "time,x/01-02-2023,1| line 2: '01-02-2023' can be read in more than one way",
        "time;x/2023-01-01;1,234| line 2, column 'x': '1,234' may be a fraction or thousands",
        "time,x/2023-01-01,1/2023-01-02,err/2023-01-03,2| line 3, column 'x': 'err' is not a number",
        "time,x/2023-01-01,1/Total,1| line 3: 'Total' in column 'time' is not a time",
        "time,x/2023-02-30,1| line 2: '2023-02-30' in column 'time' is not a time",
        "time,x/2023-01-01,1,5| line 2: it has 3 cells, and the header in line 1 has 2",
        "time,x,x/2023-01-01,1,5| two columns are called 'x'",
        "a,b/1.5,2.5| no column holds times",
        "from,to,x/2023-01-01,2023-01-02,1| several columns hold times ('from', 'to')",
        "2023-01-01,1/2023-01-02,2| no line of column names",
        "time,code,x/2023-01-01,7,1.5/2023-01-01,8,2.5| They differ in 'code'",
      })
  void refusesWhatIsUnclear(String text, String message) {
    assertThatThrownBy(() -> lines(text.replace('/', '\n'))).hasMessageContaining(message);
  }

  @Test
  void appliesTheZoneAndRefusesARepeatedHour() throws IOException {
    assertThat(lines("time,x\n2023-07-01 02:00,1", "--zone=Europe/Berlin"))
        .isEqualTo("t x=1 1688169600000000000\n");
    assertThatThrownBy(() -> lines("time,x\n2023-10-29 02:30,1", "--zone=Europe/Berlin"))
        .hasMessageContaining("line 2: a clock change repeats");
  }

  @Test
  void readsAccountingNegatives() throws IOException {
    assertThat(lines("time,x,y\n1970-01-01,(1.5),2-")).isEqualTo("t x=-1.5,y=-2 0\n");
  }

  @Test
  void keepsCodesAndWordsAsText() throws IOException {
    assertThat(lines("time,zip,area,town\n1970-01-01,007,NA,'s-Hertogenbosch\n1970-01-02,1,EU,"))
        .startsWith("t zip=\"007\",area=\"NA\",town=\"'s-Hertogenbosch\" 0\n");
  }

  @Test
  void acceptsExactRepeatsAndSkipsBadRowsOnRequest() throws IOException {
    assertThat(lines("time,x\ns,kW\n1970-01-01,1\n1970-01-01,1\nTotal,2", "--skip-bad-rows"))
        .isEqualTo("t x=1 0\nt x=1 0\n");
  }

  @Test
  void exportedTextComesBackAndIsNeverAFormula() {
    var random = new Random(1);
    List<String> pieces =
        List.of(
            "'", "=", "-", "@", "+", " ", "\t", "1", ",", "NA", "true", "x", ";", "\n", "\"", "|");
    for (int trial = 0; trial < 20_000; trial++) {
      String text =
          random.ints(trial % 7, 0, pieces.size()).mapToObj(pieces::get).collect(joining());
      assertThat(TextCell.guard(text))
          .doesNotMatch("(?s)[-=+@\\s].*")
          .doesNotContainPattern("[;|\\t\\n][\" ]*[-=+@]");
      assertThat(TextCell.read(TextCell.guard(text))).isEqualTo(text);
    }
  }
}
