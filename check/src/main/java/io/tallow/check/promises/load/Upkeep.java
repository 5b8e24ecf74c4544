package io.tallow.check.promises.load;

import io.tallow.check.client.Rows;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.Request.Owners;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Gateways.Attempt;
import io.tallow.check.promises.load.Gateways.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Work around the ledger tables that must change no answer, and the watch on region owners. */
final class Upkeep {
  private final Gateways gateways;
  private final Recorder recorder;
  private final Ledger ledger;
  private final String database;
  private final AtomicInteger lastName = new AtomicInteger();

  Upkeep(Gateways gateways, Recorder recorder, Ledger ledger, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.ledger = ledger;
    this.database = database;
  }

  void watchOwners(int gateway) throws IOException {
    Exchange exchange = gateways.once(gateway, client -> client.sql(null, Admin.OPEN_REGIONS));
    recorder.add(new Owners(exchange.call(), Admin.owners(exchange.rowsOrNone())));
  }

  void run(int gateway, List<String> tables, RandomGenerator random) throws IOException {
    String table = tables.get(random.nextInt(tables.size()));
    switch (random.nextInt(8)) {
      case 0, 1 -> order(gateway, Admin.flush(database, table));
      case 2 -> order(gateway, Admin.compact(database, table));
      case 3 -> addAndDropColumn(gateway, table);
      case 4 -> createByWriting(gateway);
      default -> moveRegion(gateway, table, random);
    }
  }

  private void addAndDropColumn(int gateway, String table) {
    String column = "spare_" + lastName.incrementAndGet();
    if (execute(gateway, "ALTER TABLE " + table + " ADD COLUMN " + column + " TEXT")) {
      execute(gateway, "ALTER TABLE " + table + " DROP COLUMN " + column);
    }
  }

  /** A table made by a write must be known at once to every other gateway. */
  private void createByWriting(int gateway) throws IOException {
    String table = "implied_" + lastName.incrementAndGet();
    int row = ledger.rowAt(RunClock.now());
    var write =
        ledger.write(gateway, false, Map.of(table, List.of(0)), List.of(row), Ledger.ALL_FIELDS);
    if (write.call().succeeded()) {
      int other = (gateway + 1) % gateways.count();
      ledger.read(other, false, table, 0, row, row + LedgerFormat.DEVICES, false);
      execute(gateway, "DROP TABLE " + table);
    }
  }

  private void moveRegion(int gateway, String table, RandomGenerator random) throws IOException {
    Rows regions =
        ask(
            gateway,
            "SELECT region_id FROM system.regions WHERE database = '%s' AND table_name = '%s'"
                .formatted(database, table));
    Rows nodes =
        ask(gateway, "SELECT node FROM system.nodes WHERE role = 'storage' AND state = 'up'");
    if (regions.size() > 0 && nodes.size() > 0) {
      long region = regions.integer(random.nextInt(regions.size()), 0);
      order(gateway, Admin.move(region, nodes.text(random.nextInt(nodes.size()), 0)));
    }
  }

  private Rows ask(int gateway, String query) throws IOException {
    return send(gateway, query, client -> client.sql(null, query)).rowsOrNone();
  }

  private boolean execute(int gateway, String statement) {
    return send(gateway, statement, client -> client.sql(database, statement)).call().succeeded();
  }

  private void order(int gateway, String order) {
    send(gateway, order, Admin.ordering(order));
  }

  private Exchange send(int gateway, String subject, Attempt attempt) {
    Exchange exchange = gateways.once(gateway, attempt);
    recorder.add(new Request.Upkeep(exchange.call(), subject));
    return exchange;
  }
}
