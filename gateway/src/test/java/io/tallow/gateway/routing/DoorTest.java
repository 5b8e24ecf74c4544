package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A door before a cluster that serves requests in order, also those that nobody waits for. */
class DoorTest {
  private static final Duration SERVICE_TIME = Duration.ofMillis(5);
  private static final long REFUSED = -1;

  private final World world = new World(1);
  private final Machine machine = world.machine("gateway");
  private final Loop loop = machine.boot().loop();
  private final Door door = new Door(loop, 2);
  private long serverFreeAt;

  @Test
  void threeTimesTheCapacityStillGetsTheCapacity() {
    var offered = offer(18_000, SERVICE_TIME.dividedBy(3), () -> write("greedy"));
    long inTime = served(offered).filter(millis -> millis < Router.PATIENCE.toMillis()).count();

    assertThat(inTime).isGreaterThan(5900);
    assertThat(world.await(write("quiet"))).isBetween(0L, 100L);
  }

  @Test
  void underOverloadTheQueriesThatAreAnsweredAreAnsweredQuickly() {
    var offered =
        offer(6000, SERVICE_TIME.dividedBy(3), () -> ask("greedy", Kind.QUERY, this::serve));

    assertThat(served(offered).filter(millis -> millis < 100)).hasSizeGreaterThan(1900);
  }

  @Test
  void aBurstIsAdmittedWhole() {
    var offered = offer(500, Duration.ZERO, () -> write("sudden"));

    assertThat(offered).allMatch(write -> world.await(write) != REFUSED);
  }

  @Test
  void aBurstOfWritesGoesInTogetherThoughQueriesAreLate() {
    world.await(ask("north", Kind.QUERY, this::serve));
    Supplier<CompletableFuture<?>> slow = () -> loop.sleep(Duration.ofMillis(100));
    offer(200, Duration.ofMillis(5), () -> ask("north", Kind.QUERY, slow));

    var burst = offer(16, Duration.ZERO, () -> ask("north", Kind.WRITE, slow));

    assertThat(burst).allMatch(write -> world.await(write) == 100);
  }

  @Test
  void aPauseIsNotOverload() {
    var offered = offer(40, Duration.ZERO, () -> write("north"));
    machine.pause();
    world.runFor(Duration.ofSeconds(1));
    machine.resume();
    offered.addAll(offer(100, Duration.ZERO, () -> write("north")));

    assertThat(offered).allMatch(write -> world.await(write) != REFUSED);
  }

  @Test
  void aWaitForAFailoverDoesNotNarrowTheDoor() {
    Supplier<CompletableFuture<?>> quick = () -> loop.sleep(SERVICE_TIME);
    offer(100, Duration.ZERO, () -> ask("north", Kind.WRITE, quick)).forEach(world::await);
    var widened = door.metrics();

    Job job = Job.unmetered(loop, "north");
    job.waitedForOwner();
    world.await(
        door.admit(job, Kind.WRITE)
            .thenCompose(pass -> loop.sleep(Duration.ofMillis(200)).thenRun(pass::finish)));

    assertThat(door.metrics()).isEqualTo(widened);
  }

  @Test
  void requestsThatWaitForAnOwnerGiveUpTheirPlaces() {
    for (int i = 0; i < 100; i++) {
      Job job = Job.unmetered(loop, "north");
      loop.execute(() -> door.admit(job, Kind.WRITE).thenRunAsync(job::waitedForOwner, loop));
    }
    world.runFor(Duration.ofMillis(1));

    assertThat(world.await(write("north"))).isBetween(0L, 10L);
  }

  @Test
  void aDistantClusterIsNotTakenForABusyOne() {
    Supplier<CompletableFuture<?>> distant = () -> loop.sleep(Duration.ofMillis(100));
    var offered = offer(5000, Duration.ofMillis(1), () -> ask("north", Kind.WRITE, distant));

    assertThat(offered.subList(3000, 5000)).allMatch(write -> world.await(write) / 50 == 2);
  }

  @Test
  void requestsForAStuckNodeDoNotHoldUpTheOthers() {
    var offered =
        offer(
            300,
            SERVICE_TIME.multipliedBy(2),
            () -> {
              ask("north", Kind.WRITE, CompletableFuture::new);
              return write("north");
            });

    assertThat(served(offered.subList(100, 300)).filter(millis -> millis < 100))
        .hasSizeGreaterThan(195);
  }

  @Test
  void backlogsGetWhatLiveRequestsLeave() {
    int[] backlogs = new int[1];
    for (int i = 0; i < 16; i++) {
      keepSending("tenant " + i, Kind.BACKLOG, SERVICE_TIME.multipliedBy(4), backlogs);
    }
    var live = offer(2000, SERVICE_TIME.multipliedBy(2), () -> write("north"));

    assertThat(served(live).filter(millis -> millis < 100)).hasSizeGreaterThan(1950);
    assertThat(backlogs[0]).as("of 500 that there is time for").isGreaterThan(250);
  }

