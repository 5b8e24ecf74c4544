package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Counts;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins the calls between nodes, the timers and the hand-overs to other threads, which cost more
 * than the rows do. Lower a limit when its count falls.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MessageCountTest {
  private static final Duration SPAN = Duration.ofSeconds(10);

  /** So many that the pings which requests make needless hardly show. */
  private static final int REQUESTS = 2000;

  private final Stage stage =
      new Stage(1, Duration.ofHours(1), SimulatedCluster::deployOnAmpleCores);
  private final HttpClient client = new HttpClient(stage.cluster);
  private final List<Farm> farms = Fleet.create(stage, "counted", 20);

  @BeforeAll
  void fill() {
    stage.cluster.machines().forEach(Machine::warmUp);
    stage.stopLoad();
    serve(1, "/write", this::row);
    serve(1, "/sql", MessageCountTest::query);
  }

  @ParameterizedTest
  @CsvSource({
    "COORDINATOR, 40, 55, 3",
    "STORAGE, 4, 40, 0.5",
    "DISK, 2, 32, 4",
    "GATEWAY, 6, 35, 0.5"
  })
  void anIdleNodeEachSecond(Role role, double calls, double timers, double handOvers) {
    List<Machine> nodes = stage.cluster.machines(role);

    check(role, atRest(nodes), SPAN.toSeconds() * nodes.size(), calls, timers, handOvers);
  }

  @ParameterizedTest
  @CsvSource({"1, 4.2, 3.3, 3.3", "50, 2.1, 2.7, 0.9"})
  void aWrite(int atOnce, double calls, double timers, double handOvers) {
    Counts counts = beyondRest(() -> serve(atOnce, "/write", this::row));

    check("writes, " + atOnce + " at once", counts, REQUESTS, calls, timers, handOvers);
  }

  @ParameterizedTest
  @CsvSource({"1, 3.2, 5.4, 0.2", "50, 3, 5.4, 0.2"})
  void aSmallQuery(int atOnce, double calls, double timers, double handOvers) {
    Counts counts = beyondRest(() -> serve(atOnce, "/sql", MessageCountTest::query));

    check("queries, " + atOnce + " at once", counts, REQUESTS, calls, timers, handOvers);
  }

  @Test
  void requestsThatNoClientWaitsForShareAnEntry() {
    long entries = stage.cluster.committed().sequence();
    var trim = new CoordinatorRequest.TrimLog(stage.region().lease(), 0);
    for (int i = 0; i < 20; i++) {
      stage.ask(trim);
      stage.world.runFor(Duration.ofMillis(20));
    }
    stage.await(stage.ask(trim));

    assertThat(stage.cluster.committed().sequence() - entries).isBetween(1L, 8L);
  }

  private static void check(
      Object what, Counts counts, long among, double calls, double timers, double handOvers) {
    double[] each = {
      (double) counts.calls() / among,
      (double) counts.timers() / among,
      (double) counts.handOvers() / among
    };
    assertThat(each[0] <= calls && each[1] <= timers && each[2] <= handOvers)
        .as("%s: %.2f calls, %.2f timers, %.2f hand-overs", what, each[0], each[1], each[2])
        .isTrue();
  }

  private Counts atRest(List<Machine> nodes) {
    stage.world.runFor(SPAN.multipliedBy(2));
    return during(nodes, () -> stage.world.runFor(SPAN));
  }

  private Counts beyondRest(Runnable load) {
    Counts idle = atRest(stage.cluster.machines());
    return during(stage.cluster.machines(), load).minus(idle);
  }

  private static Counts during(List<Machine> nodes, Runnable action) {
    Counts before = countsOf(nodes);
    action.run();
    return countsOf(nodes).minus(before);
  }

  private static Counts countsOf(List<Machine> nodes) {
    return nodes.stream().map(Machine::counts).reduce(Counts.NONE, Counts::plus);
  }

  private void serve(int atOnce, String path, Function<Farm, String> body) {
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    List<HttpPort.Reply> replies = new ArrayList<>();
    for (int sent = 1; sent <= REQUESTS; sent++) {
      Farm farm = farms.get(sent % farms.size());
      client.send(gateway, "POST", path + "?db=counted", body.apply(farm), replies::add);
      if (sent % atOnce == 0) {
        stage.world.runFor(SPAN.multipliedBy(atOnce).dividedBy(REQUESTS));
      }
    }
    stage.until("every request is answered", () -> replies.size() == REQUESTS);
    assertThat(replies.stream().filter(reply -> !reply.succeeded()).findAny()).isEmpty();
  }

  private String row(Farm farm) {
    return farm.line(farm.sent + 1, stage.world.wallNanos() + farm.sent);
  }

  private static String query(Farm farm) {
    return Farm.query(List.of(farm));
  }
}
