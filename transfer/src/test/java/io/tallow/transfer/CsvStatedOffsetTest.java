package io.tallow.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the hour that a clock change repeats, what a row states wins over its place in the file. */
class CsvStatedOffsetTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

  /** Minutes from the clock change. Two rows of the first hour are swapped, which looks like it. */
  private static final List<Integer> SWAPPED = List.of(-70, -50, -30, -35, -20, 70);

  private static final List<Integer> IN_ORDER = List.of(-70, -50, -20, 10, 45, 70);

  @ParameterizedTest
  @CsvSource({
    "America/New_York, Time Zone, EDT, EST",
    "Europe/Berlin, note, CEST, CET",
    "Europe/Berlin, Zeitzone, MESZ, MEZ",
    "Europe/London, tz, BST, GMT",
    "America/Chicago, zone, Central Daylight Time, Central Standard Time",
    "Europe/Berlin, offset, +02:00, +01:00",
    "America/New_York, utc_offset, -4, -5"
  })
  void aNamedOffsetDecidesInAnyOrder(ZoneId zone, String heading, String summer, String winter)
      throws IOException {
    for (List<Integer> minutes :
        List.of(SWAPPED, IN_ORDER, List.of(-30, -35, -20), List.of(30, -30, 10))) {
      assertRightTimes(zone, heading, summer, winter, minutes);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Zeitzone, Sommer, Winter",
    "utc_offset, 120, 60",
    "is_dst, true, false",
    "DSTFlag, Y, N"
  })
  void otherCellsMeanWhatTheyDoOutsideThatHour(String heading, String summer, String winter)
      throws IOException {
    assertRightTimes(BERLIN, heading, summer, winter, SWAPPED);
  }

  @ParameterizedTest
  @CsvSource({"CET", "+01:00", "Europe/Berlin"})
  void aColumnThatSaysTheSameAllYearLeavesItToTheOrder(String cell) throws IOException {
    assertRightTimes(BERLIN, "Time Zone", cell, cell, IN_ORDER);
    assertRightTimes(BERLIN, "Time Zone", cell, cell, IN_ORDER.subList(0, 5));
  }

  @ParameterizedTest
  @CsvSource({"CET, n/a", "CET, unknown", "CET, MEZ", "CET, Europe/Berlin", "+01:00, +02:00"})
  void norDoesOneOddCellMakeSuchAColumnSpeak(String cell, String odd) throws IOException {
    String text = file(BERLIN, "Time Zone", cell, cell, IN_ORDER);
    assertTimes(BERLIN, text.replace(cell + ",70", odd + ",70"), IN_ORDER);
  }

  @ParameterizedTest
  @CsvSource({"is_dst, true, false", "DST, 1, 0", "Summer time (Y/N), Y, N"})
  void aFlagDecidesWithoutRowsOnBothSides(String heading, String summer, String winter)
      throws IOException {
    for (List<Integer> minutes :
        List.of(SWAPPED.subList(0, 5), List.of(-70, -30, -35, 45), List.of(20, 40, -50, -10))) {
      assertRightTimes(BERLIN, heading, summer, winter, minutes);
    }
  }

  @Test
  void aFlagOfTheSecondHourIsNotTakenForSummer() throws IOException {
    String text = file(BERLIN, "DSTFlag", "N", "Y", IN_ORDER).replace("Y,70", "N,70");
    assertTimes(BERLIN, text, IN_ORDER);
    assertRightTimes(BERLIN, "DSTFlag", "N", "Y", IN_ORDER.subList(0, 5));
  }

  @ParameterizedTest
  @CsvSource({"Time Zone, CET, CET", "DSTFlag, N, Y"})
  void aCellWithTwoMeaningsDoesNotOverruleAClearOrder(String heading, String summer, String winter)
      throws IOException {
    String text = file(BERLIN, heading, summer, winter, IN_ORDER.subList(1, 5));
    assertThatThrownBy(() -> CsvText.lines(text, "--zone=" + BERLIN))
        .hasMessageContainingAll("line 2", heading, "order");
    assertRightTimes(BERLIN, "Time Zone", "CEST", "CET", List.of(10, 45, 70));
  }

  @Test
  void aMeasurementIsNoStatement() throws IOException {
    assertRightTimes(BERLIN, "trim", "+1", "+2", IN_ORDER);
    String ports = file(BERLIN, "dst_port", "80", "443", IN_ORDER).replace("443,10", "80,10");
    assertTimes(BERLIN, ports.replace("80,-50", "443,-50"), IN_ORDER);
    String index = file(BERLIN, "Dst", "-21", "-22", IN_ORDER).replace("-22,45", "-23,45");
    assertTimes(BERLIN, index.replace("-21,-50", "-22,-50"), IN_ORDER);
  }

  @Test
  void aRowThatStatesNothingIsNotDatedByAnOrderThatTheOthersRefute() {
    String text = file(BERLIN, "tz", "CEST", "CET", SWAPPED).replace("02:40,CEST", "02:40,");
    assertThatThrownBy(() -> CsvText.lines(text, "--zone=" + BERLIN))
        .hasMessageContainingAll("line 6", "--repeated-hour");
  }

  @Test
  void columnsThatDisagreeStopTheImport() {
    String text = file(BERLIN, "tz,utc_offset", "CEST,+01:00", "CET,+01:00", List.of(-30));
    assertThatThrownBy(() -> CsvText.lines(text, "--zone=" + BERLIN))
        .hasMessageContainingAll("line 2", "'utc_offset' contradicts");
  }

  private static void assertRightTimes(
      ZoneId zone, String heading, String summer, String winter, List<Integer> minutes)
      throws IOException {
    assertTimes(zone, file(zone, heading, summer, winter, minutes), minutes);
  }

  private static void assertTimes(ZoneId zone, String text, List<Integer> minutes)
      throws IOException {
    assertThat(CsvText.lines(text, "--zone=" + zone).lines())
        .as(text)
        .map(line -> Instant.EPOCH.plusNanos(Long.parseLong(line.replaceFirst(".* ", ""))))
        .isEqualTo(minutes.stream().map(minute -> at(zone, minute)).toList());
  }

  private static String file(
      ZoneId zone, String heading, String summer, String winter, List<Integer> minutes) {
    var text = new StringBuilder("time," + heading + ",v\n");
    for (int minute : minutes) {
      LocalDateTime time = LocalDateTime.ofInstant(at(zone, minute), zone);
      text.append("%s,%s,%d\n".formatted(time, minute < 0 ? summer : winter, minute));
    }
    return text.toString();
  }

  private static Instant at(ZoneId zone, int minute) {
    return zone.getRules()
        .nextTransition(Instant.parse("2025-08-01T00:00:00Z"))
        .getInstant()
        .plus(Duration.ofMinutes(minute));
  }
}
