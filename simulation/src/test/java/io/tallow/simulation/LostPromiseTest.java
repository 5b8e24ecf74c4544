package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinators lose all or part of a move or a split, and the operator accepts that. */
final class LostPromiseTest {
  private static final String DATABASE = "south";

  /** When the coordinator's folder is copied. */
  enum Copied {
    BEFORE,
    AT_THE_LINKS,
    AT_THE_PROMISE
  }

  /** When it is lost. */
  enum Lost {
    AT_THE_RELEASE,
    AFTERWARDS,
    AFTER_FLUSHES
  }

  private final List<Long> acknowledged = new ArrayList<>();
  private List<Long> ofTheFirstOwner;
  private Stage stage;
  private TextClient client;
  private Runnable loseLaterEntries;
  private boolean writing = true;
  private boolean omitsMarks;
  private Consumer<SimulatedCluster> layout = SimulatedCluster::keepOneCoordinator;

  @ParameterizedTest
  @CsvSource({
    "false, BEFORE, AT_THE_RELEASE",
    "false, AT_THE_PROMISE, AT_THE_RELEASE",
    "false, AT_THE_PROMISE, AFTER_FLUSHES",
    "true, BEFORE, AT_THE_RELEASE",
    "true, BEFORE, AFTERWARDS",
    "true, BEFORE, AFTER_FLUSHES",
    "true, AT_THE_LINKS, AT_THE_RELEASE",
    "true, AT_THE_LINKS, AFTERWARDS",
    "true, AT_THE_LINKS, AFTER_FLUSHES",
    "true, AT_THE_PROMISE, AT_THE_RELEASE",
    "true, AT_THE_PROMISE, AFTERWARDS",
    "true, AT_THE_PROMISE, AFTER_FLUSHES"
  })
  void allRowsThatTheFirstOwnerTookStay(boolean split, Copied copied, Lost lost)
      throws IOException {
    Region region = startWriting();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    loseLaterEntries = stage.consensus.rollBackLater();
    stage.atCommit(
        () ->
            switch (copied) {
              case BEFORE -> false;
              case AT_THE_LINKS -> stage.isAt("split_region", "hand_down");
              case AT_THE_PROMISE -> stage.now(region).tenure().isPromised();
            },
        () -> loseLaterEntries = stage.consensus.rollBackLater());
    stage.atRelease(() -> {
      ofTheFirstOwner = List.copyOf(acknowledged);
      if (lost == Lost.AT_THE_RELEASE) {
        coordinators.forEach(Machine::kill);
      }
    });
    stage.await(
        stage.start(
            split
                ? new Operation.SplitRegion(region.id())
                : new Operation.MoveRegion(region.id(), null)));
    stage.world.runFor(Duration.ofSeconds(2));
    writing = false;
    if (lost == Lost.AFTER_FLUSHES) {
      // A correction flushes, and the old log must not undo it.
      assertThat(client.decide(DATABASE, "DELETE FROM t WHERE v % 2 = 1").error()).isEmpty();
      ofTheFirstOwner = ofTheFirstOwner.stream().filter(value -> value % 2 == 0).toList();
    }
    // Time for the disk nodes to delete a parent's objects.
    stage.world.runFor(Duration.ofSeconds(50));

    stage.acceptLoss(coordinators, loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    var answer = client.decide(DATABASE, "SELECT v FROM t");
    if (omitsMarks) {
      assertThat(answer.error()).contains("could not prove");
      return;
    }
    var rows = answer.rows();
    assertThat(IntStream.range(0, rows.size()).mapToObj(row -> rows.integer(row, 0)))
        .doesNotHaveDuplicates()
        .allMatch(value -> lost != Lost.AFTER_FLUSHES || value % 2 == 0)
        .containsAll(ofTheFirstOwner);
    assertThat(client.untilDecided(() -> client.write(DATABASE, line(0))).error()).isEmpty();
    stage.until("all procedures end", () -> stage.ledger().unfinished().isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void aSplitUnderManifestsWithoutMarksIsRefused(Lost lost) throws IOException {
    omitsMarks = true;
    allRowsThatTheFirstOwnerTookStay(true, Copied.BEFORE, lost);
  }

  @ParameterizedTest
  @EnumSource
  void soDoTheyUnderThreeCoordinators(Lost lost) throws IOException {
    layout = _ -> {};
    allRowsThatTheFirstOwnerTookStay(true, Copied.BEFORE, lost);
  }

  private Region startWriting() {
    stage = new Stage(1, Duration.ofHours(1), layout);
    if (omitsMarks) {
      stage.cluster.omitFlushMarks();
    }
    client = new TextClient(stage.world, stage.cluster);
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    client.untilDecided(() -> client.write(DATABASE, line(0)));
    write(1);
    stage.world.runFor(Duration.ofMillis(200));
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    return stage.state().regions().ofTable(table).getFirst();
  }

  private void write(long value) {
    if (writing) {
      client
          .write(DATABASE, line(value))
          .thenAccept(answer -> {
            if (answer.succeeded()) {
              acknowledged.add(value);
            }
          });
      stage.world.schedule(Duration.ofMillis(2), () -> write(value + 1));
    }
  }

  private static String line(long value) {
    return "t,k=k%d v=%di 1".formatted(value, value);
  }
}
