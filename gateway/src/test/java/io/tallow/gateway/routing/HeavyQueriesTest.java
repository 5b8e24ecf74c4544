package io.tallow.gateway.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A door before cores that serve each page of work in order. */
class HeavyQueriesTest {
  private static final int PAGES = 4;

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final Door door = new Door(loop, 2);
  private long[] coreFreeAt = new long[1];
  private int heavyAnswers;
  private int heavyPacedScans;

  @Test
  void otherTenantsKeepTheirUsualDelay() {
    writes("north", 500);
    keepAsking("greedy", 16);
    writes("north", 300);

    assertThat(writes("north", 2000)).filteredOn(millis -> millis > 15).hasSizeLessThan(20);
    assertThat(heavyAnswers).as("a tenth of a core for 20 s gives 50").isGreaterThan(50);
  }

  @Test
  void twoHeavyQueriesAtOnceEarnNoRightToAFlood() {
    coreFreeAt = new long[3];
    keepAsking("greedy", 2);
    writes("north", 2500);
    keepAsking("greedy", 14);
    writes("north", 800);

    assertThat(writes("north", 2000)).filteredOn(millis -> millis > 4).hasSizeLessThan(500);
  }

  @Test
  void theTenantsOwnSmallQueriesAreNotHeldBack() {
    writes("north", 500);
    keepAsking("greedy", 16);
    writes("north", 300);

    long start = loop.nanoTime();
    world.await(ask("greedy", "SELECT last(kw, time) FROM turbines", 0));

    assertThat(loop.nanoTime() - start).isLessThan(Duration.ofMillis(50).toNanos());
  }

  @Test
  void thePaceQuickensWhileNobodySuffers() {
    coreFreeAt = new long[32];
    writes("north", 500);
    keepAsking("greedy", 16);
    writes("north", 2000);
    heavyAnswers = 0;
    writes("north", 100);

    assertThat(heavyAnswers).as("of 400 that its clients can ask").isGreaterThan(350);
  }

  @Test
  void aTenantAloneIsNotPaced() {
    keepAsking("greedy", 16);
    writes("greedy", 500);

    assertThat(heavyAnswers).isGreaterThan(50);
    assertThat(heavyPacedScans).isZero();
  }

  @Test
  void nobodyIsPacedWhileAllQueriesAreDear() {
    coreFreeAt = new long[32];
    for (String tenant : List.of("north", "south", "east", "west")) {
      keepAsking(tenant, 4);
    }
    writes("other", 500);

    assertThat(heavyAnswers).isGreaterThan(1500);
    assertThat(heavyPacedScans).isZero();
  }

  @Test
  void theLastTenantToCatchUpAfterAFaultIsNotPaced() {
    writes("north", 100);
    door.heavyQueries().noteLive("north", Duration.ofSeconds(2).toNanos(), false);
    keepAsking("large", 16);
    writes("north", 1000);
    assertThat(heavyPacedScans).isZero();

    writes("north", 1000);
    assertThat(heavyPacedScans).as("if it never ends").isPositive();
  }

  private void keepAsking(String tenant, int clients) {
    for (int client = 0; client < clients; client++) {
      ask(
              tenant,
              "SELECT max(ramp) FROM ramps WHERE farm = 'f" + heavyAnswers + "' LIMIT " + client,
              10)
          .whenComplete((_, failure) -> {
            heavyAnswers += failure == null ? 1 : 0;
            keepAsking(tenant, 1);
          });
    }
  }

  private CompletableFuture<?> ask(String tenant, String text, int millisAPage) {
    Job job = Job.unmetered(loop, tenant);
    HeavyQueries.Query query = door.heavyQueries().begin(job, text);
    CompletableFuture<?> pages = completedFuture(null);
    for (int page = 0; page < PAGES; page++) {
      pages =
          pages
              .thenCompose(_ -> {
                CompletableFuture<?> turn = query.beforeScan(false);
                heavyPacedScans += turn == null ? 0 : 1;
                return turn == null ? completedFuture(0) : turn.thenApply(_ -> 0);
              })
              .thenCompose(_ -> serve(millisAPage))
              .thenRun(() -> job.usedElsewhere(Duration.ofMillis(millisAPage).toNanos()));
    }
    return pages.whenComplete((_, failure) -> query.end(failure == null));
  }

  /** Sends one every 10 ms, and gives the milliseconds that each took. */
  private List<Long> writes(String tenant, int count) {
    List<Long> millis = new ArrayList<>();
    for (int write = 0; write < count; write++) {
      long start = loop.nanoTime();
      door.admit(Job.unmetered(loop, tenant), Kind.WRITE)
          .thenCompose(pass -> serve(2).thenRun(pass::finish))
          .whenComplete((_, _) -> millis.add((loop.nanoTime() - start) / 1_000_000));
      world.runFor(Duration.ofMillis(10));
    }
    return millis;
  }

  private CompletableFuture<?> serve(int millis) {
    int core = 0;
    for (int other = 0; other < coreFreeAt.length; other++) {
      core = coreFreeAt[other] < coreFreeAt[core] ? other : core;
    }
    coreFreeAt[core] = Math.max(coreFreeAt[core], loop.nanoTime()) + millis * 1_000_000L;
    return loop.sleep(Duration.ofNanos(coreFreeAt[core] - loop.nanoTime()));
  }
}
