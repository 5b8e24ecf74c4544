package io.tallow.bench.fleet;

import static java.util.stream.Collectors.joining;

import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.load.Gateways;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** What the system tables say about a cluster. */
final class ClusterView {
  record Region(long id, String database, String table, String node) {}

  private final Gateways gateways;
  private final String database;
  // One generator is enough, and the list of procedures can be long.
  private final boolean counting;
  private final Map<Long, Failover> failovers = new ConcurrentHashMap<>();

  private volatile List<Failover> earlier = List.of();

  ClusterView(Load load) {
    this.gateways = load.gateways;
    this.counting = load.shard.index() == 0;
    this.database = load.collectors.getFirst().farm().tenant().database();
  }

  List<Region> regions() throws IOException {
    Rows rows = ask("SELECT region_id, database, table_name, node FROM system.regions");
    return IntStream.range(0, rows.size())
        .mapToObj(row ->
            new Region(
                rows.integer(row, 0),
                rows.text(row, 1),
                rows.text(row, 2),
                String.valueOf(rows.cell(row, 3))))
        .toList();
  }

  /** A gateway answers this itself, whereas {@code system.regions} has the leader list them all. */
  int countRegions(Tenant tenant, List<Table> tables) throws IOException {
    String names = tables.stream().map(table -> Sql.literal(table.name())).collect(joining(", "));
    String query =
        "SELECT sum(regions) FROM information_schema.tables WHERE table_catalog = %s AND table_name IN (%s)"
            .formatted(Sql.literal(tenant.database()), names);
    return (int) gateways.execute(tenant.database(), query).integer(0, 0);
  }

  List<String> storageNodes() throws IOException {
    return column("SELECT node FROM system.nodes WHERE role = 'storage' AND state = 'up'");
  }

  /** The nodes' internal ports. */
  List<String> addresses() throws IOException {
    return column("SELECT address FROM system.nodes");
  }

  String leader() throws IOException {
    return column("SELECT node FROM system.nodes WHERE is_leader").getFirst();
  }

  boolean isHealthy() throws IOException {
    return column("SELECT node FROM system.nodes WHERE state <> 'up'").isEmpty()
        && column("SELECT region_id FROM system.regions WHERE state <> 'open'").isEmpty();
  }

  /** Leaves the failovers up to now out of all later answers. */
  void forgetFailovers() throws IOException {
    earlier = failovers();
  }

  /** The node failovers seen so far. Only the latest 2,000 results are listed, so ask often. */
  List<Failover> failovers() throws IOException {
    if (counting) {
      Rows rows =
          ask("SELECT id, target, submitted_at FROM system.procedures WHERE type = 'failover'");
      for (int row = 0; row < rows.size(); row++) {
        long start = ChronoUnit.MICROS.between(Instant.EPOCH, rows.time(row, 2));
        failovers.put(
            rows.integer(row, 0), new Failover(rows.text(row, 1).split(" ", 2)[0], start));
      }
    }
    return knownFailovers();
  }

  /** As above, without asking. */
  List<Failover> knownFailovers() {
    return failovers.values().stream().filter(each -> !earlier.contains(each)).toList();
  }

  private List<String> column(String query) throws IOException {
    return ask(query).rows().stream().map(row -> String.valueOf(row.getFirst())).toList();
  }

  private Rows ask(String query) throws IOException {
    return gateways.execute(database, query);
  }
}
