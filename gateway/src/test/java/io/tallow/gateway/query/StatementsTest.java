package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.wire.Done;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Statements against a node that answers a scan as each test says. */
class StatementsTest {
  private static final Duration MOMENT = Duration.ofMillis(50);
  private static final String QUERY = "SELECT count(*) FROM m";

  private static final String LARGE_SORT =
      "SELECT n FROM generate_series(1, 500000) n ORDER BY n DESC";

  private final SimulatedGateway cluster = new SimulatedGateway();
  private final World world = cluster.world;
  private final SqlEngine engine = new SqlEngine(SqlLimits.DEFAULT);
  private final List<CompletableFuture<?>> scans = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget("memory", 1 << 30, ErrorCode.LIMIT_EXCEEDED);
  private final SimulatedVolume disk = cluster.gatewayMachine.volume();
  private Backends backends;
  private Backend latest;

  StatementsTest() {
    backends = backendsWith(memory);
    cluster.write("m v=1 1");
    answerScans(cluster.ownerMachine, _ -> new CompletableFuture<>());
  }

  private Backends backendsWith(MemoryBudget memory) {
    Router router = cluster.router;
    Loop loop = router.loop();
    return new Backends(
        router,
        cluster.writer,
        new Authenticator(router.mirror(), null),
        new Resources(new Door(loop, 1), new SharedWorkers(loop, 1), memory, memory),
        new Statements(router, new Latencies(router), Duration.ofDays(1)),
        new SpillSpace(loop, disk));
  }

  @Test
  void aSpillFileGoesWhenItsRowsHaveBeenRead() {
    var query =
        spilling(
            "SELECT sum(n * place)::bigint FROM (SELECT n, row_number() OVER (PARTITION BY n % 100000 ORDER BY n DESC) AS place FROM generate_series(1, 200000) n) s");
    assertThat(((Vector.Longs) world.await(query).first().column(0)).values()[0])
        .isEqualTo(200_000L * 200_001 / 2 + 100_000L * 100_001 / 2);
    assertSpillFilesGo();
  }

  @Test
  void aSpillFileGoesWithItsStatement() {
    var query = spilling(LARGE_SORT);
    latest.close();
    assertSpillFilesGo();
    assertThat(query).isCompletedExceptionally();
  }

  @Test
  void aSpillFileGoesAtTheStartAfterACrash() {
    var _ = spilling(LARGE_SORT);
    cluster.gatewayMachine.kill();
    assertThat(disk.paths()).isNotEmpty();
    var _ = new SpillSpace(cluster.gatewayMachine.boot().loop(), disk);
    assertThat(disk.paths()).isEmpty();
  }

  @Test
  void spillFilesLeaveMostOfTheDiskFree() {
    disk.setFreeBytes(4 << 20);
    assertThat(cluster.failureOf(spilling(LARGE_SORT)))
        .hasMessageContaining("quarter of its free disk");
    assertSpillFilesGo();
  }

  /** Starts a statement in little memory, and waits for its first spill file. */
  private CompletableFuture<Result> spilling(String sql) {
    backends = backendsWith(new MemoryBudget("memory", 16 << 20, ErrorCode.LIMIT_EXCEEDED));
    var query = run(sql, Duration.ZERO);
    assertThat(world.runUntil(() -> !disk.paths().isEmpty(), Duration.ofSeconds(5)))
        .as("%s", query)
        .isTrue();
    return query;
  }

  private void assertSpillFilesGo() {
    world.runFor(Duration.ofSeconds(1));
    assertThat(disk.paths()).isEmpty();
  }

  @Test
  void aTimeOutEndsTheScanOnItsNode() {
    var query = run(QUERY, Duration.ofMillis(500));
    world.runFor(Duration.ofMillis(450));
    assertThat(scans).singleElement().matches(scan -> !scan.isDone());
    world.runFor(MOMENT.multipliedBy(2));
    assertThat(failureOf(query)).hasMessageContaining("statement timeout of 500 ms");
    assertThat(scans.getFirst()).isCancelled();
    assertThat(memory.held()).isZero();
  }

  @Test
  void aClientThatLeavesEndsTheScanOnItsNode() {
    run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    latest.close();
    world.runFor(MOMENT);
    assertThat(scans.getFirst()).isCancelled();
  }

