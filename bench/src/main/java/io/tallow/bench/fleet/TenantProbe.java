package io.tallow.bench.fleet;

import static java.util.stream.Collectors.toSet;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.fleet.ClusterView.Region;
import io.tallow.bench.fleet.FleetResult.Round;
import io.tallow.bench.fleet.TotalsQuery.Grouping;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Parallel;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets an acknowledged write and a right last-hour answer from every region of one tenant. One
 * write has a row for each region, and one query for each table reads all of its regions, so that a
 * round adds little to what it measures.
 */
final class TenantProbe {
  private static final int CHECKS_AT_ONCE = 2;

  private final Load load;
  private final Tenant tenant;

  /** Made-up farms, with the regions that each writes to. */
  private final Map<String, Set<Long>> regionsByFarm = new LinkedHashMap<>();

  private final List<Round> rounds = new CopyOnWriteArrayList<>();

  TenantProbe(Load load, Tenant tenant) {
    this.load = load;
    this.tenant = tenant;
  }

  Tenant tenant() {
    return tenant;
  }

  List<Round> rounds() {
    return rounds;
  }

  /** Tries made-up farm names until it has one for each region. */
  void findFarmNames(int regions) throws IOException {
    var reached = new HashSet<Long>();
    Parallel.forEach(
        IntStream.range(0, 100 + 10 * regions).boxed().toList(),
        8,
        index -> tryFarmName("probe" + index, reached, regions));
    if (reached.size() < regions) {
      throw new IOException(
          "writes reached only %d of the %d regions of %s"
              .formatted(reached.size(), regions, tenant.database()));
    }
  }

  private void tryFarmName(String name, Set<Long> reached, int regions) throws IOException {
    synchronized (this) {
      if (reached.size() >= regions) {
        return;
      }
    }
    // Before the history, so that no query sees it.
    Request write = write(List.of(name), (load.origin - 1) * Clock.SECOND);
    Reply reply = load.gateways.send(Collector.traced(write)).orThrow();
    synchronized (this) {
      Set<Long> written = Collector.tracedRegions(reply);
      if (reached.addAll(written)) {
        regionsByFarm.put(name, written);
      }
    }
  }

  void round() throws IOException {
    roundSince(Clock.now());
  }

  /** A round whose time counts from an earlier moment. */
  void roundSince(long since) throws IOException {
    askSince(since, null, false).run();
  }

  /** One round of every probe. Checking an answer takes time, so it waits until all have come. */
  static void roundOfAll(List<TenantProbe> probes) throws IOException {
    check(askAll(probes, null, false));
  }

  /** The same, but it queries only some regions. It still writes to all. */
  static void roundOf(List<Region> struck, List<TenantProbe> probes) throws IOException {
    check(askAll(probes, struck, false));
  }

  /** Asking all regions takes about as long as a failover, so the others come afterwards. */
  static void roundOfStruckFirst(List<Region> struck, List<TenantProbe> probes) throws IOException {
    List<Load.Task> checks = askAll(probes, struck, false);
    checks.addAll(askAll(probes, null, true));
    check(checks);
  }

  private static List<Load.Task> askAll(
      List<TenantProbe> probes, @Nullable List<Region> only, boolean isFollowUp)
      throws IOException {
    List<Load.Task> checks = new CopyOnWriteArrayList<>();
    Parallel.forEach(
        probes, probes.size(), probe -> checks.add(probe.askSince(Clock.now(), only, isFollowUp)));
    return checks;
  }

  private static void check(List<Load.Task> checks) throws IOException {
    Parallel.forEach(checks, CHECKS_AT_ONCE, Load.Task::run);
  }

  /** A query on its way, and the made-up farms that it reads. */
  private record Asked(Question question, Collection<String> farms, Future<Reply> answer) {}

