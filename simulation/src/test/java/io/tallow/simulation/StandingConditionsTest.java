package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A condition that can last for hours must not keep the cluster from getting over one fault.
 * Service means large writes and large answers, since small ones pass where those do not.
 */
final class StandingConditionsTest {
  private static final String DATABASE = "south";
  private static final String STRUCK = "host-4";
  private static final int ROWS = 2000;
  private static final int LARGEST_MESSAGE = 1400;

  enum Condition {
    NONE,
    FULL_DISKS,
    RETIRED_HOSTS,
    NEW_LEADER,
    SILENT_BUCKET
  }

  enum Fault {
    KILL,
    FREEZE_NODE,
    FREEZE_HOST,
    LARGE_PACKETS_ON_ONE_PATH,
    ONE_CONNECTION
  }

  private Stage stage;
  private TextClient client;
  private Machine gateway;
  @TempDir Path folder;

  static Stream<Arguments> cases() {
    return SimulationTest.seeds("1-1")
        .boxed()
        .flatMap(seed ->
            Stream.of(Condition.values())
                .flatMap(condition ->
                    Stream.of(Fault.values()).map(fault -> Arguments.of(condition, fault, seed))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void everyRegionServesWithinTheLimit(Condition condition, Fault fault, long seed) {
    start(seed);
    bringAbout(condition);

    strike(fault);
    if (condition == Condition.NEW_LEADER) {
      stage.leader().kill();
    }

    long start = stage.world.nanoTime();
    await(start, () -> client.sql(DATABASE, "SELECT k, v FROM t"), this::hasAllRows);
    if (condition == Condition.FULL_DISKS) {
      assertThat(client.decide(DATABASE, "DROP TABLE t PURGE").error()).isEmpty();
    } else {
      await(start, () -> client.write(DATABASE, lines()), TextClient.Answer::succeeded);
    }
    // Only what lasts is worth most of the limit: a split of the network, which this is not.
    assertThat(Duration.ofNanos(stage.world.nanoTime() - start))
        .isLessThan(Stage.LIMIT.dividedBy(2));
  }

  @Test
  void aPathThatLosesLargePacketsIsReportedUntilItIsRepaired() {
    start(1);
    strike(Fault.LARGE_PACKETS_ON_ONE_PATH);
    await(
        stage.world.nanoTime(), () -> client.sql(DATABASE, "SELECT k, v FROM t"), this::hasAllRows);

    stage.until("it is reported", () -> doubts().contains("is cut from"));
    stage.world.links().repair();
    stage.until("it is over", () -> doubts().isEmpty());
  }

  @Test
  void aGatewayWhoseHostLosesAllLargePacketsSendsItsClientsAway() {
    start(1);
    for (Machine other : stage.cluster.machines()) {
      if (!other.equals(gateway)) {
        stage.world.links().loseLargerThan(LARGEST_MESSAGE, gateway.address(), other.address());
      }
    }

    for (int second = 0; second < 20; second++) {
      client.sql(DATABASE, "SELECT k, v FROM t");
      stage.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(stage.cluster.router(gateway).isFit()).isFalse();
    // On TCP, the connections that lose packets are reset again and again.
    stage.world.links().breakConnectionsOf(PeerRequest.Echo.class::isInstance);
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.cluster.router(gateway).isFit()).isFalse();
    assertThat(stage.results("failover")).isEmpty();

    stage.world.links().breakConnectionsOf(_ -> false);
    stage.world.links().repair();
    stage.until("it takes clients again", stage.cluster.router(gateway)::isFit);
  }

  @Test
  void aFailoverThatCannotBeSafeSaysWhy() {
    start(1);
    List.of("storage-4", "disk-2", "disk-3", "disk-4")
        .forEach(node -> stage.world.machine(node).pause());
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.report("storage-4").doubt())
        .contains("too few of its log's disk nodes answer");
  }

  private void start(long seed) {
    stage = new Stage(seed, Duration.ofMinutes(3));
    stage.stopLoad();
    gateway = stage.cluster.addNode("gateway-9", Role.GATEWAY, "host-9");
    stage.world.runFor(Duration.ofSeconds(1));
    client = new TextClient(stage.world, stage.cluster, gateway);
    client.decide(null, "CREATE DATABASE south WITH (regions = 8)");
    assertThat(client.untilDecided(() -> client.write(DATABASE, lines())).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(3));
  }

  private void bringAbout(Condition condition) {
    switch (condition) {
      case NONE, NEW_LEADER -> {}
      case FULL_DISKS -> {
        stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(250 << 10));
        stage.world.runFor(Duration.ofSeconds(3));
        assertThat(stage.await(client.write(DATABASE, lines())).status()).isEqualTo(503);
        stage.world.runFor(Duration.ofSeconds(10));
      }
      case RETIRED_HOSTS -> {
        List<Machine> retired =
            IntStream.rangeClosed(5, 7)
                .mapToObj(i -> stage.cluster.addNode("gateway-" + i, Role.GATEWAY, "host-" + i))
                .toList();
        stage.world.runFor(Duration.ofSeconds(2));
        retired.forEach(Machine::losePower);
        stage.world.runFor(Duration.ofSeconds(40));
        stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
        stage.world.runFor(Duration.ofSeconds(3));
      }
      case SILENT_BUCKET -> {
        stage.cluster.holdStorageRequests(request -> request instanceof ArchiveRequest);
        stage.start(new Operation.StartArchive(folder.toString(), Duration.ofDays(1).toMillis()));
        stage.world.runFor(Duration.ofSeconds(15));
      }
    }
    assertThat(
            client
                .decide(DATABASE, "SELECT node FROM system.regions WHERE table_name = 't'")
                .rows()
                .rows())
        .contains(List.of("storage-4"));
  }

  private void strike(Fault fault) {
    Machine owner = stage.world.machine("storage-4");
    List<Machine> host = stage.cluster.onHost(STRUCK);
    switch (fault) {
      case KILL -> host.forEach(Machine::kill);
      case FREEZE_NODE -> owner.pause();
      case FREEZE_HOST -> host.forEach(Machine::pause);
      case LARGE_PACKETS_ON_ONE_PATH ->
          host.forEach(node ->
              stage
                  .world
                  .links()
                  .stickOnLargerThan(LARGEST_MESSAGE, node.address(), gateway.address()));
      case ONE_CONNECTION -> stage.world.links().loseBulkCalls(gateway.address(), owner.address());
    }
  }

  /** Asks anew each second, as a dashboard or a collector would. */
  private void await(
      long start,
      Supplier<CompletableFuture<TextClient.Answer>> request,
      Predicate<TextClient.Answer> isRight) {
    List<TextClient.Answer> answers = new ArrayList<>();
    do {
      assertThat(Duration.ofNanos(stage.world.nanoTime() - start))
          .as(() -> answers.stream().map(TextClient.Answer::error).distinct().toList().toString())
          .isLessThan(Stage.LIMIT);
      request.get().thenAccept(answers::add);
    } while (!stage.world.runUntil(
        () -> answers.stream().anyMatch(isRight), Duration.ofSeconds(1)));
  }

  private boolean hasAllRows(TextClient.Answer answer) {
    return answer.rows().rows().size() == ROWS;
  }

  private String doubts() {
    stage.world.runFor(Duration.ofMillis(200));
    return Stream.of("storage-4", "gateway-9")
        .flatMap(node -> Stream.ofNullable(stage.report(node).doubt()))
        .collect(Collectors.joining("; "));
  }

  private String lines() {
    return IntStream.range(0, ROWS)
        .mapToObj(i -> "t,k=turbine-%d v=%di 1000".formatted(i, stage.world.random().nextLong()))
        .collect(Collectors.joining("\n"));
  }
}
