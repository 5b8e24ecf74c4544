package io.tallow.acceptance.gateway;

import static io.tallow.acceptance.gateway.PostgresMessages.cancelAt;
import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static io.tallow.acceptance.gateway.PostgresMessages.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finds and stops a query through another gateway than the one that runs it. */
class RunningQueriesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int TLS_REQUEST = 80877103;

  /** It would run for the better part of a minute. */
  private static final String SLOW =
      IntStream.range(0, 5000)
          .mapToObj(i -> "sin(v * " + i + ") > 2")
          .collect(Collectors.joining(" OR ", "SELECT count(*)\nFROM t WHERE ", ""));

  private static final String SLOW_ONES =
      "FROM system.queries WHERE statement LIKE 'SELECT count%' AND nodes <> ''";

  private static SecuredCluster cluster;
  private static TallowClient reader;
  private static String readerToken;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = SecuredCluster.start(new ClusterShape(1, 1, 1, 2, 1), folder);
    for (String database : List.of("north", "south")) {
      cluster.root().execute(null, "CREATE DATABASE " + database + " WITH (regions = 1)");
      cluster
          .root()
          .store(
              database,
              IntStream.range(0, 500_000)
                  .mapToObj(i -> "t v=" + i + " " + i)
                  .collect(Collectors.joining("\n")));
    }
    readerToken = cluster.createToken("reader", "north", "read");
    reader = cluster.client(readerToken);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void onlyItsOwnTenantSeesAndCancelsAQuery() throws Exception {
    TallowClient admin = throughOtherGateway(cluster.createToken("admin", "north", "admin"));
    TallowClient colleague = throughOtherGateway(cluster.createToken("colleague", "north", "read"));
    TallowClient stranger = throughOtherGateway(cluster.createToken("stranger", "south", "admin"));
    Future<Reply> query = startSlowQuery(reader);

    Rows seen = colleague.execute("north", "SELECT id, database, token, seconds > 0 " + SLOW_ONES);
    long id = seen.integer(0, 0);
    assertThat(seen.rows().getFirst().subList(1, 4)).containsExactly("north", "reader", true);
    assertThat(stranger.execute("north", "SELECT id " + SLOW_ONES).rows()).isEmpty();
    assertThat(stranger.execute("north", "SELECT pg_cancel_backend(" + id + ")").cell(0, 0))
        .isEqualTo(false);
    assertThat(colleague.execute("north", "SELECT pg_cancel_backend(" + id + ")").cell(0, 0))
        .isEqualTo(false);
    assertThat(query).isNotDone();

    assertThat(admin.execute("north", "SELECT pg_cancel_backend(id) " + SLOW_ONES).rows())
        .containsExactly(List.of(true));
    assertThat(query.get().code()).isEqualTo("57014");
  }

  /** A driver cancels on a new connection, which a load balancer may send anywhere. */
  @Test
  void aDriversCancelMayReachAnotherGateway() throws Exception {
    List<TallowClient> gateways = cluster.nodes().clients();
    try (Socket plain = postgresPortOf(gateways.getFirst())) {
      send(plain, "", ByteBuffer.allocate(4).putInt(TLS_REQUEST).array());
      assertThat(plain.getInputStream().read()).isEqualTo('S');
      Socket session =
          cluster.tls().getSocketFactory().createSocket(plain, "localhost", plain.getPort(), true);
      send(session, "", "\0\3\0\0user\0any\0database\0north\0\0".getBytes(UTF_8));
      send(session, "p", (readerToken + "\0").getBytes(UTF_8));
      byte[] key = readUntil(session, "K");
      readUntil(session, "Z");
      send(session, "Q", (SLOW + "\0").getBytes(UTF_8));
      awaitSlowQuery();

      cancelAt(gateways.getLast(), key);

      assertThat(readUntil(session, "EC"))
          .asString(UTF_8)
          .contains("57014", "canceling statement due to user request");
    }
  }

  @Test
  void noTenantSeesTheQueriesOfTheClustersOwnTokens() throws Exception {
    Future<Reply> query = startSlowQuery(cluster.root());

    assertThat(throughOtherGateway(readerToken).execute("north", "SELECT id " + SLOW_ONES).rows())
        .isEmpty();

    cluster.root().execute(null, "SELECT pg_cancel_backend(id) " + SLOW_ONES);
    assertThat(query.get().code()).isEqualTo("57014");
  }

  @Test
  void aDatabasesTimeOutHoldsHoweverItsTableIsNamedAndIsLogged() throws IOException {
    cluster.root().execute(null, "ALTER DATABASE south SET (statement_timeout = '1200 ms')");

    Reply reply =
        TallowClient.retrying(
            () -> cluster.root().sql("north", SLOW.replace("FROM t", "FROM south.t")));

    assertThat(reply.error()).contains("statement timeout of 1200 ms");
    Path log = cluster.nodes().folder().resolve("logs/gateway-1.log");
    Pause.until(
        "the slow query's line",
        PATIENCE,
        () -> Files.readString(log).contains("statement=\"SELECT count(*)\\nFROM south.t"));
  }

  @Test
  void aTenantHasItsOwnTimeOutWhicheverDatabaseItNames() throws IOException {
    cluster.root().execute(null, "CREATE DATABASE hasty WITH (statement_timeout = '1 ms')");
    TallowClient hasty = cluster.client(cluster.createToken("hasty", "hasty", "read"));
    String query = "SELECT sum(n % 7) FROM generate_series(1, 20000000) n";

    assertThat(reader.replyTo("hasty", query).text())
        .isEqualTo(reader.replyTo("missing", query).orThrow().text());
    assertThat(hasty.replyTo("missing", query).error()).contains("statement timeout of 1 ms");
  }

  private static Future<Reply> startSlowQuery(TallowClient client) throws IOException {
    Future<Reply> query = Parallel.start(() -> client.sql("north", SLOW));
    awaitSlowQuery();
    return query;
  }

  private static void awaitSlowQuery() throws IOException {
    Pause.until(
        "the query to run",
        PATIENCE,
        () -> cluster.root().execute(null, "SELECT id " + SLOW_ONES).size() == 1);
  }

  private static TallowClient throughOtherGateway(String token) throws IOException {
    return cluster.nodes().clients().getLast().withTls(cluster.tls()).withToken(token);
  }
}
