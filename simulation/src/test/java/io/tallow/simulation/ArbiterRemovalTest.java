package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An arbiter has registered, and is down. */
final class ArbiterRemovalTest {
  private static final Operation REMOVAL = new Operation.RemoveNode("arbiter");

  private final Stage stage = new Stage(1);

  @BeforeEach
  void register() {
    var arbiter =
        new NodeIdentity(
            "arbiter", Role.ARBITER, "host-1", stage.world.machine("arbiter").address(), 1);
    stage.await(stage.ask(new CoordinatorRequest.Register(arbiter)));
    stage.world.runFor(Duration.ofSeconds(3));
  }

  @Test
  void withoutAVoteItIsForgotten() {
    assertThat(stage.run(REMOVAL).failure()).isNull();

    assertThat(stage.state().findNode("arbiter")).isNull();
  }

  @Test
  void oneThatVotesStays() {
    stage.consensus.countsAnArbiter = true;

    assertThat(stage.run(REMOVAL).failure().message()).contains("count on the arbiter's vote");

    assertThat(stage.state().node("arbiter").draining()).isFalse();
  }
}
