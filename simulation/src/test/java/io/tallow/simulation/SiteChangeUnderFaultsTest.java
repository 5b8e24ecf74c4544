package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.procedure.Failure;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchiveState.HandOver;
import io.tallow.wire.ArchiveState.Phase;
import io.tallow.wire.Archived;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.StorageRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An attach (S29) and a hand-over (S30), each amid random statements and faults. */
final class SiteChangeUnderFaultsTest {
  private static final long FIRST_SEED =
      Simulation.FIRST_SEED_WITH_SQL + Long.getLong("tallow.first", 0);
  private static final int SEEDS = Integer.getInteger("tallow.seeds", 8);
  private static final Duration LIMIT = Duration.ofMinutes(3);

  @TempDir Path folders;

  @Test
  void attachedDatabasesAgreeWithTheModelWhileTheyFetchAndAfterwards() {
    var fetches = new AtomicInteger();
    assertThat(SimulationTest.failuresOf(seeds(), seed -> fetches.addAndGet(attach(seed, false))))
        .isEmpty();
    assertThat(fetches.get()).isGreaterThan(5 * SEEDS);
  }

  @Test
  void copiesThatAreNotStoredAreCaught() {
    assertThatThrownBy(() -> attach(Simulation.FIRST_SEED_WITH_SQL, true))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void theNextSiteHasAllThatWasAcknowledged() {
    assertThat(SimulationTest.failuresOf(seeds(), seed -> handOver(seed, false))).isEmpty();
  }

  @Test
  void leasesThatGoOnWritingAreCaught() {
    assertThatThrownBy(() -> handOver(Simulation.FIRST_SEED_WITH_SQL, true))
        .hasMessageContaining(Invariant.A_HAND_OVER_LOSES_NOTHING.name());
  }

  private static LongStream seeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
  }

  private int attach(long seed, boolean dropsCopies) {
    Path folder = folders.resolve("seed" + seed);
    Simulation run = archiving(seed, folder);
    for (int i = 0; i < 100; i++) {
      run.tenants.forEach(SqlTenant::changeIfIdle);
      run.world.runFor(Duration.ofMillis(300));
    }
    run.awaitTenants(SqlTenant::audit);
    var moment = new Archived.Wish(null, TimeUnit.NANOSECONDS.toMillis(run.world.wallNanos()), 0);
    run.world.runFor(Duration.ofSeconds(2));
    CompletableFuture<Void> release = run.cluster.fetches().hold();
    var client = new TextClient(run.world, run.cluster);
    for (SqlTenant tenant : run.tenants) {
      String name = tenant.database();
      assertThat(client.decide(name, "DROP DATABASE " + name).error()).isEmpty();
      finish(run, new Operation.Restore(name, folder.toString(), Ttl.KEEP, 0, name, moment, true));
      // Otherwise the claim would outlast the run, for the tables that the tenant drops.
      assertThat(
              client
                  .decide(name, "ALTER DATABASE %s SET (undrop_window = 'none')".formatted(name))
                  .error())
          .isEmpty();
    }
    if (dropsCopies) {
      run.cluster.fetches().drop();
    }
    run.world.schedule(
        Duration.ofMillis(dropsCopies ? 0 : run.world.random().nextInt(15_000)),
        () -> {
          run.cluster.fetches().slowDown(run.world, Duration.ofMillis(dropsCopies ? 1 : 1500));
          release.complete(null);
        });
    run.disturb();
    run.world.runFor(Simulation.FAULTY_TIME);
    run.calm();
    await(run, "the fetches", () -> run.cluster.committed().ledger().unfinished().isEmpty());
    finish(run, new Operation.StopArchive());
    assertThat(folder.toFile().renameTo(folders.resolve("gone" + seed).toFile())).isTrue();
    run.finish();
    return run.cluster.fetches().count();
  }

