package io.tallow.check.promises.load;

import static io.tallow.check.promises.history.RunClock.SECOND;
import static io.tallow.check.promises.load.LedgerFormat.DEVICES;

import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.Request.Write;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses what is written to and asked of the ledger tables: unevenly, and mostly recent rows. */
final class LedgerTraffic {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Ledger ledger;
  private final Gateways gateways;
  private final LoadProfile profile;
  // One farm in each region of each table.
  private final Map<String, List<Integer>> farmsByTable = new LinkedHashMap<>();
  private final List<String> tables = new ArrayList<>();
  private final AtomicLong lastWritable = new AtomicLong();

  /** When the latest successful sweep of each kind began. */
  private final Map<Sweep, Long> swept = new ConcurrentHashMap<>();

  /** A query of one table, or with no table the write to all of them. */
  private record Sweep(int gateway, @Nullable String table) {}

  LedgerTraffic(Ledger ledger, Gateways gateways, LoadProfile profile) {
    this.ledger = ledger;
    this.gateways = gateways;
    this.profile = profile;
  }

  List<String> tables() {
    return List.copyOf(tables);
  }

  void createTables(String database) throws IOException {
    Duration timeToLive = profile.timeToLive();
    String ttl = timeToLive == null ? "" : ", ttl = '" + timeToLive.toSeconds() + " seconds'";
    for (int index = 0; index < profile.tables(); index++) {
      String table = "ledger_" + index;
      gateways.execute(
          database,
          "CREATE TABLE %s (%s) WITH (regions = %d%s)"
              .formatted(table, LedgerFormat.COLUMNS, profile.regions(), ttl));
      List<Integer> known = tables.isEmpty() ? List.of() : farms(tables.getLast());
      boolean same = !known.isEmpty() && regionsOf(table, known).size() == profile.regions();
      farmsByTable.put(table, same ? known : findFarmInEachRegion(table));
      tables.add(table);
    }
  }

  /** Whether every region has taken a write and answered a query that began after this time. */
  boolean servedSince(long time, List<Integer> through) {
    return sweptSince(time, through, null)
        && tables.stream().allMatch(table -> sweptSince(time, through, table));
  }

  private boolean sweptSince(long time, List<Integer> through, @Nullable String table) {
    return through.stream()
        .anyMatch(gateway -> swept.getOrDefault(new Sweep(gateway, table), 0L) >= time);
  }

  void sweepWrite(int gateway, RandomGenerator random) {
    List<Integer> rows = List.of(ledger.rowAt(RunClock.now()));
    Write write =
        ledger.write(gateway, true, farmsByTable, rows, List.of(random.nextInt(Row.FIELDS)));
    if (write.call().succeeded()) {
      lastWritable.accumulateAndGet(write.start(), Math::max);
      swept.merge(new Sweep(gateway, null), write.start(), Math::max);
    }
  }

  void sweepRead(int gateway, String table, RandomGenerator random) throws IOException {
    long now = RunClock.now();
    // It reaches back to the last acknowledged sweep, so that it never passes for being empty.
    long acknowledged = lastWritable.get() == 0 ? now : lastWritable.get();
    int from = ledger.rowAt(Math.max(oldestLiving(), acknowledged - SECOND / 5));
    int to = Math.min(ledger.rowAt(now) + DEVICES, from + 20 * DEVICES);
    Read read = ledger.read(gateway, true, table, Read.ALL_FARMS, from, to, random.nextBoolean());
    if (read.call().succeeded()) {
      swept.merge(new Sweep(gateway, table), read.start(), Math::max);
    }
  }

  void write(int gateway, RandomGenerator random) {
    var targets = new LinkedHashMap<String, List<Integer>>();
    do {
      String table = skewed(tables, random);
      targets.put(table, List.of(skewed(farms(table), random)));
    } while (random.nextInt(4) == 0);
    int first = ledger.rowAt(someTime(random));
    List<Integer> rows =
        IntStream.range(first + random.nextInt(DEVICES), first + DEVICES).boxed().toList();
    int mask = random.nextBoolean() ? 7 : random.nextInt(1, 8);
    List<Integer> fields =
        Ledger.ALL_FIELDS.stream().filter(field -> (mask >> field & 1) == 1).toList();
    ledger.write(gateway, false, targets, rows, fields);
  }

  void read(int gateway, RandomGenerator random) throws IOException {
    String table = skewed(tables, random);
    long end = someTime(random);
    int from = ledger.rowAt(Math.max(oldestLiving(), end - 2 * SECOND));
    int farm = skewed(farms(table), random);
    ledger.read(
        gateway, false, table, farm, from, ledger.rowAt(end) + DEVICES, random.nextBoolean());
  }

  /** Reads back every living row, a minute at a time. */
  void readEverything() throws IOException {
    long end = RunClock.now();
    for (String table : tables) {
      int to = ledger.rowAt(end) + DEVICES;
      while (to > ledger.rowAt(oldestLiving())) {
        int from = Math.max(ledger.rowAt(oldestLiving()), to - 600 * DEVICES);
        int until = to;
        Pause.until(
            "an answer from " + table,
            PATIENCE,
            () ->
                ledger
                    .read(gateways.next(), false, table, Read.ALL_FARMS, from, until, false)
                    .call()
                    .succeeded());
        to = from;
      }
    }
  }

  private List<Integer> farms(String table) {
    return farmsByTable.getOrDefault(table, List.of());
  }

  /** Mostly now, often the last seconds, and sometimes any time at all. */
  private long someTime(RandomGenerator random) {
    long now = RunClock.now();
    long span = Math.min(now - oldestLiving(), ledger.rowAt(now) / DEVICES * LedgerFormat.TICK) + 1;
    return switch (random.nextInt(10)) {
      case 0 -> now - random.nextLong(span);
      case 1, 2, 3 -> now - random.nextLong(Math.min(span, 5 * SECOND));
      default -> now;
    };
  }

  /** Rows from this time on cannot expire during a request. */
  private long oldestLiving() {
    Duration timeToLive = profile.timeToLive();
    return timeToLive == null ? 0 : RunClock.now() - (timeToLive.toSeconds() - 20) * SECOND;
  }

  private List<Integer> findFarmInEachRegion(String table) throws IOException {
    var farms = new ArrayList<Integer>();
    var covered = new HashSet<Long>();
    for (int farm = 0; covered.size() < profile.regions(); farm++) {
      if (farm > 100 * profile.regions()) {
        throw new IOException(
            "Tallow-Regions named only %d regions of %s for %d farms"
                .formatted(covered.size(), table, farm));
      }
      if (covered.addAll(regionsOf(table, List.of(farm)))) {
        farms.add(farm);
      }
    }
    return farms;
  }

  private List<Long> regionsOf(String table, List<Integer> farms) throws IOException {
    var regions = new ArrayList<Long>();
    Pause.until(
        "a first write to " + table,
        PATIENCE,
        () -> {
          List<Integer> rows = List.of(ledger.rowAt(RunClock.now()));
          Write write =
              ledger.write(gateways.next(), false, Map.of(table, farms), rows, Ledger.ALL_FIELDS);
          regions.addAll(write.epochs().keySet());
          return write.call().succeeded();
        });
    return regions;
  }

  /** Zipf's law, near enough: the item of rank k is drawn in proportion to about 1/k. */
  private static <T> T skewed(List<T> items, RandomGenerator random) {
    return items.get((int) Math.pow(items.size() + 1, random.nextDouble()) - 1);
  }
}
