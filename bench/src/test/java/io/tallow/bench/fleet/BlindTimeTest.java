package io.tallow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.Round;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlindTimeTest {
  private static final Fault FAULT = new Fault("kill", "", millis(1000), millis(9000), false, 1);

  @Test
  void endsWhenTheSlowestTenantHasFinishedARoundBegunAfterTheFault() {
    var rounds = List.of(round("a", 1010, 1100), round("b", 900, 3000), round("b", 3000, 3050));
    assertThat(BlindTime.of(FAULT, rounds)).isEqualTo(2.05);
  }

  @Test
  void countsHarmThatComesLaterThanTheTimeGiven() {
    var rounds = List.of(round("a", 1010, 1100), round("a", 1500, 4500), round("a", 9500, 19500));
    assertThat(BlindTime.of(FAULT, rounds)).isEqualTo(3.0);
  }

  @Test
  void theProbeAloneIsTheSlowestTenantsLastRoundBeforeTheFault() {
    var rounds =
        List.of(
            round("a", 0, 500), round("a", 700, 900), round("b", 700, 800), round("b", 990, 3000));
    assertThat(BlindTime.ofProbeAlone(FAULT, rounds)).isEqualTo(0.2);
  }

  @Test
  void theRoundThatFollowsThatOfTheStruckRegionsIsReportedApart() {
    var rounds = List.of(round("a", 1010, 1400), new Round("a", millis(1400), millis(2000), true));
    assertThat(BlindTime.of(FAULT, rounds)).isEqualTo(0.4);
    assertThat(BlindTime.ofAllRegions(FAULT, rounds)).isEqualTo(1.0);
  }

  @Test
  void isUnknownIfATenantNeverRecovered() {
    assertThat(BlindTime.of(FAULT, List.of(round("a", 1010, 1100), round("b", 500, 600)))).isNaN();
  }

  @Test
  void readsFaultsMadeFromOutside(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("faults");
    Files.writeString(file, "1767225600.25 power 3 rack 7\n\n1767225610 leader\n");
    assertThat(ReportCommand.readFaults(file))
        .containsExactly(
            new Fault("power", "rack 7", 1767225600_250000L, 1767225609_000000L, false, 3),
            new Fault("leader", "", 1767225610_000000L, 1767225640_000000L, false, 0));
  }

  @Test
  void aBlackoutIsWatchedForThreeMinutes(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("faults"), "1767225600 blackout 16\n");
    assertThat(ReportCommand.readFaults(file))
        .containsExactly(
            new Fault("blackout", "", 1767225600_000000L, 1767225780_000000L, false, 16));
  }

  @Test
  void aFaultWithAnEndIsNotChargedWithWhatComesLongAfterIt(@TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("faults"), "1767225600-1767225600 leader\n");
    Fault fault = ReportCommand.readFaults(file).getFirst();
    long at = fault.start() / 1000;
    var rounds = List.of(round("a", at, at + 1200), round("a", at + 28_600, at + 32_000));

    assertThat(BlindTime.of(fault, rounds)).isEqualTo(1.2);
    assertThat(BlindTime.apartFrom(List.of(fault), rounds)).isEqualTo(3.4);
  }

  @Test
  void aBlackoutCountsFromItsEnd(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("faults"), "1767225600-1767225640.5 blackout\n");
    Fault fault = ReportCommand.readFaults(file).getFirst();
    long at = fault.start() / 1000;
    var rounds = List.of(round("a", at + 10, at + 60_000), round("a", at + 41_000, at + 60_500));

    assertThat(BlindTime.of(fault, rounds)).isEqualTo(20);
    assertThat(BlindTime.apartFrom(List.of(fault), rounds)).isZero();
  }

  private static Round round(String tenant, long start, long end) {
    return new Round(tenant, millis(start), millis(end), false);
  }

  private static long millis(long millis) {
    return millis * 1000;
  }
}
