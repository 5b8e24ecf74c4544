package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.Result;
import io.tallow.procedure.Status;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** On an idle leader all steps share one entry, so no commit can set the vote off. */
  @Test
  void oneThatGetsAVoteDuringItsRemovalStays() {
    var wasAsked = new AtomicBoolean();
    stage.consensus.countsAnArbiter = () -> wasAsked.getAndSet(true);

    Result removal = stage.run(REMOVAL);

    assertThat(removal.status()).as("it had passed its first check").isEqualTo(Status.ROLLED_BACK);
    assertThat(removal.failure().message()).contains("count on the arbiter's vote");
    assertThat(stage.state().node("arbiter").draining()).isFalse();
  }

  @Test
  void oneThatVotesStays() {
    stage.consensus.countsAnArbiter = () -> true;

    assertThat(stage.run(REMOVAL).failure().message()).contains("count on the arbiter's vote");

    assertThat(stage.state().node("arbiter").draining()).isFalse();
  }
}
