package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** All recorded clients of a run. They work in databases of their own. */
public final class Workload {
  static final String STRICT_SUFFIX = "_strict";

  private static final double WRITES_PER_CHANGING_TABLE = 15;
  private static final double QUERIES_PER_CHANGING_TABLE = 20;

  private static final double RACES_PER_SECOND = 2;
  private static final double ROUNDS_OF_THE_PAIR = 2;
  private static final double QUERIES_OF_THE_PAIR = 6;

  private static final double BLOCKS = 1;
  private static final double QUERIES_OF_BLOCKS = 8;

  private static final double REPEATED_INSERTS = 4;
  private static final double DELETES_AND_UPDATES = 4;
  private static final double ROUNDS_OF_ROLLUPS = 2;
  private static final double TURNS_UNDER_A_LOCK = 4;
  private static final double TURNS_OF_CORRECTIONS = 10;

  private final Gateways gateways;
  private final String database = "check_" + RunClock.now() / 1000;
  private final Ledger ledger;
  private final LedgerTraffic traffic;
  private final Upkeep upkeep;
  private final List<ChangingTable> changingTables = new ArrayList<>();
  private final Races races;
  private final TablePair pair;
  private final Blocks blocks;
  private final Declarations declarations;
  private final RepeatedInserts repeated;
  private final DeletesAndUpdates corrected;
  private final Rollups rollups;
  private final Dashboards dashboards;
  private final Locks locks;
  private final Pacer pacer;

  private Workload(Gateways gateways, Recorder recorder, LoadProfile profile, long seed) {
    this.gateways = gateways;
    ledger = new Ledger(gateways, recorder, database);
    traffic = new LedgerTraffic(ledger, gateways, profile);
    upkeep = new Upkeep(gateways, recorder, ledger, database);
    races = new Races(gateways, recorder, database);
    pair = new TablePair(gateways, recorder, database + STRICT_SUFFIX);
    blocks = new Blocks(gateways, recorder, database + "_blocks");
    declarations = new Declarations(gateways, recorder, database + "_declared");
    repeated = new RepeatedInserts(gateways, recorder, database + "_repeated");
    corrected = new DeletesAndUpdates(gateways, recorder, database + "_corrected");
    rollups = new Rollups(gateways, recorder, database + "_rollups");
    dashboards = new Dashboards(gateways, recorder, database + "_dashboards", seed);
    locks = new Locks(gateways, recorder, database + "_locks");
    pacer = new Pacer(seed, gateways.count(), recorder);
    for (int lineage = 0; lineage < profile.changingTables(); lineage++) {
      changingTables.add(new ChangingTable(gateways, recorder, database + STRICT_SUFFIX, lineage));
    }
  }

  public static Workload start(Gateways gateways, Recorder recorder, LoadProfile profile, long seed)
      throws IOException {
    var workload = new Workload(gateways, recorder, profile, seed);
    workload.createTables(seed);
    workload.startClients(profile);
    return workload;
  }

  /** Adds INSERTs that are sent again under their keys. */
  public void repeatInserts() throws IOException {
    repeated.createTable();
    pacer.repeatOneAtATime(REPEATED_INSERTS, (_, _) -> repeated.nextRound());
  }

  /** Adds DELETEs, UPDATEs and a materialized view. */
  public void deleteAndUpdate() throws IOException {
    corrected.createTable();
    pacer.repeatOneAtATime(DELETES_AND_UPDATES, (_, _) -> corrected.nextRound());
    rollups.createTable();
    pacer.repeatOneAtATime(ROUNDS_OF_ROLLUPS, (_, _) -> rollups.nextRound());
    dashboards.createTable();
    pacer.repeatOneAtATime(ROUNDS_OF_ROLLUPS, (_, _) -> dashboards.nextRound());
  }

  /** Adds PostgreSQL clients that compete for a lock. Those need a cluster without tokens. */
  public void takeLocks() throws IOException {
    locks.createTable();
    pacer.repeat(TURNS_UNDER_A_LOCK, (gateway, _) -> locks.nextTurn(gateway));
  }

  /** The database of the ledger tables. */
  public String database() {
    return database;
  }

  public List<String> tables() {
    return traffic.tables();
  }

