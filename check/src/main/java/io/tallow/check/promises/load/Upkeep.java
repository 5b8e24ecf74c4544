package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.Request.Owners;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Gateways.Attempt;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Work around the ledger tables that must change no answer, and the watch on region owners. */
final class Upkeep {
  private static final String NODES_UP = "SELECT node FROM system.nodes WHERE state = 'up' AND ";
  private static final int MOST_SPLITS = 6;

  private final Gateways gateways;
  private final Recorder recorder;
  private final Ledger ledger;
  private final String database;
  private final AtomicInteger lastName = new AtomicInteger();
  private final AtomicInteger splits = new AtomicInteger();
  private final AtomicBoolean draining = new AtomicBoolean();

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
    switch (random.nextInt(32)) {
      case 0, 1, 2, 3, 4, 5, 6, 7 -> order(gateway, Admin.flush(database, table));
      case 8, 9, 10, 11 -> order(gateway, Admin.compact(database, table));
      case 12, 13, 14 -> addAndDropColumn(gateway, table);
      case 15, 16, 17 -> createByWriting(gateway);
      case 18, 19, 20, 21 -> cancelSomething(gateway, random);
      case 22 -> splitRegion(gateway, table, random);
      case 23 -> drainAndUndrain(gateway, random);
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
    Optional<String> region = someRegion(gateway, table, random);
    Optional<String> node = some(gateway, NODES_UP + "role = 'storage'", random);
    if (region.isPresent() && node.isPresent()) {
      order(gateway, Admin.move(Long.parseLong(region.get()), node.get()));
    }
  }

  private void splitRegion(int gateway, String table, RandomGenerator random) throws IOException {
    if (splits.incrementAndGet() <= MOST_SPLITS) {
      someRegion(gateway, table, random)
          .ifPresent(region -> order(gateway, Admin.split(Long.parseLong(region))));
    }
  }

  /**
   * The drain's outcome is awaited, since one that arrived after the undrain would last for good.
   */
  private void drainAndUndrain(int gateway, RandomGenerator random) throws IOException {
    Optional<String> node = some(gateway, NODES_UP + "role = 'storage'", random);
    if (node.isPresent() && draining.compareAndSet(false, true)) {
      for (String order :
          List.of(Admin.drain(node.get()) + "&wait=2", Admin.undrain(node.get()) + "&wait=2")) {
        recorder.add(
            new Request.Upkeep(gateways.untilDecided(Admin.ordering(order)).call(), order));
      }
      draining.set(false);
    }
  }

  /** During a fault some change is usually stuck, and rolling it back must leave no trace. */
  private void cancelSomething(int gateway, RandomGenerator random) throws IOException {
    String running =
        "SELECT id FROM system.procedures WHERE state = 'running' AND database = '%s%s'"
            .formatted(database, Workload.STRICT_SUFFIX);
    some(gateway, running, random).ifPresent(id -> order(gateway, Admin.cancel(id)));
  }

  private Optional<String> someRegion(int gateway, String table, RandomGenerator random)
      throws IOException {
    String query =
        "SELECT region_id FROM system.regions WHERE database = '%s' AND table_name = '%s'"
            .formatted(database, table);
    return some(gateway, query, random);
  }

  private Optional<String> some(int gateway, String query, RandomGenerator random)
      throws IOException {
    Rows rows = send(gateway, query, client -> client.sql(null, query)).rowsOrNone();
    return rows.size() == 0
        ? Optional.empty()
        : Optional.of(rows.text(random.nextInt(rows.size()), 0));
  }

  private boolean execute(int gateway, String statement) {
    return send(gateway, statement, client -> client.sql(database, statement)).call().succeeded();
  }

  private void order(int gateway, String order) {
    send(gateway, order, Admin.ordering(order + "&wait=5"));
  }

  private Exchange send(int gateway, String subject, Attempt attempt) {
    Exchange exchange = gateways.once(gateway, attempt);
    recorder.add(new Request.Upkeep(exchange.call(), subject));
    return exchange;
  }
}
