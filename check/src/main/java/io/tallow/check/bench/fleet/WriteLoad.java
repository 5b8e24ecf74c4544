package io.tallow.check.bench.fleet;

import static java.util.stream.Collectors.toSet;

import io.tallow.check.bench.data.Hashes;
import io.tallow.check.bench.load.Clock;
import io.tallow.check.bench.load.Request;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;

/** Drives the collectors: first through the history, then one batch a second. */
final class WriteLoad {
  private static final int BACKLOG_SECONDS = 30 * 60;

  private final Load load;
  private final Set<Collector> offline = ConcurrentHashMap.newKeySet();
  private final List<Future<?>> running = new CopyOnWriteArrayList<>();
  private volatile long lastBatch = Long.MAX_VALUE;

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
    long reached = load.collectors.getFirst().acknowledged();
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
        "other tenants during the backlog");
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

  /** Brings every collector to the same batch, and returns it. */
  long finish() throws IOException {
    lastBatch = Clock.second() + 1;
    for (Future<?> collector : running) {
      Parallel.join(collector);
    }
    return lastBatch;
  }

  private void start(Collector collector) {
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
    for (long next; (next = collector.acknowledged() + 1) <= lastBatch; ) {
      if (collector.newestDueBatch() > next) {
        collector.sendUpTo(Math.min(lastBatch, collector.newestDueBatch()));
      } else {
        sendWhenDue(collector, next);
      }
      long answered = Clock.now();
      for (long batch = next; batch <= collector.acknowledged(); batch++) {
        load.measurements.record(
            Measurements.WRITE, List.of(collector), collector.dueTime(batch), answered);
      }
    }
  }
}