  private int handOver(long seed, boolean gatesStayOpen) {
    Path folder = folders.resolve("seed" + seed);
    Simulation run = archiving(seed, folder);
    if (gatesStayOpen) {
      run.cluster.rewriteStorageRequests(request ->
          request instanceof StorageRequest.GateWrites was
              ? new StorageRequest.GateWrites(was.lease(), was.index(), false, false)
              : request);
    }
    int[] loggedAfterwards = {0};
    run.cluster.alsoWatchLogs((_, _) -> loggedAfterwards[0] += isComplete(run) ? 1 : 0);
    if (!gatesStayOpen) {
      run.disturb();
    }
    run.world.runFor(Duration.ofMillis(run.world.random().nextInt(3000, 10_000)));
    // The operator also cancels procedures at random.
    for (int tries = 0; !isComplete(run); tries++) {
      if (tries == 6) {
        run.calm();
      }
      assertThat(tries).as("tries at a hand-over").isLessThan(20);
      var _ =
          run.operator.askARunningGateway(
              new AdminRequest.StartOperation(new Operation.HandOver(), "hand-over " + tries));
      run.world.runUntil(() -> isComplete(run), Duration.ofSeconds(5));
    }
    ArchiveState.Head last = run.cluster.committedState().archive().head();
    var site = new SqlStage(new Stage(seed)) {};
    for (SqlTenant tenant : run.tenants) {
      new StageArchive(site.stage, folder)
          .attach(
              tenant.database(),
              tenant.database(),
              new Archived.Wish(last.history(), null, 0),
              Ttl.KEEP);
    }
    run.world.runFor(Duration.ofSeconds(8));
    run.calm();
    List<Integer> answered = run.tenants.stream().map(each -> each.history().size() - 1).toList();
    run.world.runFor(Duration.ofSeconds(5));
    int logged = loggedAfterwards[0];
    long number = run.cluster.committedState().archive().handOver().number();
    assertThat(failureOf(run, new Operation.CancelHandOver(number)))
        .asString()
        .contains("another site has taken over");
    finish(run, new Operation.CancelHandOver(number, true));
    run.finish();
    assertThat(logged).as(Invariant.A_HAND_OVER_LOSES_NOTHING.name()).isZero();
    for (int i = 0; i < answered.size(); i++) {
      SqlTenant tenant = run.tenants.get(i);
      RestoredTenant.compare(
          site.client,
          tenant.database(),
          tenant,
          answered.get(i),
          answered.get(i) + 1,
          "the next site");
    }
    return logged;
  }

  private static boolean isComplete(Simulation run) {
    HandOver handOver = run.cluster.committedState().archive().handOver();
    return handOver != null && handOver.phase() == Phase.COMPLETE;
  }

  private static Simulation archiving(long seed, Path folder) {
    var run = new Simulation(seed);
    run.cluster.setFlushAge(Duration.ofSeconds(4));
    run.start();
    finish(run, new Operation.StartArchive(folder.toString(), Duration.ofDays(1).toMillis()));
    await(run, "the first round", () -> run.cluster.committedState().archive().head() != null);
    return run;
  }

  private static void finish(Simulation run, Operation operation) {
    assertThat(failureOf(run, operation)).isNull();
  }

  private static Failure failureOf(Simulation run, Operation operation) {
    var request =
        new AdminRequest.StartOperation(operation, "operation " + operation.toString().hashCode());
    long[] id = {0};
    run.eventually(
        () -> operation + " does not start",
        () ->
            run.operator
                .askARunningGateway(request)
                .thenApply(started -> (id[0] = started.id()) != 0));
    await(run, operation, () -> run.cluster.committed().ledger().result(id[0]) != null);
    return run.cluster.committed().ledger().result(id[0]).failure();
  }

  private static void await(Simulation run, Object what, BooleanSupplier condition) {
    assertThat(run.world.runUntil(condition, LIMIT))
        .as(() ->
            "%s: %s; unfinished: %s"
                .formatted(
                    Invariant.EVERYTHING_FINISHES,
                    what,
                    run.cluster.committed().ledger().unfinished()))
        .isTrue();
  }
}
