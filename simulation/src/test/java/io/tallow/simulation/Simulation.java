package io.tallow.simulation;

import io.tallow.coordinator.replica.Entry;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Codec;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Links;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run: load under faults, then recovery, then a power cut of everything. */
final class Simulation {
  private static final Logger logger = LoggerFactory.getLogger(Simulation.class);
  static final Duration FAULTY_TIME = Duration.ofSeconds(20);

  /** Earlier seeds have no look-alikes, so that those that once failed keep their runs. */
  static final long FIRST_SEED_WITH_LOOK_ALIKES = 10_000_001;

  /** The same for the tenants that send SQL, and for uneven faults. */
  static final long FIRST_SEED_WITH_SQL = 100_000_001;

  /** From here on the cell has a deputy, and some faults aim at it. */
  static final long FIRST_SEED_WITH_DEPUTIES = 1_000_000_001;

  /** From here on there are three gateways, which run an alert. */
  static final long FIRST_SEED_WITH_ALERTS = 10_000_000_001L;

  /** From here on every clock is slewed and stepped all the time, and no alert runs. */
  static final long FIRST_SEED_WITH_TIME_DAEMONS = 1_000_000_000_001L;

  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

  final World world;
  private final Invariant.Violations violations;
  private final CommittedCatalog catalog;
  final SimulatedCluster cluster;
  final RowHistory history;
  private final RowClient client;
  final Operator operator;
  final Faults faults;
  private final Links.Observer replyChecks;
  private final LookAlikes lookAlikes;
  final List<SqlTenant> tenants = new ArrayList<>();
  private final List<AlarmTenant> alarms = new ArrayList<>();
  private final long seed;
  private final IdealConsensus consensus;
  private Runnable commitWatcher = () -> {};
  private boolean loaded = true;
  private int acknowledgedWrites;
  private int checkedAnswers;

  /** How much a run did, which two runs of one seed agree on. */
  record Summary(
      long events, int acknowledgedWrites, int checkedAnswers, int statements, long catalogIndex) {}

  Simulation(long seed) {
    world = new World(seed);
    violations = new Invariant.Violations(world);
    catalog = new CommittedCatalog(world, violations);
    consensus = new IdealConsensus(world, violations);
    cluster = new SimulatedCluster(world, consensus);
    cluster.deputiesAlways |= seed >= FIRST_SEED_WITH_DEPUTIES;
    history = new RowHistory(world, violations, catalog);
    client = new RowClient(world, violations, history);
    operator = new Operator(world, violations, catalog, cluster);
    faults = new Faults(world, cluster, consensus, fault -> logger.info("FAULT: {}", fault));
    var stamps = new StampChecks(violations, cluster);
    var probes = new ProbeChecks(world, violations);
    if (seed >= FIRST_SEED_WITH_TIME_DAEMONS) {
      probes.slewNanos = (long) (FAULTY_TIME.toNanos() * TimeDaemons.MOST_SLEW);
    }
    cluster.watchLogs(stamps::logged);
    consensus.afterEachCommit(() -> {
      stamps.committed();
      probes.committed(cluster.committedState());
      catalog.apply(cluster.committedSince(catalog.index()));
      catalog.noteProcedures(cluster.committed());
      faults.afterCommit();
      commitWatcher.run();
    });
    this.seed = seed;
    lookAlikes = new LookAlikes(world, cluster, consensus, violations);
    if (seed >= FIRST_SEED_WITH_SQL) {
      var sql = new TextClient(world, cluster);
      for (String database : List.of("east", "west", "coast")) {
        tenants.add(new SqlTenant(world, violations, sql, database));
      }
      if (seed >= FIRST_SEED_WITH_ALERTS && seed < FIRST_SEED_WITH_TIME_DAEMONS) {
        cluster.runsAlerts = true;
        alarms.add(new AlarmTenant(world, violations, cluster, sql));
      }
    }
    var usualChecks = new ReplyChecks(violations);
    var errands = new ErrandChecks(violations, cluster);
    world.links().watchArrivals(errands::arrived);
    replyChecks =
        (node, request, reply, failure) -> {
          usualChecks.answered(node, request, reply, failure);
          stamps.answered(request, reply);
          probes.answered(node, request, reply);
          errands.answered(node, request, reply);
          lookAlikes.answered(node, request, reply, failure);
        };
    world.links().observeWith(replyChecks);
    world.afterEachEvent(violations::throwFirst);
  }

