package io.tallow.acceptance.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tries every documented endpoint and every port without credentials and with another tenant's. */
class AccessTest {
  private static final Set<String> OPEN_PATHS = Set.of("/", "/ping", "/health");

  /** These answer any tenant, with only what is its own. */
  private static final Set<String> LISTINGS = Set.of("/admin/catalog", "/admin/procedures");

  private static SecuredCluster cluster;
  private static TallowClient root;
  private static String intruderToken;
  private static TallowClient intruder;

  /** Valid arguments for any endpoint, all aimed at the victim. */
  private static String arguments;

  private record Endpoint(String method, String path) {
    Reply call(TallowClient client) throws IOException {
      String body =
          switch (path) {
            case "/sql", "/sql/query" -> "SELECT * FROM secrets";
            case "/sql/load" -> "INSERT INTO secrets VALUES (now(), 2)";
            case "/query" -> "q=CREATE+DATABASE+victim";
            default -> "secrets v=2 1";
          };
      return TallowClient.retrying(() ->
          method.equals("GET")
              ? client.get(path + arguments)
              : client.post(path + arguments, body.getBytes(UTF_8)));
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = SecuredCluster.start(new ClusterShape(1, 1, 1, 1, 1), folder);
    root = cluster.root();
    root.execute(null, "CREATE DATABASE victim");
    root.execute(null, "CREATE DATABASE intruder");
    root.store("victim", "secrets v=1 1");
    root.store("intruder", "own v=1 1");
    root.store("victim", "old_secrets v=1 1");
    root.execute("victim", "DROP TABLE old_secrets");
    intruderToken = cluster.createToken("intruder", "intruder", "admin");
    intruder = cluster.client(intruderToken);
    arguments =
        "?q=CREATE+DATABASE+victim&db=victim&table=secrets&node=storage-1&name=intruder&right=admin&step=commit&folder=/nonexistent&lease=1&load=a&row=0&region=%d&id=%d"
            .formatted(
                root.execute(null, "SELECT region_id FROM system.regions WHERE database = 'victim'")
                    .integer(0, 0),
                root.execute(null, "SELECT id FROM system.procedures WHERE database = 'victim'")
                    .integer(0, 0));
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = cluster) {
      assertThat(root.execute("victim", "SELECT v FROM secrets").rows())
          .containsExactly(List.of(1.0));
    }
  }

  private static List<Endpoint> guardedEndpoints() throws IOException {
    List<Endpoint> endpoints =
        Pattern.compile("`(GET|POST) (/[\\w/-]*)")
            .matcher(Files.readString(Path.of("../docs/reference/http.md")))
            .results()
            .map(found -> new Endpoint(found.group(1), found.group(2)))
            .filter(endpoint -> !OPEN_PATHS.contains(endpoint.path()))
            .toList();
    assertThat(endpoints).hasSizeGreaterThan(20);
    return endpoints;
  }

  @Test
  void everyEndpointNeedsAValidToken() throws IOException {
    for (TallowClient stranger : List.of(cluster.client(null), cluster.client("tallow_guessed"))) {
      for (Endpoint endpoint : guardedEndpoints()) {
        assertThat(endpoint.call(stranger).status()).as("%s", endpoint).isEqualTo(401);
      }
      for (String path : OPEN_PATHS) {
        assertThat(stranger.get(path).orThrow().text()).doesNotContain("victim");
      }
    }
  }

  @Test
  void noEndpointServesAnotherTenant() throws IOException {
    for (Endpoint endpoint : guardedEndpoints()) {
      Reply reply = endpoint.call(intruder);
      assertThat(reply.text()).as("%s", endpoint).doesNotContain("victim", "secrets");
      boolean namesAProcedure = endpoint.path().matches("/admin/procedures/(show|cancel)");
      int expected = LISTINGS.contains(endpoint.path()) ? 200 : namesAProcedure ? 404 : 403;
      assertThat(reply.status()).as("%s", endpoint).isEqualTo(expected);
    }
  }

  @Test
  void theHistoryNamesTokensAndShowsATenantOnlyItsOwnChanges() throws IOException {
    intruder.execute("intruder", "COMMENT ON TABLE own IS 'mine'");
    String others =
        "SELECT DISTINCT type FROM system.changes WHERE database IS DISTINCT FROM 'intruder'";

    assertThat(intruder.execute("intruder", others).rows()).isEmpty();
    assertThat(cluster.client(cluster.rootToken()).execute(null, others).rows())
        .contains(List.of("create_token"));
    assertThat(
            intruder
                .execute(
                    "intruder",
                    "SELECT token <> 'root' FROM system.changes WHERE statement LIKE 'COMMENT%'")
                .rows())
        .containsExactly(List.of(true));
  }

