package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Tagged;
import io.tallow.wire.Briefing;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An heir's orders only name the schema, and the heir may have missed changes to it (S2). */
final class NamedSchemasTest {
  private Stage stage;

  /** For each call that opens the region, whether it had the whole schema. */
  private final List<Boolean> wereWhole = new ArrayList<>();

  /** A new owner tells its own heir of the schema that it has made of its orders. */
  private final List<TableSchema> passedOn = new ArrayList<>();

  @ParameterizedTest(name = "{0} changes missed")
  @CsvSource({"0, false", "1, false", "2, true", "3, true"})
  void theNewOwnerHasThePresentSchemaWhateverItMissed(int missed, boolean needsItWhole) {
    begin(new Stage(1));
    stage.cluster.holdStorageRequests(Brief.class::isInstance);
    rename(missed);

    failOver();

    assertThat(passedOn).containsOnly(stage.schema("fleet"));
    assertThat(wereWhole).isEqualTo(needsItWhole ? List.of(false, true) : List.of(false));
  }

  @ParameterizedTest(name = "{0} changes")
  @ValueSource(ints = {2, 5})
  void anHeirSoonHearsOfChangesThatItsOrdersWouldNotBring(int changes) {
    begin(new Stage(1));
    rename(changes);
    stage.world.runFor(Duration.ofMillis(600));

    failOver();

    assertThat(wereWhole).containsExactly(false);
    assertThat(passedOn).containsOnly(stage.schema("fleet"));
  }

  @Test
  void aChangeThatIsUnfinishedAtTheKillNeedsNoWholeSchema() {
    begin(new Stage(1));
    stage.cluster.holdStorageRequests(Brief.class::isInstance);
    rename(1);
    stage.hold("commit", true);
    var change = stage.change(Stage.addColumn("late"));
    stage.until("it is marked", () -> stage.isAt("alter_table", "commit"));

    failOver();

    assertThat(wereWhole).containsExactly(false);
    assertThat(passedOn).containsOnly(stage.schema("fleet"));
    stage.hold("commit", false);
    stage.await(change);
    stage.settle();
  }

  @Test
  void duringAnUpgradeNodesAreSentNothingNew() {
    stage = Stage.heldAtVersion(6);
    List<Integer> versions = new ArrayList<>();
    stage.cluster.rewriteStorageRequests(request -> {
      if (request instanceof ApplyRegions || request instanceof Brief) {
        versions.add(Tagged.versionNeededBy(request));
      }
      return request;
    });
    begin(stage);
    rename(2);
    stage.owner(stage.region()).kill();
    stage.world.runFor(Duration.ofSeconds(10));

    stage.settle();
    assertThat(versions).isNotEmpty().allMatch(version -> version <= 6);
  }

  private void begin(Stage begun) {
    stage = begun;
    stage.await(stage.change(Stage.addColumn("name0")));
    stage.world.runFor(Duration.ofSeconds(20));
  }

  /** Each version has as many columns as the last, so only the version tells them apart. */
  private void rename(int times) {
    for (int i = 0; i < times; i++) {
      AlterAction action =
          i % 2 == 0
              ? new AlterAction.RenameColumn("name" + i / 2, "name" + (i / 2 + 1))
              : new AlterAction.SetTtl(Duration.ofDays(100 + i).toNanos());
      stage.await(stage.change(Stage.alter(action)));
    }
  }

  private void failOver() {
    Region region = stage.region();
    Machine owner = stage.owner(region);
    owner.kill();
    stage.cluster.holdStorageRequests(_ -> false);
    stage.cluster.rewriteStorageRequests(request -> {
      if (request instanceof ApplyRegions orders && stage.now(region).tenure().confirmedAt() == 0) {
        orders.specs().stream()
            .filter(spec -> spec.regionId() == region.id())
            .forEach(spec ->
                wereWhole.add(spec.schema().columns().equals(stage.schema("fleet").columns())));
      } else if (request instanceof Brief brief) {
        for (Briefing briefing : brief.briefings()) {
          if (briefing.regionId() == region.id() && briefing.schema() != null) {
            passedOn.add(briefing.schema());
          }
        }
      }
      return request;
    });
    stage.until("its new owner has an heir", () -> !passedOn.isEmpty());
    assertThat(stage.now(region).lease()).isEqualTo(region.heir());
    stage.awaitService();
  }
}
