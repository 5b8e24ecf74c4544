package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.Operation;
import io.tallow.wire.node.DutiesReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A disk node gets its whole duties, although little of them is sent. */
final class DutiesTest {
  private static final String DISK = "disk-1";

  private final Stage stage = new Stage(1);
  private final List<FetchDuties> requests = new ArrayList<>();
  private final List<DiskDuties> replies = new ArrayList<>();
  private final DutiesReader reader = new DutiesReader(DISK, this::ask);
  private boolean leaderIsOld;

  private CompletableFuture<DiskDuties> ask(FetchDuties request) {
    requests.add(request);
    FetchDuties asOld =
        new FetchDuties(DISK, request.leases(), request.regionIds(), null, request.known());
    return stage
        .ask(leaderIsOld ? asOld : request)
        .thenApply(reply -> {
          replies.add(reply);
          return leaderIsOld
              ? new DiskDuties(
                  false, reply.logs(), reply.regions(), null, reply.unchanged(), 0, 0, 0)
              : reply;
        });
  }

  /** The node has a folder for every region, and for an id that is no region's. */
  private void assertWhole() {
    stage.world.runFor(Duration.ofSeconds(3));
    requests.clear();
    replies.clear();
    List<Long> held = new ArrayList<>(List.of(stage.schema("fleet").id()));
    stage.state().regions().all().forEach(region -> held.add(region.id()));

    assertThat(stage.await(reader.regions(held, null)).regions())
        .containsExactlyInAnyOrderElementsOf(
            stage.state().regions().all().stream()
                .map(region -> new RegionDuty(region.id(), stage.state().placement(region)))
                .toList());
    assertThat(stage.await(reader.logs(List.of(), null)).logs())
        .hasSameSizeAs(stage.state().leases().onDisk(DISK))
        .isNotEmpty()
        .allMatch(log -> log.segments().equals(stage.state().leases().get(log.lease()).segments()));
  }

  @Test
  void inCalmNeitherSegmentsNorItsOwnRegionsAreNamed() {
    assertWhole();
    assertWhole();

    List<Long> own = stage.state().regions().placedOn(DISK).stream().map(Region::id).toList();
    assertThat(requests).hasSize(2).allMatch(request -> request.known() == null);
    long highest = Collections.max(stage.state().regions().all().stream().map(Region::id).toList());
    assertThat(requests.getFirst().regionIds())
        .contains(highest)
        .noneMatch(id -> id != highest && own.contains(id));
    assertThat(replies.getFirst().regions()).noneMatch(duty -> own.contains(duty.regionId()));
    assertThat(replies.getLast().logs()).allMatch(log -> log.segments().isEmpty());
  }

  @Test
  void everyKindOfChangeComesThrough() {
    assertWhole();
    stage.await(stage.change(Stage.createTable("third", 8)));
    assertWhole();
    stage.killForAWhile(stage.world.machine("disk-2"), Duration.ofSeconds(1));
    assertWhole();
    stage.cluster.addDisk("disk-5", "host-5");
    stage.world.runFor(Duration.ofSeconds(1));
    assertWhole();
    stage.run(new Operation.Drain("disk-3"));
    assertWhole();
    stage.await(stage.change(new SchemaChange.DropTable(Stage.DATABASE, "third", false)));
    assertWhole();
    stage.leader().kill();
    assertWhole();
  }

  /** It would leave out a region that has moved away, which the node would then delete. */
  @Test
  void anAnswerThatIgnoresTheEditionIsNotTakenForWhole() {
    assertWhole();
    leaderIsOld = true;
    stage.cluster.addDisk("disk-5", "host-5");
    stage.world.runFor(Duration.ofSeconds(1));
    List<Long> held = stage.state().regions().placedOn(DISK).stream().map(Region::id).toList();
    stage.run(new Operation.Drain(DISK));

    assertThat(stage.await(reader.regions(held, null)).regions())
        .extracting(RegionDuty::regionId)
        .isNotEmpty()
        .isEqualTo(held);
  }
}