  /** Call this at most once. */
  void alsoObserveWith(Links.Observer observer) {
    world
        .links()
        .observeWith((node, request, reply, failure) -> {
          replyChecks.answered(node, request, reply, failure);
          observer.answered(node, request, reply, failure);
        });
  }

  Entry lastEntry() {
    return Codec.decode(consensus.lastEntry(), Entry.class);
  }

  void afterEachCommit(Runnable watcher) {
    commitWatcher = watcher;
  }

  Summary run() {
    start();
    disturb();
    world.runFor(FAULTY_TIME);
    return finish();
  }

  /** Starts the schema changes, moves, splits and faults. */
  void disturb() {
    repeat(world.random().nextInt(200, 2000), operator::changeSchema);
    repeat(world.random().nextInt(300, 4000), operator::reshape);
    repeat(4000, operator::resend);
    repeat(world.random().nextInt(400, 4000), faults::inject);
    if (seed >= FIRST_SEED_WITH_LOOK_ALIKES) {
      repeat(6000, lookAlikes::inject);
    }
    if (seed >= FIRST_SEED_WITH_SQL) {
      repeat(world.random().nextInt(2000, 8000), faults::injectUneven);
    }
    if (seed >= FIRST_SEED_WITH_DEPUTIES) {
      repeat(3000, faults::strikeADeputy);
    }
    if (seed >= FIRST_SEED_WITH_TIME_DAEMONS) {
      new TimeDaemons(world, Duration.ofSeconds(10)).runOn(cluster.machines());
    }
    for (SqlTenant tenant : tenants) {
      repeat(200, tenant::changeIfIdle);
      repeat(400, tenant::glance);
    }
    alarms.forEach(tenant -> repeat(300, tenant::changeIfIdle));
  }

  /** Ends the load and the faults. */
  void calm() {
    loaded = false;
    faults.stop();
  }

  /** Boots the cluster, makes tables, and starts writing and reading them. */
  void start() {
    RunLog.attach(world, error -> violations.report(Invariant.NO_INTERNAL_ERRORS, error));
    cluster.machines().forEach(cluster::bootIfDown);
    world.runFor(Duration.ofSeconds(2));
    operator.createDatabases();
    awaitAnswers();
    operator.createTables();
    awaitAnswers();
    awaitTenants(SqlTenant::createTables);
    for (AlarmTenant tenant : alarms) {
      cluster.addNode("gateway-3", Role.GATEWAY, "host-3");
      tenant.create();
      world.runUntil(tenant::isIdle, RECOVERY_LIMIT);
    }

    repeat(
        80,
        () ->
            onAnyTable(
                (router, table) -> client.write(router, table).thenAccept(this::countWrite)));
    repeat(
        150,
        () ->
            onAnyTable((router, table) ->
                client
                    .read(router, table, world.random().nextInt(3) == 0)
                    .thenAccept(this::countAnswer)));
  }

  /** Ends the load and the faults, and checks everything, before and after a power cut. */
  Summary finish() {
    calm();
    logger.info("Faults have stopped");
    awaitRecovery();

    logger.info("FAULT: cut all power");
    cluster.machines().forEach(Machine::losePower);
    cluster.machines().forEach(cluster::bootIfDown);
    awaitRecovery();
    operator.checkCatalog();
    for (AlarmTenant tenant : alarms) {
      boolean settles = world.runUntil(tenant::isSettled, RECOVERY_LIMIT.multipliedBy(2));
      violations.check(Invariant.ALARMS_FOLLOW_ROWS, settles, tenant::toString);
    }
    violations.throwFirst();
    return summary();
  }

