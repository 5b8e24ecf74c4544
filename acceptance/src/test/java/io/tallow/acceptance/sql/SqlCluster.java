package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** One cluster for all of this package's tests. Each test works in a database of its own. */
final class SqlCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private int databases;

  /** Hands the cluster to any constructor or method that asks for it. */
  static final class Provider implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SqlCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(SqlCluster.class);
    }
  }

  SqlCluster() throws IOException {
    this(1);
  }

  SqlCluster(int gateways) throws IOException {
    cluster = LocalCluster.start(new ClusterShape(1, 1, 2, gateways, 1));
  }

  /** Each gateway's, as host:port. */
  List<String> postgresAddresses() throws IOException {
    return cluster.file().postgres();
  }

  TallowClient http() throws IOException {
    return cluster.client();
  }

  String newDatabase() throws IOException {
    String name = "sql_" + ++databases;
    http().execute(null, "CREATE DATABASE " + name);
    return name;
  }

  /** As host:port. */
  String postgresAddress() throws IOException {
    return cluster.file().postgres().getFirst();
  }

  Connection connect(String database) throws IOException, SQLException {
    return Jdbc.connect(postgresAddress(), database, "tallow");
  }

  /** Stops the database's schema changes before they commit, or lets them go on. */
  void holdCommits(String database, boolean held) throws IOException {
    administer(held ? "steps/hold" : "steps/release", database + "&step=commit");
  }

  void flush(String database) throws IOException {
    administer("flush", database);
  }

  void compact(String database) throws IOException {
    administer("compact", database);
  }

  /** Splits one region of a table, and waits until that is done. */
  void split(String database, String table) throws IOException {
    String regions =
        "SELECT min(region_id) FROM system.regions WHERE database = '%s' AND table_name = '%s'"
            .formatted(database, table);
    TallowClient client = http();
    String request = "/admin/regions/split?region=" + client.execute(null, regions).integer(0, 0);
    assertThat(client.post(request, new byte[0]).text()).contains("\"succeeded\"");
  }

  /** Kills each node that holds one of the database's regions, and starts it again. */
  void failOver(String database) throws IOException {
    Rows owners =
        http()
            .execute(
                null,
                "SELECT DISTINCT node FROM system.regions WHERE database = '"
                    + database
                    + "' AND node IS NOT NULL");
    for (int row = 0; row < owners.size(); row++) {
      cluster.kill(owners.text(row, 0));
      cluster.restart(owners.text(row, 0));
    }
  }

  private void administer(String action, String database) throws IOException {
    TallowClient client = http();
    TallowClient.retrying(() -> client.post("/admin/" + action + "?db=" + database, new byte[0]))
        .orThrow();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
