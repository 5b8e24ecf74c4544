package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Placement;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is copied, and when, while a whole host is away (S14). */
final class AbsentHostTest {
  private final Stage stage = SecondFailureTest.onSixHosts(1);
  private final List<Machine> host = stage.cluster.onHost("host-5");

  @Test
  void standInsTakeOnlyNewObjectsAndTheHostKeepsItsRegions() {
    stage.stopLoad();
    List<Long> before = regionsOf("disk-5");
    List<String> history = objectsOn("disk-5");
    host.forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(45));
    stage.awaitService();
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(regionsOf("disk-5")).isNotEmpty().isEqualTo(before);
    assertThat(stage.state().regions().all())
        .flatMap(this::objectsOnStandIns)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(history);

    host.forEach(stage.cluster::bootIfDown);
    stage.until(
        "the stand-ins are let go",
        () ->
            stage.state().regions().all().stream()
                .allMatch(region -> region.contents().disks().size() == 3));
    assertThat(regionsOf("disk-5")).containsAll(before);
    stage.settle();
  }

  @Test
  void itsHistoryIsCopiedAfterAQuarterOfAnHour() {
    stage.stopLoad();
    host.forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(15 * 60 - 10));
    assertThat(regionsOf("disk-5")).isNotEmpty();

    stage.until("the repair", () -> regionsOf("disk-5").isEmpty());
    stage.settle();
  }

  @Test
  void regionsThatAreDownToOneCopyDoNotWait() {
    assertThat(regionsOf("disk-5")).containsAnyElementsOf(regionsOf("disk-6"));
    host.forEach(Machine::losePower);
    stage.cluster.onHost("host-6").forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(35));

    assertThat(regionsOf("disk-5")).noneMatch(regionsOf("disk-6")::contains);
  }

  private List<Long> regionsOf(String disk) {
    return stage.state().regions().placedOn(disk).stream().map(Region::id).sorted().toList();
  }

  private List<String> objectsOnStandIns(Region region) {
    return Placement.standIns(region.contents().disks()).stream()
        .flatMap(disk -> objectsOn(disk).stream())
        .filter(path -> path.startsWith("objects/" + region.id() + "/"))
        .toList();
  }

  private List<String> objectsOn(String disk) {
    return stage.world.machine(disk).volume().paths().stream()
        .filter(path -> path.startsWith("objects/"))
        .toList();
  }
}
