package io.tallow.wire.fair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FairQueueTest {
  private static final long MILLI = 1_000_000;

  private final World world = new World(1);
  private final Loop loop = world.machine("node").boot().loop();
  private final FairQueue queue = new FairQueue(loop, 1, () -> {});
  private long served;

  @Test
  void tenantsShareByWhatTheirTurnsCost() {
    keepBusy(job("dear"), 9 * MILLI);
    Job cheap = job("cheap");
    keepBusy(cheap, MILLI);
    long total = serve(1000);
    assertThat((double) cheap.usedNanos() / total).isBetween(0.48, 0.52);
  }

  @Test
  void tenantsThatAskOneAtATimeKeepTheirDebtBetweenRequests() {
    Job cheap = job("cheap");
    keepBusy(cheap, MILLI);
    for (int i = 0; i < 9; i++) {
      askInTurn("dear " + i, 10 * MILLI);
    }
    long total = serve(2000);
    assertThat((double) cheap.usedNanos() / total).isBetween(0.1, 0.2);
  }

  @Test
  @ExpectedToFail(
      value = "a tenant saves nothing up, so each turn puts it behind the others",
      withExceptions = AssertionError.class)
  void aModestTenantsShortTurnsDoNotWaitForManyTenantsLongOnes() {
    for (int i = 0; i < 50; i++) {
      keepBusy(job("dear " + i), 8 * MILLI);
    }
    serve(1010);
    Job modest = job("modest");
    keepBusy(modest, MILLI);

    serve(10);

    assertThat(modest.usedNanos()).isEqualTo(10 * MILLI);
  }

  @Test
  void anIdleTenantSavesNothingUp() {
    keepBusy(job("busy"), MILLI);
    serve(1000);
    Job late = job("late");
    keepBusy(late, MILLI);

    serve(100);

    assertThat(late.usedNanos()).isBetween(49 * MILLI, 51 * MILLI);
  }

  @Test
  @ExpectedToFail(
      value = "each of the other tenants may use as much before that tenant's next turn",
      withExceptions = AssertionError.class)
  void oneSlowTurnAmongHundredsOfTenantsDoesNotStallAWriterForSeconds() {
    for (int i = 0; i < 800; i++) {
      keepBusy(job("reader " + i), MILLI / 5);
    }
    Job writer = job("writer");
    queue.add(
        writer,
        turn -> {
          keepBusy(writer, MILLI / 5);
          turn.end(10 * MILLI);
        });

    while (served < 3000 * MILLI) {
      serve(1);
    }

    assertThat(writer.usedNanos()).isPositive();
  }

  @Test
  void aDebtIsForgottenOnceNobodyWaits() {
    queue.add(job("dear"), turn -> turn.end(1000 * MILLI));
    serve(1);
    assertThat(queue.usedBy("dear")).isEqualTo(queue.usedBy("new"));
  }

  @Test
  void manyRequestsEarnATenantNoMore() {
    for (int i = 0; i < 100; i++) {
      keepBusy(job("many"), MILLI);
    }
    Job only = job("one");
    keepBusy(only, MILLI);
    long total = serve(1000);
    assertThat((double) only.usedNanos() / total).isBetween(0.48, 0.52);
  }

  @Test
  void theLargestOfManyTenantsGetsMoreButNoMoreThanHalf() {
    List<Job> large = Stream.generate(() -> job("large")).limit(80).toList();
    large.forEach(job -> keepBusy(job, MILLI));
    for (int i = 0; i < 20; i++) {
      keepBusy(job("small " + i), MILLI);
    }
    long total = serve(2000);
    assertThat((double) large.stream().mapToLong(Job::usedNanos).sum() / total).isBetween(0.4, 0.5);
  }

  @Test
  void aSmallRequestPassesItsOwnTenantsLargeOnes() {
    for (int i = 0; i < 5; i++) {
      keepBusy(job("north"), MILLI);
    }
    serve(500);
    Job small = job("north");
    queue.add(small, turn -> turn.end(1));
    assertThat(queue.poll().job).isSameAs(small);
  }

  @Test
  void onceSmallRequestsHaveWaitedLongTheNewestBeginsFirst() {
    Job oldest = job("north");
    queue.add(oldest, turn -> turn.end(1));
    queue.add(job("north"), turn -> turn.end(1));
    world.runFor(Duration.ofMillis(100));
    queue.add(job("north"), turn -> turn.end(1));
    FairQueue.Turn first = queue.poll();
    assertThat(first.job).isSameAs(oldest);

    world.runFor(Duration.ofMillis(200));
    Job newest = job("north");
    queue.add(newest, turn -> turn.end(1));
    first.end(1);
    assertThat(queue.poll().job).isSameAs(newest);
  }

  @Test
  void aStreamOfSmallRequestsDoesNotStarveALargeOne() {
    Job large = job("north");
    large.use(100 * MILLI);
    keepBusy(large, MILLI);
    for (int i = 0; i < 100; i++) {
      queue.add(job("north"), turn -> turn.end(MILLI));
    }
    serve(100);
    assertThat(large.usedNanos()).isBetween(145 * MILLI, 155 * MILLI);
  }

  @Test
  void ofLikeRequestsTheOldestGoesOn() {
    List<Job> jobs = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      jobs.add(job("north"));
      jobs.getLast().use(64 * MILLI);
      keepBusy(jobs.getLast(), MILLI);
      world.runFor(Duration.ofMillis(1));
    }
    serve(100);
    assertThat(jobs).extracting(job -> job.usedNanos() / MILLI).containsExactly(164L, 64L, 64L);
  }

  @Test
  void aTenantLeavesRoomForANewcomer() {
    var wide = new FairQueue(loop, 8, () -> {});
    for (int i = 0; i < 20; i++) {
      wide.add(job("flood"), _ -> {});
    }
    assertThat(Stream.generate(wide::poll).takeWhile(Objects::nonNull)).hasSize(4);
    wide.add(job("newcomer"), _ -> {});
    assertThat(wide.poll().job.tenant()).isEqualTo("newcomer");
  }

  @Test
  void workWaitsForAsLongAsItIsWanted() {
    queue.add(job("holder"), _ -> {});
    var _ = queue.poll();
    Job waiter = job("north");
    Job flush = Job.upkeep(loop);
    queue.add(waiter, _ -> {});
    queue.add(flush, _ -> {});
    assertThat(queue.poll()).isNull();

    world.runFor(Duration.ofSeconds(10));
    assertThat(waiter.isStopped()).isFalse();
    waiter.close();
    world.runFor(Duration.ofMillis(100));

    assertThat(queue.poll().job).as("it gets a turn to let go of what it holds").isSameAs(waiter);
    assertThat(flush.isStopped()).isFalse();
  }

  @Test
  void stoppedRequestsThatGoOnWorkingTakeTheirTenantsTurns() {
    for (int i = 0; i < 20; i++) {
      Job stopped = job("impatient");
      keepBusy(stopped, MILLI);
      stopped.close();
    }
    Job other = job("other");
    keepBusy(other, MILLI);
    for (int sweep = 0; sweep < 100; sweep++) {
      queue.sweepLater();
      world.runFor(Duration.ofMillis(60));
      serve(20);
    }
    assertThat((double) other.usedNanos() / served).isBetween(0.45, 0.55);
  }

  @Test
  void aLoopFullOfRequestsStillRunsItsTimers() {
    try (var real = new NettyLoop("test")) {
      var shared = new SharedLoop(real);
      var doneWhenItRang = new CompletableFuture<Integer>();
      var done = new AtomicInteger();
      real.execute(() -> {
        real.schedule(Duration.ZERO, () -> doneWhenItRang.complete(done.get()));
        for (int i = 0; i < 200; i++) {
          shared
              .of(Job.upkeep(real))
              .execute(() -> {
                LockSupport.parkNanos(MILLI);
                done.incrementAndGet();
              });
        }
      });
      assertThat(doneWhenItRang.join()).isLessThan(200);
    }
  }

  private Job job(String tenant) {
    return Job.unmetered(loop, tenant);
  }

  /** The job asks for another turn during each, as a scan does. */
  private void keepBusy(Job job, long cost) {
    queue.add(
        job,
        turn -> {
          job.use(cost);
          served += cost;
          keepBusy(job, cost);
          turn.end(cost);
        });
  }

  /** The tenant's next request comes only after its last has ended. */
  private void askInTurn(String tenant, long cost) {
    queue.add(
        job(tenant),
        turn -> {
          served += cost;
          turn.end(cost);
          askInTurn(tenant, cost);
        });
  }

  private long serve(int turns) {
    for (int i = 0; i < turns; i++) {
      Turn turn = queue.poll();
      turn.use.accept(turn);
    }
    return served;
  }
}
