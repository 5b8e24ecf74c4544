package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairUrgencyTest {
  private static final int SETS_OF_20 = 1140;
  private static final int SETS_OF_23 = 1771;

  @Test
  void aRepairDoesNotWaitForALongBatchOfBalancing() {
    var fleet = new PaperFleet(1, 8, _ -> null);
    fleet.addTenants(25);
    fleet.run(10);
    fleet.copiesNeverEnd = true;
    fleet.addHosts(1);
    fleet.within(30, () -> assertThat(regionsOn(fleet, "DISK-8")).isPositive());
    int before = regionsOn(fleet, "DISK-3");

    fleet.silenceDisk(3);
    fleet.run(30);
    fleet.within(15, () -> assertThat(regionsOn(fleet, "DISK-3")).isLessThan(before / 2));
  }

  @Test
  void aRepairDoesNotWaitForALongDrain() {
    PaperFleet fleet = withEndlessCopies(8);
    fleet.ask(new AdminRequest.StartOperation(new Operation.Drain("DISK-5"), "drain"));
    fleet.within(30, () -> assertThat(regionsOn(fleet, "DISK-5")).isZero());

    assertRepairBegins(fleet, 3);
  }

  @Test
  void aSecondLossDoesNotWaitForTheRepairOfTheFirst() {
    PaperFleet fleet = withEndlessCopies(8);
    assertRepairBegins(fleet, 3);
    assertRepairBegins(fleet, 4);
  }

  @Test
  void oneCellsRepairDoesNotWaitForAnothers() {
    PaperFleet fleet = withEndlessCopies(30);
    for (int cell = 0; cell < 2; cell++) {
      String disk = fleet.state().sites().inCell(cell, Role.DISK).getFirst().name();
      assertRepairBegins(fleet, Integer.parseInt(disk.substring("DISK-".length())));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 16, 100})
  void aNewHostTakesOnlyItsShare(int hosts) {
    var fleet = new PaperFleet(1, hosts, _ -> null);
    fleet.addTenants(75);
    fleet.run(20);
    long before = placements(fleet);

    fleet.addHosts(1);
    fleet.run(90);

    int share = 3 * fleet.state().regions().all().size() / (hosts + 1);
    assertThat(regionsOn(fleet, "DISK-" + hosts)).isGreaterThan(share * 3 / 4);
    assertThat(placements(fleet) - before).isLessThan(share * 11 / 10);
  }

  /** A full cell must first give up one disk node of the other half, which is then filled again. */
  @ParameterizedTest
  @ValueSource(ints = {24, 96})
  void aHostThatMakesANewCellMovesLittleMoreThanItsShare(int hosts) {
    var fleet = new PaperFleet(1, hosts, _ -> null);
    fleet.addTenants(75);
    fleet.run(20);
    long before = placements(fleet);

    fleet.addHosts(1);
    fleet.run(90);

    int share = 3 * fleet.state().regions().all().size() / (hosts + 1);
    assertThat(fleet.state().sites().countCells()).isEqualTo(hosts / Cells.MOST_DISKS + 1);
    assertThat(regionsOn(fleet, "DISK-" + hosts)).isGreaterThan(share * 3 / 4);
    assertThat(placements(fleet) - before).isLessThan(share * 8 / 5);
  }

  @ParameterizedTest
  @CsvSource({"24, 3", "48, 0"})
  void hostsThatAreAddedOneByOneMoveLittleMoreThanTheirShares(int first, int racks) {
    var fleet = new PaperFleet(1, first, host -> racks == 0 ? null : "rack-" + host % racks);
    fleet.addTenants(40);
    fleet.run(20);
    long before = placements(fleet);
    long shares = 0;

    for (int hosts = first + 1; hosts <= first + 26; hosts++) {
      fleet.addHosts(1);
      fleet.run(20);
      shares += 3L * fleet.state().regions().all().size() / hosts;
    }

    assertThat(placements(fleet) - before).isLessThan(shares * 9 / 5);
  }

  @Test
  void aDiskIsGivenOnlyAFewGigabytesAtATime() {
    PaperFleet fleet = withEndlessCopies(8);
    fleet.storedBytesARegion = 1L << 30;
    fleet.run(15);
    fleet.addHosts(1);
    fleet.run(30);
    assertThat(regionsOn(fleet, "DISK-8")).isEqualTo(1);

    int before = regionsOn(fleet, "DISK-3");
    fleet.silenceDisk(3);
    fleet.run(60);
    assertThat(before - regionsOn(fleet, "DISK-3")).isBetween(8, 8 * 4);

    fleet.copiesNeverEnd = false;
    fleet.within(30, () -> assertThat(regionsOn(fleet, "DISK-3")).isZero());
  }

  @Test
  void oneCellsBalancingDoesNotWaitForAnothers() {
    PaperFleet fleet = withEndlessCopies(30);
    for (String disk : List.of("DISK-30", "DISK-31")) {
      fleet.addHosts(1);
      fleet.within(30, () -> assertThat(regionsOn(fleet, disk)).isPositive());
    }
  }

  /** Three hosts that are lost together take rows with them only if they are such a set. */
  @Test
  void aFullCellUsesFewOfItsSetsOfThreeDisks() {
    var fleet = new PaperFleet(1, 20, _ -> null);
    fleet.addTenants(300);
    fleet.run(10);
    assertThat(copySets(fleet)).isLessThan(SETS_OF_20 / 5);

    for (int added = 0; added < 4; added++) {
      fleet.addHosts(1);
      fleet.run(40);
    }
    fleet.silenceDisk(3);
    fleet.within(60, () -> assertThat(regionsOn(fleet, "DISK-3")).isZero());
    assertThat(copySets(fleet)).isLessThan(SETS_OF_23 / 4);
  }

  private static long copySets(PaperFleet fleet) {
    return fleet.state().regions().all().stream()
        .map(region -> Set.copyOf(region.contents().disks()))
        .distinct()
        .count();
  }

  private static long placements(PaperFleet fleet) {
    return fleet.state().regions().all().stream()
        .mapToLong(region -> region.contents().placementVersion())
        .sum();
  }

  private static PaperFleet withEndlessCopies(int hosts) {
    var fleet = new PaperFleet(1, hosts, _ -> null);
    fleet.addTenants(25);
    fleet.run(10);
    fleet.copiesNeverEnd = true;
    return fleet;
  }

  private static void assertRepairBegins(PaperFleet fleet, int host) {
    fleet.silenceDisk(host);
    fleet.run(30);
    fleet.within(15, () -> assertThat(regionsOn(fleet, "DISK-" + host)).isZero());
  }

  private static int regionsOn(PaperFleet fleet, String disk) {
    return fleet.state().regions().countPlacedOn(disk);
  }
}