  @Test
  void aSlowScanOutlastsThePatienceForRegions() {
    var query = run(QUERY, Duration.ZERO);
    world.runFor(Duration.ofSeconds(59));
    assertThat(query).isNotDone();
    assertThat(cluster.failureOf(query).code()).isEqualTo(ErrorCode.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_SERVING", "BUSY"})
  void aNodeThatHoldsEachTryAndThenRefusesItGivesA503InTime(Outcome refusal) {
    answerScans(
        cluster.ownerMachine,
        scan -> {
          var reply = new CompletableFuture<Scanned>();
          world.schedule(
              Duration.ofMillis(Math.min(1100, scan.caller().waitMillis())),
              () -> reply.complete(new Scanned(refusal, null)));
          return reply;
        });
    assertThat(cluster.failureOf(run(QUERY, Duration.ZERO)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aQueryThatQueuesForASilentCoordinatorGivesA503InTime() {
    cluster.coordinatorMachine.pause();
    run("SELECT * FROM unknown", Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(cluster.failureOf(run("SELECT * FROM other", Duration.ZERO)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aQueryIsRefusedOnceASecondNodeHasDiedOfIt() {
    var query = killTheOwnerAndFailOver();
    world.machine("spare").kill();
    world.runFor(MOMENT);
    assertThat(failureOf(query)).hasMessageContainingAll("owner", "spare", "died");

    answerScans(world.machine("spare"), _ -> new CompletableFuture<>());
    assertThat(cluster.failureOf(run(QUERY, Duration.ZERO)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(scans).hasSize(2);
    run("SELECT max(v) FROM m", Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(scans).as("other queries still run").hasSize(3);
  }

  /** The stand-in comes back as the same process, like one whose connections break in turn. */
  @Test
  void twoLossesAtOneProcessAreOneDeath() {
    var query = run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    cluster.ownerMachine.kill();
    world.runFor(MOMENT);
    answerScans(cluster.ownerMachine, _ -> new CompletableFuture<>());
    world.runFor(MOMENT);
    assertThat(scans).hasSize(2);
    cluster.ownerMachine.kill();
    world.runFor(MOMENT);

    assertThat(query).isNotDone();
  }

  @Test
  void aBanLapsesAndOneMoreDeathBringsALongerOne() {
    killTheOwnerAndFailOver();
    Machine spare = world.machine("spare");
    spare.kill();
    world.runFor(MOMENT);
    answerScans(spare, _ -> new CompletableFuture<>());
    world.runFor(Duration.ofSeconds(58));
    assertThat(cluster.failureOf(run(QUERY, Duration.ZERO))).hasMessageContaining("another 2 s");

    world.runFor(Duration.ofSeconds(2));
    var again = run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(again).isNotDone();
    spare.kill();
    world.runFor(MOMENT);
    assertThat(cluster.failureOf(run(QUERY, Duration.ZERO))).hasMessageContaining("another 240 s");
  }

  @Test
  void aConnectionThatBreaksWhileItsNodeLivesConvictsNothing() {
    killTheOwnerAndFailOver();
    answerScans(world.machine("spare"), _ -> new CompletableFuture<>());
    world.runFor(MOMENT);
    var again = run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(again).isNotDone();
    assertThat(scans).hasSize(3);
  }

  @Test
  void aNodeThatIsLostButNotKnownToBeDeadConvictsNothing() {
    killTheOwnerAndFailOver();
    Machine spare = world.machine("spare");
    answerScans(spare, _ -> new CompletableFuture<>());
    spare.pause();
    world.runFor(Duration.ofSeconds(10));
    spare.resume();

    var again = run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(again).isNotDone();
  }

  @Test
  void aQueryThatOnlyMetTwoDyingNodesIsNotRefused() {
    String innocent = "SELECT max(v) FROM m";
    answerScans(world.machine("spare"), _ -> new CompletableFuture<>());
    for (Machine dying : List.of(cluster.ownerMachine, world.machine("spare"))) {
      run(QUERY, Duration.ZERO);
      world.runFor(Duration.ofMillis(500));
      run(innocent, MOMENT.multipliedBy(2));
      world.runFor(MOMENT);
      dying.kill();
      world.runFor(MOMENT.multipliedBy(2));
      cluster.coordinator.assign(cluster.coordinator.routes().getFirst(), 2, cluster.spareNode);
    }

    answerScans(world.machine("spare"), _ -> new CompletableFuture<>());
    var guilty = run(QUERY, Duration.ZERO);
    var again = run(innocent, Duration.ZERO);
    world.runFor(MOMENT);
    assertThat(failureOf(guilty)).hasMessageContaining("died");
    assertThat(again).isNotDone();
  }

  private CompletableFuture<Result> killTheOwnerAndFailOver() {
    answerScans(world.machine("spare"), _ -> new CompletableFuture<>());
    var query = run(QUERY, Duration.ZERO);
    world.runFor(MOMENT);
    cluster.ownerMachine.kill();
    world.runFor(MOMENT);
    cluster.coordinator.assign(cluster.coordinator.routes().getFirst(), 2, cluster.spareNode);
    world.runFor(MOMENT);
    assertThat(query).isNotDone();
    return query;
  }

  /** Restarts the machine at once, which breaks its connections. */
  private void answerScans(Machine machine, Function<Scan, CompletableFuture<?>> answer) {
    machine
        .boot()
        .network()
        .serve(request -> {
          if (request instanceof Scan scan) {
            scans.add(answer.apply(scan));
            return scans.getLast();
          }
          return completedFuture(
              request instanceof PeerRequest.Ping
                  ? Done.DONE
                  : new StorageRequest.Written(List.of()));
        });
  }

  private CompletableFuture<Result> run(String sql, Duration timeout) {
    Backend backend = backends.open(null).resultNow();
    latest = backend;
    backend.begin("north", sql, timeout);
    return backend
        .step(() -> engine.execute(new Session(backend, "north"), sql, null))
        .whenComplete((_, _) -> backend.close());
  }

  private static TallowException failureOf(CompletableFuture<?> query) {
    return TallowException.of(query.exceptionNow());
  }
}