  Summary summary() {
    return new Summary(
        world.eventCount(),
        acknowledgedWrites,
        checkedAnswers,
        tenants.stream().mapToInt(SqlTenant::successes).sum(),
        catalog.index());
  }

  private void countWrite(boolean acknowledged) {
    acknowledgedWrites += acknowledged ? 1 : 0;
  }

  private void countAnswer(boolean answered) {
    checkedAnswers += answered ? 1 : 0;
  }

  void repeat(int meanMillis, Runnable action) {
    world.schedule(
        Duration.ofMillis((long) (meanMillis * world.random().nextExponential())),
        () -> {
          if (loaded) {
            action.run();
            repeat(meanMillis, action);
          }
        });
  }

  private void onAnyTable(BiConsumer<Router, TableView> action) {
    cluster.onAnyGateway(router -> {
      List<TableView> tables = tablesOf(router);
      if (!tables.isEmpty()) {
        action.accept(router, tables.get(world.random().nextInt(tables.size())));
      }
    });
  }

  private static List<TableView> tablesOf(Router router) {
    return router.mirror().current().databases().values().stream()
        .flatMap(database -> database.tables().values().stream())
        .filter(table -> isOperators(table.schema()))
        .sorted(Comparator.comparingLong(table -> table.schema().id()))
        .toList();
  }

  private void awaitAnswers() {
    eventually(
        () -> "schema changes are unanswered",
        () -> {
          operator.resend();
          return CompletableFuture.completedFuture(operator.isAnswered());
        });
  }

  private void awaitRecovery() {
    Object[] last = {null};
    eventually(
        () -> "unanswered changes, procedures or locks remain: " + last[0],
        () ->
            operator
                .askARunningGateway(new AdminRequest.ListProcedures(null, 0))
                .thenApply(report -> {
                  last[0] = report;
                  operator.resend();
                  return operator.isAnswered()
                      && report.procedures().isEmpty()
                      && report.locks().isEmpty();
                }));
    for (TableSchema table : catalog.liveTables()) {
      if (isOperators(table)) {
        eventually(() -> "table " + table.id() + " does not serve", () -> serves(table));
      }
    }
    awaitTenants(SqlTenant::audit);
  }

  void awaitTenants(Consumer<SqlTenant> task) {
    tenants.forEach(task);
    violations.check(
        Invariant.EVERYTHING_FINISHES,
        world.runUntil(() -> tenants.stream().allMatch(SqlTenant::isIdle), RECOVERY_LIMIT),
        tenants::toString);
    violations.throwFirst();
  }

  /** A test's own tables get no rows from this load. */
  private static boolean isOperators(TableSchema table) {
    return table.name().startsWith("table");
  }

  private CompletableFuture<Boolean> serves(TableSchema schema) {
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    cluster.onAnyGateway(router ->
        tablesOf(router).stream()
            .filter(table -> table.schema().id() == schema.id())
            .forEach(table ->
                client
                    .write(router, table)
                    .thenCompose(written ->
                        client.read(router, table, true).thenApply(read -> written && read))
                    .thenAccept(served::complete)));
    return served;
  }

  void eventually(Supplier<String> complaint, Supplier<CompletableFuture<Boolean>> attempt) {
    long limit = world.nanoTime() + RECOVERY_LIMIT.toNanos();
    while (true) {
      CompletableFuture<Boolean> holds = attempt.get();
      world.runUntil(holds::isDone, Duration.ofSeconds(4));
      if (holds.getNow(false)) {
        return;
      }
      violations.check(Invariant.EVERYTHING_FINISHES, world.nanoTime() < limit, complaint);
      violations.throwFirst();
      world.runFor(Duration.ofMillis(250));
    }
  }
}
