package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.RegionDuties;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LeaderChoresTest {
  @Test
  void regionsThatCannotSplitDoNotKeepANewHostEmpty() {
    PaperFleet fleet = new PaperFleet(1, 3, _ -> null);
    fleet.storedBytesARegion = 5L << 30;
    fleet.addTable("tenant", "large", 400);

    fleet.addHosts(1);

    long newcomer = fleet.state().node("STORAGE-3").lease();
    fleet.within(
        120, () -> assertThat(fleet.state().regions().countOwnedBy(newcomer)).isGreaterThan(40));
  }

  @Test
  void aDiskNodeIsSentOnlyThePlacementsThatHaveChanged() {
    PaperFleet fleet = new PaperFleet(1, 4, _ -> null);
    fleet.addTable("tenant", "first", 40);
    RegionDuties duties = RegionDuties.NONE.after(fetch(fleet, RegionDuties.NONE));
    assertThat(duties.all()).isNotEmpty();
    assertThat(fetch(fleet, duties).regions()).isEmpty();

    List<Runnable> changes =
        List.of(
            () -> fleet.addTable("other", "second", 8),
            () -> fleet.restart(1),
            () -> fleet.addHosts(3),
            () -> fleet.change(new SchemaChange.DropDatabase("other", false)));
    for (Runnable change : changes) {
      change.run();
      fleet.run(60);
      RegionDuties before = duties;
      duties = before.after(fetch(fleet, before));
      assertThat(duties)
          .isNotEqualTo(before)
          .isEqualTo(RegionDuties.NONE.after(fetch(fleet, RegionDuties.NONE)));
    }
  }

  @Test
  void theCountsOfRegionsAgreeWithTheirListThroughFailoversMovesAndDrops() {
    PaperFleet fleet = new PaperFleet(1, 6, _ -> null);
    fleet.addTable("tenant", "first", 60);
    fleet.addTable("other", "second", 20);
    Set<String> statesSeen = new HashSet<>();

    List<Runnable> changes =
        List.of(
            () -> fleet.silence(1),
            () -> fleet.restart(1),
            () ->
                fleet.ask(
                    new CoordinatorRequest.ChangeSchema(
                        new SchemaChange.DropTable("other", "second", false), "drop")));
    for (Runnable change : changes) {
      change.run();
      for (int moment = 0; moment < 5000; moment++) {
        var listed = fleet.ask(new AdminRequest.ListRegions(null));
        var counted = fleet.ask(new AdminRequest.ListRegions(null, true));
        fleet.world.runFor(Duration.ofMillis(1));
        List<Reports.RegionCount> counts = fleet.world.await(counted).counts();
        assertThat(counts).containsExactlyInAnyOrderElementsOf(fleet.world.await(listed).counted());
        fleet.world.await(listed).regions().forEach(region -> statesSeen.add(region.state()));
      }
    }
    assertThat(statesSeen).contains("open", "opening", "releasing", "failing_over");
  }

  @Test
  void aFilteredListingHoldsOnlyTheRegionsThatWereAskedFor() {
    PaperFleet fleet = new PaperFleet(1, 6, _ -> null);
    fleet.addTable("tenant", "first", 30);
    fleet.addTable("tenant", "second", 10);
    fleet.addTable("other", "second", 20);
    List<Reports.Region> all = fleet.await(new AdminRequest.ListRegions(null)).regions();
    Map<String, Function<Reports.Region, String>> columns =
        Map.of(
            "database",
            Reports.Region::database,
            "table_name",
            Reports.Region::table,
            "node",
            Reports.Region::node,
            "region_id",
            region -> Long.toString(region.regionId()));

    columns.forEach((column, valueOf) -> {
      String value = valueOf.apply(all.getLast());
      assertThat(listed(fleet, new ListingFilter.Term(column, List.of(value), false)))
          .as(column)
          .hasSizeLessThan(all.size())
          .isEqualTo(all.stream().filter(region -> valueOf.apply(region).equals(value)).toList());
    });
    assertThat(listed(fleet, new ListingFilter.Term("state", List.of("open"), false)))
        .isEqualTo(all);
    assertThat(listed(fleet, new ListingFilter.Term("state", List.of("open"), true))).isEmpty();
  }

  private static List<Reports.Region> listed(PaperFleet fleet, ListingFilter.Term term) {
    return fleet
        .await(new AdminRequest.ListRegions(null, false, new ListingFilter(List.of(term))))
        .regions();
  }

  private static DiskDuties fetch(PaperFleet fleet, RegionDuties last) {
    return fleet.await(
        new CoordinatorRequest.FetchDuties("DISK-0", List.of(), List.of(), null, last.known()));
  }
}
