package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tallow.model.SessionLock;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.LockHolder.Outcome;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

  @Test
  void locksThatAreGrantedAfterAWaitKeepToTheLimit() {
    List<SessionLock> shared = IntStream.range(0, 1000).mapToObj(key -> lock(key, false)).toList();
    take(1, false);
    for (int holder = 2; holder < 14; holder++) {
      assertThat(set(holder, 1, shared, false)).isEqualTo(Outcome.WAITING);
    }

    set(1, 2, List.of(), true);

    assertThat(stage.state().sessionLocks().count()).isEqualTo(10_000);
    assertThatThrownBy(() -> set(13, 1, shared, false)).hasMessageContaining("too many locks");
  }

  @Test
  void layersOfWaitersCostTheLeaderLittle() {
    askAll(0, 1, List.of(lock(1, false)), Outcome.HELD);
    askAll(1, 1, List.of(lock(2, false)), Outcome.HELD);
    askAll(1, 2, List.of(lock(2, false), lock(1, true)), Outcome.WAITING);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    askAll(2, 1, List.of(lock(2, true)), Outcome.WAITING);

    // Unlike time, this measure of work does not depend on the machine.
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(500L << 20);
    assertThat(set(1, 2, List.of(lock(1, false), lock(2, true)), true)).isEqualTo(Outcome.DEADLOCK);
  }

  @Test
  void onlyTheSecondOfTwoThatWantTheirSharedLockAloneIsDeadlocked() {
    List<SessionLock> both = List.of(lock(1, false), lock(1, true));
    set(1, 1, List.of(lock(1, false)), false);
    set(2, 1, List.of(lock(1, false)), false);

    assertThat(set(1, 2, both, true)).isEqualTo(Outcome.WAITING);
    assertThat(set(2, 2, both, true)).isEqualTo(Outcome.DEADLOCK);
  }

  private static SessionLock lock(int key, boolean exclusive) {
    return new SessionLock(1, "advisory " + key, exclusive);
  }

  private void askAll(int layer, long sequence, List<SessionLock> locks, Outcome expected) {
    IntStream.rangeClosed(1, 500)
        .mapToObj(each -> new LockHolder(500L * layer + each, "gateway", "root", sequence, locks))
        .map(holder -> stage.ask(new CoordinatorRequest.SetLocks(holder, false, 0)))
        .toList()
        .forEach(reply -> assertThat(stage.await(reply).outcome()).isEqualTo(expected));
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
