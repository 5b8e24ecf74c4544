package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Raises each {@link Size} to its limit, in one request and then gradually, on nodes with the least
 * heaps. It then kills an owner and the leader. Any request may be refused, but no other process
 * may die, and another tenant must keep its rows and be served.
 *
 * <p>With {@code -Dtallow.rounds=200}, each size grows for longer, in a cluster of its own. {@code
 * -Dtallow.sizes} takes a pattern of names.
 */
class SmallestHeapsTest {
  private static final int SHORT_ROUNDS = 6;
  private static final int CLIENTS = 3;
  private static final int ROUNDS = Integer.getInteger("tallow.rounds", SHORT_ROUNDS);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private LocalCluster cluster;
  private TallowClient client;
  private final List<String> killed = new ArrayList<>();
  private int quietRows;

  /**
   * A small gateway is the likeliest to die, and a large one lets the most through to the others.
   */
  static Stream<Arguments> sizes() {
    List<Size> all =
        Size.all().stream()
            .filter(size -> size.name().matches(System.getProperty("tallow.sizes", ".*")))
            .toList();
    List<List<Size>> runs =
        ROUNDS == SHORT_ROUNDS ? List.of(all) : all.stream().map(List::of).toList();
    return Stream.of("128m", "1g")
        .flatMap(heap -> runs.stream().map(sizes -> Arguments.of(heap, sizes)));
  }

  @ParameterizedTest(name = "gateway of {0}: {1}")
  @MethodSource("sizes")
  void noSizeKillsANodeOrItsSuccessor(String gatewayHeap, List<Size> sizes) throws Exception {
    List<String> heaps =
        List.of(
            "env",
            "TALLOW_JAVA_OPTIONS=-Xmx128m -XX:MinHeapSize=128m "
                + System.getenv().getOrDefault("TALLOW_JAVA_OPTIONS", ""),
            "TALLOW_STORAGE_JAVA_OPTIONS=-Xmx160m",
            "TALLOW_GATEWAY_JAVA_OPTIONS=-Xmx" + gatewayHeap);
    try (var started = LocalCluster.start(new ClusterShape(3, 3, 3, 1, 3), folder, 0, heaps)) {
      cluster = started;
      client = cluster.client().withTimeout(PATIENCE);
      client.execute(null, "CREATE DATABASE quiet WITH (regions = 3)");
      assertQuietTenantIsServed();
      for (Size size : sizes) {
        setUp(size);
      }

      for (Size size : sizes) {
        try {
          raise(size);
        } finally {
          assertNoDeaths(size.name());
        }
        assertQuietTenantIsServed();
      }

      String owner =
          client
              .execute(
                  null,
                  "SELECT node FROM system.regions WHERE database = '%s' OR database = 'quiet' ORDER BY database = 'quiet' LIMIT 1"
                      .formatted(sizes.getFirst()))
              .text(0, 0);
      kill(owner);
      kill(client.execute(null, "SELECT node FROM system.nodes WHERE is_leader").text(0, 0));
      Pause.until(
          "all regions to serve",
          PATIENCE,
          () -> {
            assertNoDeaths("the failover");
            return client
                    .execute(
                        null,
                        "SELECT count(*) FROM system.regions WHERE state <> 'open' OR node = '"
                            + owner
                            + "'")
                    .integer(0, 0)
                == 0;
          });
      assertQuietTenantIsServed();
      assertNoDeaths("the failover");
    }
  }

  private void setUp(Size size) throws IOException {
    client.execute(null, "CREATE DATABASE " + size);
    for (String statement : size.setUp()) {
      if (statement.startsWith("INSERT")) {
        TallowClient.retrying(() -> client.sql(size.name(), statement)).orThrow();
      } else {
        client.execute(size.name(), statement);
      }
    }
  }

  private void raise(Size size) throws Exception {
    // The largest request that these nodes take is the hardest on them.
    int count = size.limit();
    while (isRefusal(send(size, count, 0)) && count > 1) {
      count /= 2;
    }
    int some = Math.ceilDiv(count, 4);
    List<Callable<Reply>> rounds = new ArrayList<>();
    IntStream.rangeClosed(1, ROUNDS)
        .forEach(round -> rounds.add(() -> sendAgainIfBusy(size, some, round)));
    try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS)) {
      for (Future<Reply> round : clients.invokeAll(rounds)) {
        round.get();
      }
    }
  }

  private Reply sendAgainIfBusy(Size size, int count, int round) throws IOException {
    Reply reply = send(size, count, round);
    return reply.retryable() ? send(size, count, round) : reply;
  }

  /** InfluxQL gives its errors in a reply of 200. */
  private static boolean isRefusal(Reply reply) {
    return !reply.succeeded() || reply.text().contains("\"error\"");
  }

  private Reply send(Size size, int count, int round) throws IOException {
    Reply reply = size.request().send(client, size.name(), count, round);
    assertThat(reply.status())
        .as("%d %s: %s", count, size, reply)
        .isIn(200, 204, 400, 409, 413, 503);
    // A size whose statement is never understood would test nothing.
    assertThat(reply.text()).as("%d %s", count, size).doesNotContain("\"42601\"", "\"0A000\"");
    return reply;
  }

  private void kill(String node) throws IOException {
    killed.add(node);
    cluster.kill(node);
  }

  private void assertNoDeaths(String during) throws IOException {
    List<String> dead = new ArrayList<>();
    for (var node : cluster.file().nodes()) {
      if (!cluster.isAlive(node.name())) {
        dead.add(node.name());
      }
    }
    assertThat(dead)
        .as("the dead after %s, with logs in %s", during, folder)
        .containsExactlyInAnyOrderElementsOf(killed);
  }

  private void assertQuietTenantIsServed() throws IOException {
    for (int farm = 0; farm < 10; farm++) {
      client.store("quiet", "m,farm=" + farm + " v=1 " + ++quietRows);
    }
    assertThat(client.execute("quiet", "SELECT count(*) FROM m").integer(0, 0))
        .isEqualTo(quietRows);
  }
}