  @Test
  void theHistoryWithholdsFromATenantTextThatMayTellOfOthers() throws IOException {
    var root = cluster.client(cluster.rootToken());
    root.execute("intruder", "COMMENT ON TABLE own IS 'checked' /* as was victim.secrets */");
    String telling = "SELECT token FROM system.changes WHERE statement LIKE '%checked%victim%'";
    String withheld =
        "SELECT DISTINCT token FROM system.changes WHERE statement IS NULL AND target LIKE '%own'";

    assertThat(root.execute("intruder", telling).rows()).hasSize(1);
    assertThat(intruder.execute("intruder", telling).rows()).isEmpty();
    assertThat(intruder.execute("intruder", withheld).rows()).contains(List.of("root"));
  }

  @Test
  void aTenantIsToldOfNoRightsToAnothersDatabase() throws IOException {
    String rights =
        """
        SELECT has_database_privilege('victim', 'connect'), has_database_privilege('none', 'connect'),
          has_database_privilege('intruder', 'connect'), has_table_privilege('intruder.own', 'insert')
            AND has_table_privilege('intruder.public.own', 'insert'),
          has_table_privilege(name, 'select') IS TRUE, has_database_privilege(home, 'connect') IS TRUE
        FROM (VALUES ('victim.secrets', 'victim')) other (name, home)\
        """;
    assertThat(intruder.execute("intruder", rights).rows())
        .containsExactly(List.of(false, false, true, true, false, false));
  }

  @Test
  void noStatementReachesAnotherTenant() throws IOException {
    for (String statement :
        List.of(
            "SELECT * FROM secrets",
            "SELECT * FROM absent",
            "SELECT * FROM (SELECT v FROM secrets) AS inner_query",
            "EXPLAIN ANALYZE SELECT * FROM secrets",
            "DESCRIBE secrets",
            "SELECT 'secrets'::regclass",
            "SELECT pg_get_indexdef(oid) FROM generate_series(16384, 20000) oid",
            "CREATE VIEW intruder.window_in AS SELECT * FROM secrets",
            "DROP VIEW IF EXISTS secrets",
            "INSERT INTO intruder.own (time, v) SELECT time, v FROM secrets",
            "INSERT INTO secrets (time, v) SELECT time, v FROM intruder.own",
            "SHOW TABLES",
            "SHOW CREATE TABLE secrets",
            "INSERT INTO secrets (time, v) VALUES (now(), 2)",
            "ALTER TABLE secrets DROP COLUMN v",
            "TRUNCATE secrets",
            "UNDROP TABLE secrets AS mine",
            "PURGE TABLE secrets",
            "DROP TABLE IF EXISTS secrets",
            "CREATE TABLE t (time TIMESTAMP, v BIGINT, PRIMARY KEY (time))",
            "DROP DATABASE victim",
            "CREATE DATABASE another",
            "ALTER DATABASE intruder SET (max_series = 0)")) {
      assertThat(intruder.sql("victim", statement).status()).as(statement).isEqualTo(403);
    }
    assertThat(intruder.sql("intruder", "SELECT * FROM victim.secrets").succeeded()).isFalse();
  }

  @Test
  void listingsShowATenantOnlyItsOwn() throws IOException {
    String counted = "SELECT coalesce(sum(regions), 0)::bigint FROM system.region_counts";
    assertThat(intruder.execute("intruder", counted).integer(0, 0))
        .isEqualTo(
            intruder.execute("intruder", "SELECT count(*) FROM system.regions").integer(0, 0));
    for (String table :
        List.of(
            "system.regions",
            "system.procedures",
            "system.locks",
            "system.dropped_tables",
            "system.tables",
            "system.time_limits",
            "system.tenants",
            "pg_class",
            "pg_attribute",
            "pg_database",
            "pg_tables",
            "pg_indexes",
            "pg_constraint",
            "information_schema.key_column_usage",
            "information_schema.tables",
            "information_schema.columns")) {
      assertThat(intruder.execute("intruder", "SELECT * FROM " + table).toString())
          .doesNotContain("victim", "secrets");
      assertThat(intruder.sql("victim", "SELECT * FROM " + table).text())
          .doesNotContain("victim", "secrets");
    }
    assertThat(intruder.execute(null, "SHOW DATABASES").rows())
        .containsExactly(List.of("intruder"));
    assertThat(intruder.execute(null, "SELECT * FROM system.nodes").rows()).isEmpty();
    assertThat(intruder.execute(null, "SELECT DISTINCT table_name FROM system.regions").rows())
        .containsExactly(List.of("own"));
  }

