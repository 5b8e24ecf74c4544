package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.promises.load.LagRace;
import io.tallow.check.promises.load.Race;
import io.tallow.client.Rows;
import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Races writes, INSERTs and paged queries against schema changes (S5). Even seeds add the faults,
 * moves and splits of {@link Simulation}. {@code -Dtallow.seeds=FIRST-LAST} picks other seeds.
 */
final class RaceTest {
  private static final int ROUNDS = 12;
  private static final int PAGED_TIMES = 150;
  private static final int MOST_REQUESTS = 150;

  @Test
  void eachLineIsStoredUnderOneVersionAndEachReplyIsTrue() {
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds("1-16"), seed -> new Run(seed).play()))
        .isEmpty();
  }

  @Test
  void noGatewayJudgesByWhatWasTrueBeforeAnAcknowledgedChange() throws IOException {
    var stage = new Stage(1);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    client.decide(null, "CREATE DATABASE south WITH (regions = 2)");
    Machine laggard = stage.cluster.machines(Role.GATEWAY).getLast();
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(coordinator.address(), laggard.address(), Duration.ofMillis(100), 0);
    }
    var sender =
        new LagRace.Client() {
          @Override
          public boolean change(String statement) {
            return client.decide("south", statement).succeeded();
          }

          @Override
          public Rows query(String statement) {
            return client.decide("south", statement).rows();
          }

          @Override
          public int write(String lines) {
            return stage.await(client.write("south", lines)).status();
          }
        };
    List<String> violations = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      violations.addAll(LagRace.run(sender, "south", round));
    }
    assertThat(violations).isEmpty();
    assertThat(stage.results("alter_database")).hasSize(60);
  }

  @Test
  void writesThatCrossSplitsAreStoredWholeWithoutAnError() {
    var stage = new Stage(1);
    var client = new TextClient(stage.world, stage.cluster);
    client.decide(null, "CREATE DATABASE south WITH (regions = 2)");
    stage.await(client.write("south", splitLines(0)));
    List<CompletableFuture<Answer>> writes = new ArrayList<>();

    long databaseId = stage.state().catalog().findDatabase("south").id();
    for (Region region : List.copyOf(stage.state().regionsOf(databaseId))) {
      stage.start(new Operation.SplitRegion(region.id()));
      for (int i = 0; i < 100; i++) {
        writes.add(client.write("south", splitLines(writes.size() + 1)));
        stage.world.runFor(Duration.ofMillis(2));
      }
    }

    assertThat(writes).allMatch(write -> stage.await(write).status() == 204);
    assertThat(stage.state().regionsOf(databaseId)).hasSize(4);
    for (int farm = 0; farm < 16; farm++) {
      String query =
          "SELECT count(*) FROM t WHERE farm = 'f%d' AND n = 1000000000000 + time_n AND note = farm"
              .formatted(farm);
      assertThat(client.decide("south", query).rows().integer(0, 0)).isEqualTo(201);
    }
  }

  private static String splitLines(int time) {
    return IntStream.range(0, 16)
        .mapToObj(farm ->
            "t,farm=f%d n=%di,time_n=%di,note=\"f%d\" %d"
                .formatted(farm, 1_000_000_000_000L + time, time, farm, time))
        .collect(Collectors.joining("\n"));
  }

  private static final class Run {
    private final Simulation simulation;
    private final World world;
    private final TextClient client;
    private final boolean faulty;

    Run(long seed) {
      simulation = new Simulation(seed);
      world = simulation.world;
      client = new TextClient(world, simulation.cluster);
      faulty = seed % 2 == 0;
    }

    Simulation.Summary play() {
      simulation.start();
      for (int i = 0; i < Race.DATABASE_OPTIONS.size(); i++) {
        client.decide(
            null, "CREATE DATABASE raced%d WITH (%s)".formatted(i, Race.DATABASE_OPTIONS.get(i)));
      }
      List<Race> races =
          IntStream.range(0, ROUNDS).mapToObj(round -> new Race(round, PAGED_TIMES)).toList();
      races.forEach(this::prepare);
      if (faulty) {
        simulation.disturb();
        world.schedule(Simulation.FAULTY_TIME, simulation::calm);
      }
      races.forEach(this::run);
      Simulation.Summary summary = simulation.finish();
      assertThat(races.stream().flatMap(race -> audit(race).stream()).toList()).isEmpty();
      return summary;
    }

    private void prepare(Race race) {
      assertThat(client.decide(databaseOf(race), race.creation()).error()).isEmpty();
      assertThat(
              client.untilDecided(() -> client.write(databaseOf(race), race.pagedLines())).error())
          .isEmpty();
    }

    private void run(Race race) {
      var begun = new CompletableFuture<Boolean>();
      var changed = new CompletableFuture<Boolean>();
      CompletableFuture<Answer> query =
          client.sql(
              databaseOf(race),
              race.pagedQuery(),
              null,
              () -> {
                begun.complete(true);
                return changed;
              });
      world.await(CompletableFuture.anyOf(begun, query));

      keepSending(race, changed, MOST_REQUESTS);
      if (client.decide(databaseOf(race), race.change()).succeeded()) {
        world.await(client.write(databaseOf(race), race.changed()));
        world.await(send(race));
      }
      changed.complete(true);

      Answer paged = world.await(query);
      assertThat(paged.status()).as(paged.error()).isIn(200, 503, TextClient.NO_REPLY);
      if (paged.succeeded()) {
        race.paged(paged.rows());
      }
      world.runFor(Duration.ofMillis(faulty ? 500 : 50));
    }

    private void keepSending(Race race, CompletableFuture<Boolean> changed, int left) {
      if (left > 0 && !changed.isDone()) {
        send(race);
        Duration gap = Duration.ofNanos(world.random().nextLong(2_000_000));
        world.schedule(gap, () -> keepSending(race, changed, left - 1));
      }
    }

    private CompletableFuture<?> send(Race race) {
      long request = race.begin();
      return (request % 3 == 0
              ? client.sql(databaseOf(race), race.insert(request))
              : client.write(databaseOf(race), race.lines(request)))
          .thenAccept(answer -> race.answered(request, answer.status()));
    }

    private List<String> audit(Race race) {
      for (String table : race.tables()) {
        Answer stored = client.decide(databaseOf(race), Race.finalQuery(table));
        assertThat(stored.status()).as(stored.error()).isIn(200, 404);
        race.found(table, stored.rows());
      }
      return race.violations();
    }

    private static String databaseOf(Race race) {
      return "raced" + race.database();
    }
  }
}
