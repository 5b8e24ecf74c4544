package io.tallow.bench.fleet;

import static java.util.stream.Collectors.toSet;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.GaveUpException;
import io.tallow.bench.load.Request;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Drives the collectors: first through the history, then one batch a second. */
final class WriteLoad {
  static final String BESIDE_BACKLOG = "other tenants during the backlog";
  private static final int BACKLOG_SECONDS = 30 * 60;

  private final Load load;
  private final Set<Collector> offline = ConcurrentHashMap.newKeySet();
  private final List<Future<?>> running = new CopyOnWriteArrayList<>();

  /** The collectors that are live, and the batch with which each is to end. */
  private final Map<Collector, Long> lastBatches = new ConcurrentHashMap<>();

  private final List<Collector> twins = new ArrayList<>();
  private int liveTwins;

  /** With {@code backlog}, a tenth of the farms lost their connection half an hour ago. */
  WriteLoad(Load load, boolean backlog) {
    this.load = load;
    if (backlog) {
      // They start with the second tenant, so that the largest is among those to be protected.
      int first = load.fleet.tenants().getFirst().farms() % load.fleet.farms().size();
      int end = first + Math.ceilDiv(load.fleet.farms().size(), 10);
      load.collectors.stream()
          .filter(each -> first <= each.farm().index() && each.farm().index() < end)
          .forEach(offline::add);
    }
  }

  /** Samples in acknowledged batches. Repeated rows are not counted. */
  double acknowledgedSamples() {
    return load.collectors.stream()
        .mapToDouble(each ->
            each.farm().samplesPerSecond(load.fleet.tables())
                * (each.acknowledged() + 1 - load.origin))
        .sum();
  }

  /** Sends the history in slices of time, until it has caught up with the clock. */
  void preload(int connections, LongConsumer secondsLeft) throws IOException {
    long reached = load.collectors.stream().mapToLong(Collector::acknowledged).min().orElseThrow();
    long lastShortfall = Long.MAX_VALUE;
    long disconnected = Clock.second() - BACKLOG_SECONDS;
    for (long shortfall; (shortfall = Clock.second() - reached) > 2; lastShortfall = shortfall) {
      if (shortfall >= lastShortfall && shortfall <= Collector.MOST_BATCHES_A_REQUEST) {
        return; // As close as whole slices will get.
      }
      secondsLeft.accept(shortfall);
      long target = reached + Math.min(shortfall - 1, Collector.MOST_BATCHES_A_REQUEST);
      Parallel.forEach(
          load.collectors,
          connections,
          each ->
              each.preloadUpTo(offline.contains(each) ? Math.min(target, disconnected) : target));
      reached = target;
    }
  }

  void start() {
    load.collectors.stream().filter(each -> !offline.contains(each)).forEach(this::start);
  }

  /** Reconnects the offline farms, and returns the seconds until all have caught up. */
  double sendBacklog() throws IOException {
    List<Collector> returning = List.copyOf(offline);
    Set<Tenant> tenants = returning.stream().map(each -> each.farm().tenant()).collect(toSet());
    load.measurements.beginPhase(
        each -> tenants.contains(each.farm().tenant()),
        "tenants sending a backlog",
        BESIDE_BACKLOG);
    long start = Clock.now();
    Parallel.forEach(
        returning,
        returning.size(),
        each -> {
          while (each.acknowledged() < each.newestDueBatch()) {
            each.sendUpTo(each.newestDueBatch());
          }
          start(each);
        });
    load.measurements.endPhase();
    return Clock.secondsSince(start);
  }

  /** Adds twins of farms until the load is this multiple. */
  void raiseTo(double multiple) {
    int farms = load.collectors.size();
    long first = Clock.second() + 1;
    for (; liveTwins < Math.round((multiple - 1) * farms); liveTwins++) {
      // A prime stride spreads a part of the twins over all tenants.
      Farm farm = load.collectors.get((int) (liveTwins * 1_000_003L % farms)).farm();
      Collector twin =
          load.collector(
              farm.twin(first * 100 + liveTwins / farms),
              first,
              FleetResult.Progress.before(first));
      twins.add(twin);
      start(twin);
    }
  }

  /** The twins make no more batches, and send those that they have buffered. */
  void endTwins() {
    twins.forEach(twin -> lastBatches.merge(twin, twin.newestDueBatch(), Math::min));
    liveTwins = 0;
  }

  List<Collector> everyCollector() {
    return Stream.concat(load.collectors.stream(), twins.stream()).toList();
  }

  /** How many live collectors have a batch that is overdue by so many microseconds. */
  long behindBy(long micros) {
    long time = Clock.now() - micros;
    return nextDueTimes().filter(due -> due <= time).count();
  }

  /** When the batch that has waited longest was due. */
  long oldestUnacknowledged() {
    return nextDueTimes().min().orElse(Long.MAX_VALUE);
  }

  /** When the first batch that each live collector has not had acknowledged was or is due. */
  private LongStream nextDueTimes() {
    return lastBatches.entrySet().stream()
        .filter(each -> each.getKey().acknowledged() < each.getValue())
        .mapToLong(each -> each.getKey().dueTime(each.getKey().acknowledged() + 1));
  }

  /** Lets every collector send what it has, unless it gives up. */
  void finish() throws IOException {
    long last = Clock.second() + 1;
    lastBatches.replaceAll((_, planned) -> Math.min(planned, last));
    for (Future<?> collector : running) {
      Parallel.join(collector);
    }
  }

  private void start(Collector collector) {
    lastBatches.put(collector, Long.MAX_VALUE);
    running.add(load.start(() -> collect(collector)));
  }

  /**
   * Real collectors have their own processors. Making the body ahead keeps that work, for all those
   * that send on the tick, out of the latency and off the cores that the servers need just then.
   */
  private static void sendWhenDue(Collector collector, long batch) throws IOException {
    long due = collector.dueTime(batch);
    long aheadMillis = 100L + Hashes.below(700, collector.farm().seed(), batch);
    Clock.sleepUntil(due - aheadMillis * 1000);
    Request request = collector.prepare(batch);
    Clock.sleepUntil(due);
    collector.send(batch, request);
  }

  private void collect(Collector collector) throws IOException {
    for (long next, last;
        (next = collector.acknowledged() + 1)
            <= (last = lastBatches.getOrDefault(collector, 0L)); ) {
      try {
        if (collector.newestDueBatch() > next) {
          collector.sendUpTo(Math.min(last, collector.newestDueBatch()));
        } else {
          sendWhenDue(collector, next);
        }
      } catch (GaveUpException gaveUp) {
        // That fails the run, but a real collector keeps its rows and goes on.
        load.measurements.problem(gaveUp);
        if (load.isStopping()) {
          return;
        }
      }
      long answered = Clock.now();
      load.measurements.timeline.add(answered, Count.WRITES, collector.acknowledged() + 1 - next);
      for (long batch = next; batch <= collector.acknowledged(); batch++) {
        load.measurements.record(
            Measurements.WRITE, List.of(collector), collector.dueTime(batch), answered);
      }
    }
  }
}
