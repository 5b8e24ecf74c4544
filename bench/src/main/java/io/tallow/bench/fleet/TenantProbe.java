package io.tallow.bench.fleet;

import io.tallow.bench.data.LineBuffer;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Gets an acknowledged write and a right last-hour answer from every region of one tenant. One
 * write has a row for each region, and one query for each table reads all of its regions, so that a
 * round adds little to what it measures.
 */
final class TenantProbe {
  private static final int CHECKS_AT_ONCE = 2;

  private final Load load;
  private final Tenant tenant;
  private final List<String> farmNames = new ArrayList<>();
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
      if (reached.addAll(Collector.tracedRegions(reply))) {
        farmNames.add(name);
      }
    }
  }

  void round() throws IOException {
    roundSince(Clock.now());
  }

  /** A round whose time counts from an earlier moment. */
  void roundSince(long since) throws IOException {
    askSince(since).run();
  }

  /** One round of every probe. Checking an answer takes time, so it waits until all have come. */
  static void roundOfAll(List<TenantProbe> probes) throws IOException {
    List<Load.Task> checks = new CopyOnWriteArrayList<>();
    Parallel.forEach(probes, probes.size(), probe -> checks.add(probe.askSince(Clock.now())));
    Parallel.forEach(checks, CHECKS_AT_ONCE, Load.Task::run);
  }

  /** Records a round, and returns the check of its answers. */
  private Load.Task askSince(long since) throws IOException {
    long start = Clock.now();
    Window hour = load.lastHour();
    long written =
        rounds.stream().filter(each -> hour.contains(each.start() / Clock.SECOND)).count();
    var questions = new ArrayList<Question>();
    var answers = new ArrayList<Future<Reply>>();
    Future<Reply> acknowledgement = load.gateways.sendImpatiently(write(farmNames, start));
    for (Table table : load.fleet.tables()) {
      var query = new TotalsQuery(table, null, 0, Grouping.BY_FARM, Window.HOUR, hour);
      questions.add(new Question(load, query, tenant, load.collectorsOf(tenant)));
      answers.add(load.gateways.sendImpatiently(questions.getLast().request()));
    }
    Parallel.join(acknowledgement).orThrow();
    for (Future<Reply> answer : answers) {
      Parallel.join(answer);
    }
    rounds.add(new Round(tenant.database(), since, Clock.now()));
    return () -> {
      for (int index = 0; index < answers.size(); index++) {
        Rows answer = questions.get(index).check(Parallel.join(answers.get(index)));
        requireEarlierRounds(answer, written);
      }
    };
  }

  private void requireEarlierRounds(Rows answer, long written) throws WrongAnswerException {
    var counts = new HashMap<String, Long>();
    for (int row = 0; row < answer.size(); row++) {
      counts.merge(answer.text(row, 0), answer.integer(row, 2), Long::sum);
    }
    for (String name : farmNames) {
      if (counts.getOrDefault(name, 0L) < written) {
        throw new WrongAnswerException(
            "%s in %s has %s of %d rows".formatted(name, tenant, counts.get(name), written));
      }
    }
  }

  private Request write(List<String> farms, long time) {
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
