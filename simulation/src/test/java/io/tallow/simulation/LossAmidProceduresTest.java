package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Codec;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The coordinators go on from a folder that was copied amid a procedure, and the nodes return in
 * random order (S15). The seeds 1 to 66 run each statement of {@link SampleDatabase} and each
 * operation.
 */
final class LossAmidProceduresTest {
  private static final String OWN = "sample";
  private static final String NEIGHBOUR = "neighbour";
  private static final int OPERATIONS = 7;

  /** All that a leader may commit before the salvage. */
  private static final Set<Class<?>> OF_MEMBERSHIP =
      Set.of(
          Change.NodeJoined.class,
          Change.BuildReported.class,
          Change.LeaseRevoked.class,
          Change.LeaseSealed.class,
          Change.FailoverNoted.class,
          Change.ArchiveSet.class);

  /** What it may also commit until it finds that its catalog is outdated. */
  private static final Set<Class<?>> OF_FAILOVERS =
      Set.of(
          Change.RegionAssigned.class,
          Change.RegionsReordered.class,
          Change.RegionConfirmed.class,
          Change.ClosureConfirmed.class,
          Change.TableConfirmed.class);

  @TempDir Path folders;

  @Test
  void nothingRunsBeforeTheSalvageAndNothingIsLostAfterIt() {
    String usual = "1-" + (SampleDatabase.STATEMENTS.size() + OPERATIONS);
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds(usual), seed -> new Run(seed).check()))
        .isEmpty();
  }

  @Test
  void aProcedureThatRunsOnAnOutdatedCatalogIsCaught() {
    int restore = SampleDatabase.STATEMENTS.size() + OPERATIONS;
    assertThat(SimulationTest.failureOf(restore, seed -> new Run(seed).withFalseWitness().check()))
        .hasValueSatisfying(failure -> assertThat(failure).contains("before the salvage"));
  }

  private final class Run {
    final long seed;
    final Stage stage;
    final TextClient client;
    final RandomGenerator random;
    final List<Machine> coordinators;
    final List<Object> early = new ArrayList<>();
    Runnable loseLaterEntries;
    boolean hasFalseWitness;

    Run(long seed) {
      this.seed = seed;
      Duration flushAge = Duration.ofSeconds(List.of(2, 15, 3600).get((int) (seed % 3)));
      stage =
          new Stage(seed, flushAge, seed % 2 == 0 ? SimulatedCluster::keepOneCoordinator : _ -> {});
      stage.stopLoad();
      client = new TextClient(stage.world, stage.cluster);
      random = stage.world.random();
      coordinators = stage.cluster.machines(Role.COORDINATOR);
    }

    /** Plants a fault: an emptied disk node is the only one that the outdated catalog hears. */
    Run withFalseWitness() {
      hasFalseWitness = true;
      return this;
    }

    String check() {
      var sample = new SampleDatabase(stage.world, client, OWN);
      sql(null, "CREATE DATABASE " + NEIGHBOUR + " WITH (regions = 2)");
      copyTheFolderAmid(sample);
      for (String table : List.of("t", "fresh")) {
        write(NEIGHBOUR, table + ",k=foreign n=1i,m=1i");
      }
      stage.world.runFor(Duration.ofSeconds(random.nextInt(5, 40)));

      goBack();
      if (hasFalseWitness || random.nextBoolean()) {
        startWithoutAccepting();
      }
      assertThat(early).as("before the salvage").isEmpty();
      accept();
      assertThat(early).as("before the salvage").isEmpty();
      stage.until("all procedures end", () -> stage.ledger().unfinished().isEmpty());
      return checkTables();
    }

    void copyTheFolderAmid(SampleDatabase sample) {
      int kind = (int) ((seed - 1) % (SampleDatabase.STATEMENTS.size() + OPERATIONS));
      String folder = folders.resolve("backup" + seed).toString();
      int operation = kind - SampleDatabase.STATEMENTS.size();
      if (operation == OPERATIONS - 1) {
        assertThat(stage.run(new Operation.Backup(OWN, folder)).failure()).isNull();
      }
      loseLaterEntries = stage.consensus.rollBackLater();
      int[] entries = {hasFalseWitness ? 0 : random.nextInt(4)};
      stage.atCommit(
          () -> {
            if (stage.ledger().unfinished().isEmpty()) {
              return false;
            }
            loseLaterEntries = stage.consensus.rollBackLater();
            return entries[0]-- <= 0;
          },
          () -> {});
      Region region = regionOf(OWN, "t");
      switch (operation) {
        case 0 -> stage.killForAWhile(stage.owner(region), Duration.ofSeconds(2));
        case 1 -> stage.run(new Operation.MoveRegion(region.id(), null));
        case 2 -> stage.run(new Operation.SplitRegion(region.id()));
        case 3 -> stage.run(new Operation.Drain(stage.ownerName(region)));
        case 4 -> stage.run(new Operation.Drain("disk-4"));
        case 5 -> stage.run(new Operation.Backup(OWN, folder));
        case 6 -> stage.run(new Operation.Restore("copy", folder, null));
        default -> stage.await(sample.send(client, SampleDatabase.STATEMENTS.get(kind)));
      }
      stage.world.runFor(Duration.ofSeconds(3));
      stage.consensus.afterEachCommit(() -> {});
    }

    void goBack() {
      coordinators.forEach(Machine::kill);
      stage.cluster.machines(Role.DISK).forEach(Machine::kill);
      loseLaterEntries.run();
    }

    /** As an operator first does, who then finds that the folders are outdated. */
    void startWithoutAccepting() {
      stage.consensus.afterEachCommit(() ->
          lastChanges().stream()
              .filter(change -> !OF_MEMBERSHIP.contains(change.getClass()))
              .filter(change -> !OF_FAILOVERS.contains(change.getClass()))
              .forEach(early::add));
      coordinators.forEach(stage.cluster::bootIfDown);
      if (hasFalseWitness) {
        Machine disk = stage.world.machine("disk-1");
        disk.replaceVolume(new SimulatedVolume());
        stage.cluster.bootIfDown(disk);
      }
      stage.world.runFor(Duration.ofSeconds(8));
    }

    void accept() {
      try {
        stage.acceptLossBesideRunningDisks(coordinators, () -> {});
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
      stage.consensus.afterEachCommit(() -> {
        if (stage.state().era() == 0) {
          lastChanges().stream()
              .filter(change -> !OF_MEMBERSHIP.contains(change.getClass()))
              .forEach(early::add);
        }
      });
      List<Machine> others = new ArrayList<>(stage.cluster.machines());
      others.removeAll(coordinators);
      Collections.shuffle(others, random);
      for (Machine node : others) {
        if (!node.isRunning() || random.nextBoolean()) {
          stage.killForAWhile(node, Duration.ofMillis(random.nextInt(12_000)));
        }
      }
      stage.until("the salvage", () -> stage.state().era() != 0);
      stage.world.runFor(Duration.ofSeconds(15));
      assertThat(stage.cluster.refusals).isEmpty();
    }

    List<Change> lastChanges() {
      return Codec.decode(stage.consensus.lastEntry(), Entry.class).changes();
    }

    String checkTables() {
      List<String> served = new ArrayList<>();
      for (String database : List.of(OWN, "copy")) {
        for (String table : List.of("t", "fresh")) {
          var answer = client.decide(database, "SELECT k FROM " + table);
          assertThat(answer.error())
              .matches("|.*does not exist.*|.*not found.*|.*could not prove.*");
          if (answer.succeeded()) {
            assertThat(answer.rows().rows()).doesNotContain(List.of("foreign"));
            // A view takes no rows, and a field may have become required.
            String insert =
                "INSERT INTO %s (time, k, n) VALUES (now(), 'later', 1)".formatted(table);
            if (client.decide(database, insert).succeeded()) {
              served.add(database + "." + table);
            }
          }
        }
      }
      write(NEIGHBOUR, "t,k=later n=1i");
      stage.cluster.machines().forEach(Machine::losePower);
      stage.cluster.machines().forEach(stage.cluster::bootIfDown);
      stage.world.runFor(Duration.ofSeconds(10));
      assertThat(sql(NEIGHBOUR, "SELECT k FROM t")).containsExactly(List.of("later"));
      for (String table : served) {
        assertThat(sql(NEIGHBOUR, "SELECT n FROM " + table + " WHERE k = 'later'")).hasSize(1);
      }
      assertThat(stage.cluster.refusals).isEmpty();
      return served + " are served";
    }

    Region regionOf(String database, String table) {
      var catalog = stage.state().catalog();
      long id = catalog.findTable(catalog.database(database).id(), table).id();
      return stage.state().regions().ofTable(id).getFirst();
    }

    void write(String database, String line) {
      assertThat(client.untilDecided(() -> client.write(database, line)).error()).isEmpty();
    }

    List<List<Object>> sql(String database, String statement) {
      var answer = client.decide(database, statement);
      assertThat(answer.error()).as(statement).isEmpty();
      return answer.rows().rows();
    }
  }
}
