package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A query that may run for minutes is still refused within 4 s if it can only wait. */
final class PatienceTest {
  private final Stage stage = new Stage(1);
  private final Machine owner = stage.owner(stage.region());

  enum Outage {
    KILLED,
    STALLED,
    WITHOUT_DISKS
  }

  @Test
  void aQueryThatNeedsTheCoordinatorsGoesAroundACutFromThem() {
    leaveAChangePending();
    stage.cut(stage.cluster.machines(Role.STORAGE), Role.COORDINATOR);

    assertThat(query()).isCompletedWithValue(null);
  }

  @Test
  void aQueryWaitsOnlyBrieflyForCoordinatorsThatNoStorageNodeReaches() {
    leaveAChangePending();
    stage.world.links().allowRelays(false);
    stage.cut(stage.cluster.machines(Role.STORAGE), Role.COORDINATOR);

    assertRefusals();
  }

  @ParameterizedTest
  @EnumSource
  void aQueryWaitsOnlyBrieflyForARegionThatNobodyCanFailOver(Outage outage) {
    stage.world.links().allowRelays(false);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::pause);
    switch (outage) {
      case KILLED -> owner.kill();
      case STALLED -> owner.pause();
      case WITHOUT_DISKS -> stage.cut(List.of(owner), Role.DISK);
    }

    assertRefusals();
  }

  private void assertRefusals() {
    for (int i = 0; i < 5; i++) {
      assertThat(query()).isCompletedWithValue(ErrorCode.UNAVAILABLE);
    }
  }

  /**
   * How a query stands 4 s after it began: with its error, with null for an answer, or not done.
   */
  private CompletableFuture<ErrorCode> query() {
    Router router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
    TableView table =
        router.mirror().current().databases().get(Stage.DATABASE).tables().get("fleet");
    CompletableFuture<ErrorCode> outcome =
        CompletableFuture.completedFuture(Duration.ofMinutes(10))
            .thenComposeAsync(limit -> stage.client.scan(router, table, null, limit), router.loop())
            .handle((_, failure) -> failure == null ? null : TallowException.of(failure).code());
    stage.world.runUntil(outcome::isDone, Duration.ofSeconds(4));
    return outcome;
  }

  /** Its regions then ask the coordinators before each answer (S6). */
  private void leaveAChangePending() {
    stage.hold("commit", true);
    stage.change(Stage.addColumn("pitch"));
    stage.until("the change waits", () -> stage.isAt("alter_table", "commit"));
    stage.world.runFor(Duration.ofMillis(100));
    assertThat(stage.state().catalog().tables())
        .anyMatch(table -> table.mark() != RegionSpec.Mark.NONE);
  }
}