  /** Waits until every region has taken a write and answered a query, both begun after now. */
  public boolean awaitService(Duration limit) throws IOException {
    List<Integer> any = IntStream.range(0, gateways.count()).boxed().toList();
    return await(limit, since -> traffic.servedSince(since, any));
  }

  /** The same through each one of these gateways. */
  public boolean awaitService(Duration limit, List<Integer> each) throws IOException {
    return await(
        limit, since -> each.stream().allMatch(one -> traffic.servedSince(since, List.of(one))));
  }

  private static boolean await(Duration limit, LongPredicate servedSince) throws IOException {
    long since = RunClock.now();
    while (!servedSince.test(since)) {
      if (RunClock.now() - since > limit.toNanos() / 1000) {
        return false;
      }
      Pause.sleep(Duration.ofMillis(20));
    }
    return true;
  }

  /** Sends this many extra writes and as many queries through one gateway, all at once. */
  public void burst(int gateway, int count) {
    for (int index = 0; index < count; index++) {
      pacer.once(gateway, traffic::write);
      pacer.once(gateway, traffic::read);
    }
  }

  /** Starts so many queries of each whole table's newest rows at once. */
  public void burstOfScans(int gateway, int count) {
    for (int index = 0; index < count; index++) {
      for (String table : tables()) {
        pacer.once(gateway, (through, random) -> traffic.sweepRead(through, table, random));
      }
    }
  }

  public void stop() throws IOException {
    pacer.stop();
  }

  /** Reads back all that was ever written, so that no loss goes unseen. */
  public void readEverything() throws IOException {
    traffic.readEverything();
    for (ChangingTable table : changingTables) {
      for (int gateway = 0; gateway < gateways.count(); gateway++) {
        table.readEverything(gateway);
      }
    }
  }

  /** Reads a restored backup of the database, which was taken between these times. */
  public void readCopy(Gateways site, String copy, long start, long end) throws IOException {
    for (String table : tables()) {
      ledger.readCopy(site, copy, table, start, end);
    }
  }

  private void createTables(long seed) throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database);
    traffic.createTables(database);
    if (!changingTables.isEmpty()) {
      gateways.execute(
          null, "CREATE DATABASE " + database + STRICT_SUFFIX + " WITH (auto_create = false)");
      races.createDatabases();
      pair.createTables();
      blocks.createTables();
      declarations.createTables();
    }
    for (ChangingTable table : changingTables) {
      table.change(new SplittableRandom(seed));
    }
  }

  private void startClients(LoadProfile profile) {
    List<String> tables = traffic.tables();
    pacer.repeat(profile.writes(), traffic::write);
    pacer.repeat(profile.queries(), traffic::read);
    pacer.repeat(profile.sweeps(), traffic::sweepWrite);
    var corrections = new Corrections(ledger, tables);
    pacer.repeat(TURNS_OF_CORRECTIONS, (gateway, _) -> corrections.correctOverdueWrites(gateway));
    for (String table : tables) {
      pacer.repeat(
          profile.sweeps(), (gateway, random) -> traffic.sweepRead(gateway, table, random));
    }
    pacer.repeat(2, (gateway, _) -> upkeep.watchOwners(gateway));
    pacer.repeat(profile.upkeep(), (gateway, random) -> upkeep.run(gateway, tables, random));
    if (!changingTables.isEmpty()) {
      pacer.repeatOneAtATime(RACES_PER_SECOND, (gateway, _) -> races.runOne(gateway));
      pacer.repeatOneAtATime(ROUNDS_OF_THE_PAIR, (gateway, _) -> pair.nextRound(gateway));
      pacer.repeat(QUERIES_OF_THE_PAIR, pair::read);
      pacer.repeatOneAtATime(BLOCKS, (_, _) -> blocks.commitNext());
      pacer.repeatOneAtATime(BLOCKS, (_, _) -> declarations.nextRound());
      pacer.repeat(QUERIES_OF_BLOCKS, (gateway, _) -> blocks.read(gateway));
    }
    for (ChangingTable table : changingTables) {
      pacer.repeatOneAtATime(
          profile.changes() / changingTables.size(), (_, random) -> table.change(random));
      pacer.repeat(WRITES_PER_CHANGING_TABLE, table::write);
      pacer.repeat(QUERIES_PER_CHANGING_TABLE, table::read);
    }
  }
}
