package io.tallow.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Door;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway whose loop is kept full by statements that are dear to plan. */
class DearPlansTest {
  private static final Duration SMALL = Duration.ofNanos(200_000);

  private final World world = new World(1);
  private final Loop loop = boot();
  private final Door door = new Door(loop, 2);
  private final SharedLoop turns = door.turns();

  @ParameterizedTest
  @CsvSource({"10, false", "20, false", "10, true"})
  void aTenantWithinItsShareIsNeverRefused(int others, boolean reportsSpanManyRegions) {
    if (reportsSpanManyRegions) {
      door.planning().noteSpread("report");
    }
    for (int client = 0; client < 8 * others; client++) {
      String tenant = "tenant " + client % others;
      Duration plan = Duration.ofMillis(10 + client % 13);
      loop.execute(() -> repeatReport(tenant, plan));
    }

    List<CompletableFuture<?>> dashboards = askForDashboards(400);
    world.runFor(Duration.ofSeconds(4));

    assertThat(dashboards).hasSize(400).allSatisfy(each -> assertThat(each).isCompleted());
  }

  /** One pass through these tenants takes longer than the modest one's pauses. */
  @Test
  @ExpectedToFail(
      value = "the door takes tenants in turn, whatever their plans cost",
      withExceptions = AssertionError.class)
  void manyTenantsDoNotKeepAModestOneAtTheDoor() {
    fillTheLoop(50, 1);

    assertThat(unansweredDashboards()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a turn is charged for all the time that passes, also in a pause of the process",
      withExceptions = AssertionError.class)
  void aPauseDuringItsTurnDoesNotGetAModestTenantRefused() {
    fillTheLoop(10, 8);

    loop.execute(() -> ask("modest", "dashboard", SMALL.plusSeconds(1)));

    assertThat(unansweredDashboards()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "its writes use up its share, so its queries get no place to be planned",
      withExceptions = AssertionError.class)
  void aTenantsWritesDoNotStarveItsQueries() {
    fillTheLoop(10, 8);

    startWriters("modest");

    assertThat(unansweredDashboards()).isZero();
  }

  @Test
  void anotherTenantsWritesDoNotStarveAModestTenant() {
    fillTheLoop(10, 8);

    startWriters("writer");

    assertThat(unansweredDashboards()).isZero();
  }

  private void startWriters(String tenant) {
    for (int i = 0; i < 64; i++) {
      loop.execute(() -> repeatWrite(tenant));
    }
  }

  private void repeatWrite(String tenant) {
    Job job = Job.unmetered(loop, tenant);
    door.admit(job, Kind.WRITE)
        .thenAcceptAsync(
            pass -> {
              spend(SMALL);
              pass.finish();
            },
            turns.of(job))
        .whenComplete((_, _) -> loop.execute(() -> repeatWrite(tenant)));
  }

  private void fillTheLoop(int tenants, int clientsOfEach) {
    for (int client = 0; client < clientsOfEach * tenants; client++) {
      String tenant = "tenant " + client % tenants;
      Duration plan = Duration.ofMillis(10 + client % 13);
      loop.execute(() -> repeatReport(tenant, plan));
    }
    world.runFor(Duration.ofSeconds(10));
  }

  private long unansweredDashboards() {
    List<CompletableFuture<?>> dashboards = askForDashboards(400);
    world.runFor(Duration.ofSeconds(4));
    return dashboards.stream().filter(each -> each.state() != State.SUCCESS).count();
  }

  @Test
  void statementsOfTenantsInDebtMakeRoomAndAreRefusedInTime() {
    List<CompletableFuture<?>> reports = new ArrayList<>();
    Job writer = Job.unmetered(loop, "writer");
    loop.execute(() -> {
      keepBusy(writer);
      keepBusy(writer);
      for (int i = 0; i < 8; i++) {
        Job job = Job.unmetered(loop, "tenant " + i);
        turns.execute(
            job,
            () -> {
              spend(Duration.ofSeconds(10));
              turns.execute(job, () -> {});
            });
      }
    });
    world.runFor(Duration.ofSeconds(81));
    loop.execute(() -> {
      for (int i = 0; i < 8; i++) {
        reports.add(ask("tenant " + i, "report", SMALL));
      }
    });

    List<CompletableFuture<?>> dashboards = askForDashboards(160);

    assertThat(dashboards.subList(0, 150)).allSatisfy(each -> assertThat(each).isCompleted());
    assertThat(reports)
        .hasSize(8)
        .allMatch(CompletableFuture::isCompletedExceptionally)
        .allMatch(each -> TallowException.of(each.exceptionNow()).code() == ErrorCode.OVERLOADED);
  }

  private List<CompletableFuture<?>> askForDashboards(int count) {
    List<CompletableFuture<?>> asked = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      loop.execute(() -> asked.add(ask("modest", "dashboard", SMALL)));
      world.runFor(Duration.ofMillis(25));
    }
    return asked;
  }

  private void keepBusy(Job job) {
    turns.execute(
        job,
        () -> {
          spend(Duration.ofMillis(3));
          keepBusy(job);
        });
  }

  private void repeatReport(String tenant, Duration plan) {
    ask(tenant, "report", plan)
        .whenComplete((_, _) -> loop.execute(() -> repeatReport(tenant, plan)));
  }

  private CompletableFuture<?> ask(String tenant, String text, Duration plan) {
    Job job = Job.unmetered(loop, tenant);
    var admission = new Admission(door, job, text);
    return admission
        .enter()
        .thenRunAsync(
            () -> {
              job.check();
              admission.hasItsTurn();
              spend(plan);
            },
            turns.of(job))
        .whenComplete((_, failure) -> admission.end(failure == null));
  }

  private void spend(Duration time) {
    world.spend(World.NATIVE_CODE, time.toNanos());
  }

  private Loop boot() {
    Machine machine = world.machine("gateway");
    machine.runOn(new Cores(world, 1));
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