  @Test
  void collectorsThatAreAllBehindCatchUpThoughLiveRequestsAreLate() {
    Supplier<CompletableFuture<?>> slow = () -> loop.sleep(Duration.ofMillis(200));
    write("north");
    List<CompletableFuture<Long>> backlogs = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      ask("north", Kind.WRITE, i % 2 == 0 ? slow : this::serve);
      if (i % 4 == 0) {
        backlogs.add(ask("tenant " + i % 80, Kind.BACKLOG, slow));
      }
      world.runFor(SERVICE_TIME.multipliedBy(2));
    }

    assertThat(backlogs).allMatch(backlog -> world.await(backlog) != REFUSED);
  }

  @Test
  void oneTenantsWideQueriesGetWhatLiveRequestsLeave() {
    int[] wide = new int[1];
    for (int i = 0; i < 16; i++) {
      keepSending("greedy", Kind.WIDE_QUERY, SERVICE_TIME.multipliedBy(12), wide);
    }

    var live = offer(2000, SERVICE_TIME.multipliedBy(2), () -> write("north"));

    assertThat(served(live).filter(millis -> millis < 100)).hasSizeGreaterThan(1800);
    assertThat(wide[0]).as("of 166 that there is time for").isGreaterThan(20);
  }

  /** The cluster is 70% busy, and the writes on the clock's tick are late in every second. */
  @Test
  void aTenantsUsualWideQueriesDoNotPayForBurstsOfWrites() {
    List<CompletableFuture<Long>> wide = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      offer(140, Duration.ZERO, () -> write("north"));
      world.runFor(Duration.ofMillis(300));
      wide.addAll(
          offer(
              second == 59 ? 6 : 2,
              Duration.ZERO,
              () -> ask("north", Kind.WIDE_QUERY, () -> loop.sleep(Duration.ofMillis(40)))));
      world.runFor(Duration.ofMillis(700));
    }

    assertThat(served(wide).filter(millis -> millis < 300)).hasSameSizeAs(wide);
  }

  @Test
  void manyTenantsThatAreBehindShareWakeUps() {
    int[] inside = new int[2];
    Supplier<CompletableFuture<?>> work =
        () -> {
          inside[1] = Math.max(inside[1], ++inside[0]);
          return serve().thenRun(() -> inside[0]--);
        };
    List<CompletableFuture<Long>> offered = new ArrayList<>();
    for (int i = 0; i < 450; i++) {
      offered.add(ask("tenant " + i % 30, Kind.WRITE, work));
    }

    assertThat(offered).allMatch(write -> world.await(write) != REFUSED);
    assertThat(inside[1]).isGreaterThan(64);
  }

  private void keepSending(String tenant, Kind kind, Duration cost, int[] count) {
    ask(tenant, kind, () -> serve(cost))
        .thenAccept(millis -> {
          count[0] += millis == REFUSED ? 0 : 1;
          keepSending(tenant, kind, cost, count);
        });
  }

  private List<CompletableFuture<Long>> offer(
      int count, Duration gap, Supplier<CompletableFuture<Long>> request) {
    List<CompletableFuture<Long>> offered = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      offered.add(request.get());
      world.runFor(gap);
    }
    return offered;
  }

  private static Stream<Long> served(List<CompletableFuture<Long>> offered) {
    return offered.stream().map(each -> each.getNow(REFUSED)).filter(millis -> millis != REFUSED);
  }

  private CompletableFuture<Long> write(String tenant) {
    return ask(tenant, Kind.WRITE, this::serve);
  }

  /** Gives the milliseconds until the answer. */
  private CompletableFuture<Long> ask(
      String tenant, Kind kind, Supplier<CompletableFuture<?>> work) {
    long start = loop.nanoTime();
    return door.admit(Job.unmetered(loop, tenant), kind)
        .thenCompose(pass -> work.get().thenRun(pass::finish))
        .handle((_, failure) -> {
          if (failure == null) {
            return (loop.nanoTime() - start) / 1_000_000;
          }
          assertThat(TallowException.of(failure).code()).isEqualTo(ErrorCode.OVERLOADED);
          return REFUSED;
        });
  }

  private CompletableFuture<?> serve() {
    return serve(SERVICE_TIME);
  }

  private CompletableFuture<?> serve(Duration cost) {
    serverFreeAt = Math.max(serverFreeAt, loop.nanoTime()) + cost.toNanos();
    return loop.sleep(Duration.ofNanos(serverFreeAt - loop.nanoTime()));
  }
}