  @Test
  void eachRightAllowsOnlyItsOwnWork() throws IOException {
    Map<String, List<Integer>> statuses = new TreeMap<>();
    for (String right : List.of("read", "write", "admin")) {
      TallowClient client = cluster.client(cluster.createToken("for-" + right, "intruder", right));
      statuses.put(
          right,
          List.of(
              TallowClient.retrying(() -> client.sql("intruder", "SELECT * FROM own")).status(),
              TallowClient.retrying(() -> client.write("intruder", "own v=1 1")).status(),
              TallowClient.retrying(
                      () -> client.sql("intruder", "INSERT INTO own (time, v) VALUES (now(), 1)"))
                  .status(),
              TallowClient.retrying(() -> client.sql("intruder", "TRUNCATE own")).status()));
    }

    assertThat(statuses)
        .isEqualTo(
            Map.of(
                "read",
                List.of(200, 403, 403, 403),
                "write",
                List.of(403, 204, 200, 403),
                "admin",
                List.of(200, 204, 200, 200)));
  }

  @Test
  void aTokenEndsWhenItOrItsDatabaseIsDropped() throws IOException {
    root.execute(null, "CREATE DATABASE reused");
    TallowClient revoked = cluster.client(cluster.createToken("revoked", "reused", "admin"));
    TallowClient formerTenant = cluster.client(cluster.createToken("former", "reused", "admin"));
    revoked.execute("reused", "SHOW TABLES");

    root.post("/admin/tokens/drop?name=revoked", new byte[0]).orThrow();
    assertThat(revoked.sql("reused", "SHOW TABLES").status()).isEqualTo(401);

    root.execute(null, "DROP DATABASE reused");
    root.execute(null, "CREATE DATABASE reused");
    assertThat(formerTenant.sql("reused", "SHOW TABLES").status()).isEqualTo(401);
  }

  @Test
  void noNodeStoresASecret() throws IOException {
    try (Stream<Path> files = Files.walk(cluster.nodes().folder())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String content = Files.readString(file, ISO_8859_1);
        assertThat(content.contains(intruderToken) || content.contains(cluster.rootToken()))
            .as("%s", file)
            .isFalse();
      }
    }
  }

  @Test
  void thePostgresPortNeedsTlsAndTheRightToken() throws Exception {
    assertThat(countOverPostgres("verify-full", cluster.rootToken())).isEqualTo(1);

    assertThatThrownBy(() -> countOverPostgres("disable", cluster.rootToken()))
        .isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> countOverPostgres("verify-full", "")).isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> countOverPostgres("verify-full", "tallow_guessed"))
        .hasMessageContaining("not valid");
    assertThatThrownBy(() -> countOverPostgres("verify-full", intruderToken))
        .hasMessageContaining("may not");
  }

  @Test
  void anOpenSessionLosesItsRightsWithItsToken() throws Exception {
    try (Connection connection =
        connect("verify-full", cluster.createToken("session", "victim", "read"))) {
      assertThat(countSecrets(connection)).isEqualTo(1);
      root.post("/admin/tokens/drop?name=session", new byte[0]).orThrow();

      assertThatThrownBy(() -> countSecrets(connection)).hasMessageContaining("not valid");
    }
  }

  private static long countOverPostgres(String sslMode, String token)
      throws IOException, SQLException {
    try (Connection connection = connect(sslMode, token)) {
      return countSecrets(connection);
    }
  }

  private static Connection connect(String sslMode, String token) throws IOException, SQLException {
    var settings = new Properties();
    settings.putAll(
        Map.of(
            "user",
            "any",
            "password",
            token,
            "sslmode",
            sslMode,
            "sslrootcert",
            cluster.credentials().resolve("ca.crt").toString()));
    String url = "jdbc:postgresql://" + cluster.nodes().file().postgres().getFirst() + "/victim";
    return DriverManager.getConnection(url, settings);
  }

  private static long countSecrets(Connection connection) throws SQLException {
    try (ResultSet rows =
        connection.createStatement().executeQuery("SELECT count(*) FROM secrets")) {
      rows.next();
      return rows.getLong(1);
    }
  }

  @Test
  void portsBetweenNodesAnswerNobodyWithoutACertificate() throws IOException {
    Rows nodes = root.execute(null, "SELECT role, address FROM system.nodes");
    List<Integer> ports = new ArrayList<>();
    for (int row = 0; row < nodes.size(); row++) {
      int port = URI.create("tcp://" + nodes.text(row, 1)).getPort();
      ports.addAll(
          nodes.text(row, 0).equals("coordinator") ? List.of(port, port + 1) : List.of(port));
    }
    assertThat(ports).hasSize(5);

    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int port : ports) {
      assertThat(answerOf(new Socket(loopback, port))).doesNotContain("HTTP");
      assertThat(answerOf(cluster.tls().getSocketFactory().createSocket(loopback, port))).isEmpty();
    }
    assertThat(answerOf(new Socket(loopback, root.url().getPort()))).doesNotContain("HTTP");
  }

  private static String answerOf(Socket socket) throws IOException {
    try (socket) {
      socket.setSoTimeout(60_000);
      String request =
          "GET /metrics HTTP/1.1\r\nAuthorization: Bearer " + intruderToken + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    } catch (SSLException | SocketException refused) {
      return "";
    }
  }
}