  /** Records a round, and returns the check of its answers. */
  private Load.Task askSince(long since, @Nullable List<Region> only, boolean isFollowUp)
      throws IOException {
    long start = Clock.now();
    Window hour = load.lastHour();
    long written =
        rounds.stream().filter(each -> hour.contains(each.start() / Clock.SECOND)).count();
    var all = new ArrayList<Asked>();
    Future<Reply> acknowledgement =
        load.gateways.sendImpatiently(write(regionsByFarm.keySet(), start));
    for (Table table : load.fleet.tables()) {
      var query = new TotalsQuery(table, null, 0, Grouping.BY_FARM, Window.HOUR, hour);
      Set<Long> regions = only == null ? Set.of() : idsAmong(only, table);
      if (only == null) {
        all.add(ask(query, load.collectorsOf(tenant), regionsByFarm.keySet()));
      } else if (!regions.isEmpty()) {
        all.add(askOnly(regions, query));
      }
    }
    Parallel.join(acknowledgement).orThrow();
    var said = new StringBuilder("probe " + start + " " + tenant.database() + " " + (Clock.now() - start) / 1000);
    for (Asked asked : all) {
      Parallel.join(asked.answer);
      said.append(" " + (Clock.now() - start) / 1000);
    }
    System.out.println(said);
    rounds.add(new Round(tenant.database(), since, Clock.now(), isFollowUp));
    return () -> {
      for (Asked asked : all) {
        requireEarlierRounds(
            asked.question.check(Parallel.join(asked.answer)), asked.farms, written);
      }
    };
  }

  private Set<Long> idsAmong(List<Region> regions, Table table) {
    return regions.stream()
        .filter(each -> each.database().equals(tenant.database()))
        .filter(each -> each.table().equals(table.name()))
        .map(Region::id)
        .collect(toSet());
  }

  /** A region that no farm is known to write to, as after a split, calls for the whole table. */
  private Asked askOnly(Set<Long> regions, TotalsQuery query) {
    List<String> madeUp =
        regionsByFarm.entrySet().stream()
            .filter(farm -> !Collections.disjoint(regions, farm.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    Set<Long> known = regionsByFarm.values().stream().flatMap(Set::stream).collect(toSet());
    if (!known.containsAll(regions)) {
      return ask(query, load.collectorsOf(tenant), regionsByFarm.keySet());
    }
    List<Collector> farms =
        load.collectorsOf(tenant).stream()
            .filter(
                each -> each.regions().isEmpty() || !Collections.disjoint(regions, each.regions()))
            .toList();
    List<String> names =
        Stream.concat(madeUp.stream(), farms.stream().map(each -> each.farm().name())).toList();
    return ask(new TotalsQuery.OfFarms(query, names), farms, madeUp);
  }

  private Asked ask(Query query, List<Collector> farms, Collection<String> madeUp) {
    var question = new Question(load, query, tenant, farms);
    return new Asked(question, madeUp, load.gateways.sendImpatiently(question.request()));
  }

  private void requireEarlierRounds(Rows answer, Collection<String> madeUp, long written)
      throws WrongAnswerException {
    var counts = new HashMap<String, Long>();
    for (int row = 0; row < answer.size(); row++) {
      counts.merge(answer.text(row, 0), answer.integer(row, 2), Long::sum);
    }
    for (String name : madeUp) {
      if (counts.getOrDefault(name, 0L) < written) {
        throw new WrongAnswerException(
            "%s in %s has %s of %d rows".formatted(name, tenant, counts.get(name), written));
      }
    }
  }

  private Request write(Collection<String> farms, long time) {
    var lines = new LineBuffer();
    for (String farm : farms) {
      for (Table table : load.fleet.tables()) {
        lines.append(table.name() + ",farm=" + farm + ",turbine=" + Farm.TURBINE_NAMES.getFirst());
        table.headline().append(lines, 0);
        lines.append(" " + time + "000\n");
      }
    }
    return Request.post("/write?db=" + tenant.database(), lines.toBytes());
  }
}
