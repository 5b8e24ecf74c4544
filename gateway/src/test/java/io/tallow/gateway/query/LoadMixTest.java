package io.tallow.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Door;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cores that are mostly idle carry a load. When its mix changes, the door must still let it in. */
final class LoadMixTest {
  private static final long MILLI = 1_000_000;

  enum Change {
    NONE,
    LARGER_WRITES,
    LARGER_FARM_QUERIES,
    SLOWER_DISKS
  }

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final Door door = new Door(loop, 2);
  private final PriorityQueue<Long> coresFreeAt = new PriorityQueue<>(List.of(0L, 0L, 0L, 0L));
  private final List<CompletableFuture<?>> watched = new ArrayList<>();
  private Change change = Change.NONE;

  @ParameterizedTest
  @EnumSource
  void aDashboardOverAllFarmsIsStillAnswered(Change next) {
    startSmallRequests("north");
    every(5000, () -> IntStream.range(0, 12).forEach(_ -> watched.add(ask("north", true, 60))));

    assertStaysCarried(() -> change = next);
  }

  @ParameterizedTest
  @EnumSource
  void steadyHeavyQueriesOutliveOneBurst(Change next) {
    startSmallRequests("other");
    every(100, () -> watched.add(ask("north", true, 25)));

    assertStaysCarried(() -> {
      IntStream.range(0, 8).forEach(_ -> ask("north", true, 25));
      change = next;
    });
  }

  @ParameterizedTest
  @EnumSource
  void heavyQueriesThatBeginWithABurstAreCarriedInTheEnd(Change next) {
    startSmallRequests("other");
    world.runFor(Duration.ofSeconds(30));
    IntStream.range(0, 8).forEach(_ -> ask("north", true, 25));
    every(100, () -> watched.add(ask("north", true, 25)));
    world.runFor(Duration.ofSeconds(2));
    change = next;

    world.runFor(Duration.ofSeconds(30));
    assertCarried();
  }

  /** So it is on a cold cluster with too few cores, where live requests wait at the door too. */
  @Test
  void underOverloadEveryTableStillAnswersAWideQuery() {
    coresFreeAt.poll();
    coresFreeAt.poll();
    every(10, () -> write("north", 25));
    Set<Integer> answered = new HashSet<>();
    every(
        5,
        () -> {
          int table = world.random().nextInt(40);
          ask("north", true, 10).thenRun(() -> answered.add(table));
        });

    for (int stretch = 0; stretch < 4; stretch++) {
      answered.clear();
      world.runFor(Duration.ofSeconds(30));
      assertThat(answered).hasSize(40);
    }
  }

  private void assertStaysCarried(Runnable event) {
    world.runFor(Duration.ofSeconds(20));
    assertCarried();
    event.run();
    world.runFor(Duration.ofSeconds(10));
    assertCarried();
  }

  private void assertCarried() {
    watched.clear();
    world.runFor(Duration.ofSeconds(60));
    assertThat(watched)
        .isNotEmpty()
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isEmpty();
  }

  private void startSmallRequests(String tenant) {
    every(330, () -> ask(tenant, false, 1));
    every(250, () -> ask(tenant, false, change == Change.LARGER_FARM_QUERIES ? 100 : 2));
    every(300, () -> write(tenant, 1));
    every(200, () -> write(tenant, change == Change.LARGER_WRITES ? 60 : 1));
  }

  private void write(String tenant, int millis) {
    Duration sync = Duration.ofMillis(change == Change.SLOWER_DISKS ? 60 : 1);
    door.admit(Job.unmetered(loop, tenant), Kind.WRITE)
        .thenCompose(pass -> work(millis).thenCompose(_ -> loop.sleep(sync)).thenRun(pass::finish));
  }

  private CompletableFuture<?> ask(String tenant, boolean isWide, int millis) {
    Job job = Job.unmetered(loop, tenant);
    var admission = new Admission(door, job, isWide ? "wide" : "small");
    return admission
        .enter()
        .thenRun(admission::hasItsTurn)
        .thenCompose(_ ->
            CompletableFuture.allOf(
                Stream.ofNullable(admission.scan(isWide)).toArray(CompletableFuture<?>[]::new)))
        .thenCompose(_ -> work(millis))
        .thenRun(() -> job.usedElsewhere(millis * MILLI))
        .whenComplete((_, failure) -> admission.end(failure == null));
  }

  private CompletableFuture<?> work(int millis) {
    long doneAt = Math.max(coresFreeAt.remove(), loop.nanoTime()) + millis * MILLI;
    coresFreeAt.add(doneAt);
    return loop.sleep(Duration.ofNanos(doneAt - loop.nanoTime()));
  }

  private void every(int millis, Runnable request) {
    loop.schedule(
        Duration.ofMillis(millis),
        () -> {
          every(millis, request);
          request.run();
        });
  }
}
