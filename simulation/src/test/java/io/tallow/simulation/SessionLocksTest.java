package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.SessionLock;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.LockHolder.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections' locks through failures, as the leader keeps them (S21). */
final class SessionLocksTest {
  private static final List<SessionLock> LOCK = List.of(new SessionLock(1, "advisory 7", true));
  private static final Duration PAST_EXPIRY = Duration.ofSeconds(12);

  private final Stage stage = new Stage(1);

  @BeforeEach
  void quieten() {
    stage.stopLoad();
  }

  @Test
  void aLockOutlastsTheLeader() {
    assertThat(take(1, false)).isEqualTo(Outcome.HELD);
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    for (int second = 0; second < PAST_EXPIRY.toSeconds(); second++) {
      assertThat(take(2, false)).isEqualTo(Outcome.WAITING);
      assertThat(take(1, true)).isEqualTo(Outcome.HELD);
      stage.world.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void aSilentHolderLosesItsLockAndCanChangeNothing() {
    take(1, false);
    stage.world.runFor(PAST_EXPIRY);

    assertThat(take(2, false)).isEqualTo(Outcome.HELD);
    assertThat(take(1, true)).isEqualTo(Outcome.LOST);
    assertThatThrownBy(() -> stage.await(addColumnAs(1))).hasMessageContaining("lost its locks");
    stage.await(addColumnAs(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextHolderWaitsForTheLastOnesChange(boolean releases) {
    take(1, false);
    stage.hold("commit", true);
    var changed = addColumnAs(1);
    stage.until("the change waits", () -> stage.isAt("alter_table", "commit"));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    if (releases) {
      assertThat(set(1, 2, List.of(), true)).isEqualTo(Outcome.WAITING);
    }
    stage.world.runFor(PAST_EXPIRY);
    assertThat(take(2, false)).isEqualTo(Outcome.WAITING);

    stage.hold("commit", false);
    stage.await(changed);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(take(2, false)).isEqualTo(Outcome.HELD);
    assertThat(stage.state().history().all().getLast().statements()).containsExactly("ALTER");
  }

  @Test
  void aLateRequestReleasesNothing() {
    set(1, 3, LOCK, false);
    set(1, 2, List.of(), true);
    assertThat(take(2, false)).isEqualTo(Outcome.WAITING);
  }

  @Test
  void aLateRequestTakesNothing() {
    take(1, false);
    set(1, 2, List.of(), true);
    take(1, false);
    assertThat(take(2, false)).isEqualTo(Outcome.HELD);
  }

  private CompletableFuture<CoordinatorRequest.Changed> addColumnAs(long holder) {
    return stage.ask(
        new CoordinatorRequest.ChangeSchema(
            Stage.addColumn("added"),
            "key " + holder,
            0,
            null,
            false,
            Author.of("root", List.of("ALTER"), holder)));
  }

  private Outcome take(long holder, boolean hasHeld) {
    return set(holder, 1, LOCK, hasHeld);
  }

  private Outcome set(long holder, long sequence, List<SessionLock> locks, boolean hasHeld) {
    var request =
        new CoordinatorRequest.SetLocks(
            new LockHolder(holder, "gateway", "root", sequence, locks), hasHeld, 0);
    return stage.await(stage.ask(request)).outcome();
  }
}
