package io.tallow.wire.fair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.fair.Window.Place;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final World world = new World(1);
  private final Loop loop = world.machine("node").boot().loop();
  private final Window window = new Window(loop, 2, "busy");

  @Test
  void aLineLeavesRoomForAnotherTenantAndForAnotherKind() {
    window.resize(8);

    assertThat(enter("flood", Kind.BACKLOG, 20)).filteredOn(CompletableFuture::isDone).hasSize(4);
    assertThat(enter("flood", Kind.WRITE)).isCompleted();
    assertThat(enter("newcomer", Kind.BACKLOG)).isCompleted();
  }

  @Test
  void linesTakeTurnsAtWhatIsSharedOut() {
    window.shareOut(3);
    var clients = enter("clients", Kind.WRITE, 10);
    var alert = enter("alerts", Kind.WRITE);

    assertThat(clients).filteredOn(CompletableFuture::isDone).hasSize(3);
    assertThat(alert).isNotDone();
    clients.get(0).join().release();
    clients.get(1).join().release();
    assertThat(alert).isCompleted();
  }

  @Test
  void theLongestOfManyLinesGetsMorePlaces() {
    window.resize(0);
    var large = enter("large", Kind.WRITE, 400);
    var small = IntStream.range(0, 20).mapToObj(i -> enter("small " + i, Kind.WRITE, 5)).toList();
    window.resize(40);

    assertThat(large).filteredOn(CompletableFuture::isDone).hasSizeGreaterThan(10);
    assertThat(small).allMatch(line -> line.getFirst().isDone());
  }

  @Test
  void linesTakeTurns() {
    window.resize(1);
    var flood = enter("flood", Kind.WRITE, 20);
    var other = enter("other", Kind.WRITE);

    flood.get(0).resultNow().release();
    flood.get(1).resultNow().release();

    assertThat(other).isCompleted();
  }

  @Test
  void aLongLineServesItsOldestWriteAndItsNewestQuery() {
    var writes = enter("north", Kind.WRITE, 3);
    var queries = enter("north", Kind.QUERY, 3);
    world.runFor(Duration.ofSeconds(1));

    writes.getFirst().resultNow().release();
    queries.getFirst().resultNow().release();

    assertThat(writes).map(CompletableFuture::isDone).containsExactly(true, true, false);
    assertThat(queries).map(CompletableFuture::isDone).containsExactly(true, false, true);
  }

  @Test
  void aPassingLineKeepsItsOrderForASecond() {
    var queries = enter("north", Kind.QUERY, 4);
    world.runFor(Duration.ofMillis(500));
    window.expectPassingLines();

    queries.getFirst().resultNow().release();
    assertThat(queries).map(CompletableFuture::isDone).containsExactly(true, true, false, false);

    world.runFor(Duration.ofMillis(600));
    queries.get(1).resultNow().release();
    assertThat(queries).map(CompletableFuture::isDone).containsExactly(true, true, false, true);
  }

  @Test
  void aPlaceIsHeldForAsLongAsItsWorkLasts() {
    var hanging = new CompletableFuture<String>();
    window.run(job("north"), Kind.WRITE, 1, LONGEST_WAIT, () -> hanging);
    var refused = enter("north", Kind.WRITE);
    world.runFor(Duration.ofMillis(1900));
    var next = enter("north", Kind.WRITE);
    assertThat(refused).isNotDone();

    world.runFor(Duration.ofSeconds(1));
    assertThat(TallowException.of(refused.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(next).isNotDone();

    hanging.complete("stored");
    assertThat(next).isCompleted();
  }

  @Test
  void aStoppedRequestLeavesWithoutStarting() {
    enter("north", Kind.WRITE);
    Job job = job("north");
    var write = window.run(job, Kind.WRITE, 1, LONGEST_WAIT, () -> completedFuture("stored"));

    job.close();
    world.runFor(Duration.ofMillis(1));

    assertThat(TallowException.of(write.exceptionNow()).code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(window.hasWaiters()).isFalse();
  }

  @Test
  void cancellingReachesTheWaitOrTheWork() {
    var work = new CompletableFuture<String>();
    var running = window.run(job("north"), Kind.QUERY, 1, LONGEST_WAIT, () -> work);
    var waiting = window.run(job("north"), Kind.QUERY, 1, LONGEST_WAIT, CompletableFuture::new);

    waiting.cancel(false);
    running.cancel(false);

    assertThat(work).isCancelled();
    assertThat(window.held()).isZero();
  }

  @Test
  void spreadQueriesGoFirstAndInOrderUntilTheyHoldHalf() {
    window.resize(0);
    var small = enter("north", Kind.QUERY, 3);
    var spread = enter("south", Kind.SPREAD_QUERY, 2);
    var ofAnother = enter("west", Kind.SPREAD_QUERY, 2);
    world.runFor(Duration.ofMillis(100));

    window.resize(1);
    assertThat(spread.getFirst()).isCompleted();
    window.resize(2);
    assertThat(small.getLast()).isCompleted();

    spread.getFirst().join().release();
    assertThat(ofAnother.getFirst()).isCompleted();
    assertThat(small).filteredOn(CompletableFuture::isDone).hasSize(1);
  }

  private Job job(String tenant) {
    return Job.unmetered(loop, tenant);
  }

  private CompletableFuture<Place> enter(String tenant, Kind kind) {
    return window.enter(job(tenant), kind, 1, LONGEST_WAIT);
  }

  private List<CompletableFuture<Place>> enter(String tenant, Kind kind, int count) {
    return Stream.generate(() -> enter(tenant, kind)).limit(count).toList();
  }
}
