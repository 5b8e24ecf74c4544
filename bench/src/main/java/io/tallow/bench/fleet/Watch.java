package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Episode;
import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.load.Clock;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Follows a run at peak from each disturbance until calm, and keeps the episodes. */
final class Watch {
  static final String OUTSIDE = "from outside";

  private static final long CALM = Timeline.CALM_SECONDS * Clock.SECOND;
  private static final long OVERDUE = 300_000;
  private static final long PROBE_GAP = 3 * Clock.SECOND;
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final Load load;
  private final Timeline timeline;
  private final long limit;
  private final Consumer<Episode> announce;
  private final List<Episode> episodes = new ArrayList<>();

  Watch(Load load, FleetOptions options, Consumer<Episode> announce) {
    this.load = load;
    this.timeline = load.measurements.timeline;
    this.limit = options.calmLimitSeconds * Clock.SECOND;
    this.announce = announce;
  }

  List<Episode> episodes() {
    return episodes;
  }

  /** The last episode did not end in calm, and the cluster is still behind. */
  boolean isCollapsed() {
    return !episodes.isEmpty()
        && !episodes.getLast().recovered()
        && timeline.caughtUp(settled() - 3 * CALM, settled()).isEmpty();
  }

  /** Waits for calm, watches for so many seconds, and waits until it is calm again. */
  void follow(String kind, long start, long since, int seconds, String remark) throws IOException {
    OptionalLong calm = awaitCalm(since, since + limit);
    if (calm.isPresent()) {
      long watched = Math.max(settled(), calm.getAsLong() + seconds * Clock.SECOND);
      calm = awaitCalm(watched - CALM, watched + limit);
    }
    add(kind, start, since, calm, remark);
  }

  /** Until a time, takes each stretch of trouble for a fault that someone else has made. */
  void findFaults(
      long end, WriteLoad writes, List<TenantProbe> probes, ClusterView view, List<Fault> faults)
      throws IOException {
    Future<?> probing = load.start(() -> probeInTrouble(end, writes, probes));
    for (long from = Clock.now(); from < end; ) {
      long start = awaitTrouble(from, end, writes);
      if (!episodes.isEmpty() && episodes.getLast().kind().equals(OUTSIDE)) {
        episodes.add(episodes.removeLast().until(Math.min(start, settled())));
      }
      if (start >= end) {
        break;
      }
      OptionalLong calm = awaitCalm(start, Math.max(end, start + limit));
      from = calm.isPresent() ? calm.getAsLong() + CALM : Clock.now();
      List<String> failedOver =
          (calm.isPresent() ? view.failovers() : view.knownFailovers())
              .stream()
                  .filter(each -> each.start() >= start - Clock.SECOND)
                  .map(Failover::node)
                  .sorted()
                  .toList();
      // Only whoever made the fault can tell which failovers were false.
      faults.add(
          new Fault(OUTSIDE, Timeline.clockTime(start), start, from, true, Integer.MAX_VALUE));
      String calmAt =
          calm.isPresent() ? "calm at " + Timeline.clockTime(calm.getAsLong()) + "; " : "";
      add(OUTSIDE, start, start, calm, calmAt + failedOver.size() + " failovers " + failedOver);
    }
    Parallel.join(probing);
  }

  /** Returns when a write first became overdue, or when seconds that were not calm began. */
  private long awaitTrouble(long from, long end, WriteLoad writes) throws IOException {
    while (Clock.now() < end) {
      long oldest = writes.oldestUnacknowledged();
      if (oldest < Clock.now() - OVERDUE) {
        return Math.max(from, oldest);
      }
      long settled = settled();
      if (settled - CALM >= from && timeline.calmShare(settled - CALM, settled) == 0) {
        return settled - CALM;
      }
      Pause.sleep(LOOK_EVERY);
    }
    return end;
  }

  /**
   * A round of probes each second would double the load, so they start only when a write is
   * overdue, and count from when it was due.
   */
  private void probeInTrouble(long end, WriteLoad writes, List<TenantProbe> probes)
      throws IOException {
    for (long served = 0; Clock.now() < end; Pause.sleep(LOOK_EVERY)) {
      long now = Clock.now();
      long oldest = writes.oldestUnacknowledged();
      if (oldest < now - OVERDUE && (oldest > served || now > served + PROBE_GAP)) {
        long since = oldest > served ? oldest : now;
        Parallel.forEach(probes, probes.size(), probe -> probe.roundSince(since));
        served = Clock.now();
      }
    }
  }

  private void add(String kind, long start, long since, OptionalLong calm, String remark) {
    long end = calm.isPresent() ? calm.getAsLong() + CALM : settled();
    episodes.add(new Episode(kind, start, since, end, calm.isPresent(), remark));
    announce.accept(episodes.getLast());
  }

  private OptionalLong awaitCalm(long since, long deadline) throws IOException {
    for (long from = since; ; Pause.sleep(LOOK_EVERY)) {
      long settled = settled();
      OptionalLong calm = timeline.calm(from, settled);
      if (calm.isPresent() || settled >= deadline) {
        return calm;
      }
      from = Math.max(from, (settled / Clock.SECOND) * Clock.SECOND - CALM);
    }
  }

  /** The time up to which the timeline can tell calm, once the last second has been sampled. */
  private static long settled() {
    return Clock.now() - Sampler.SETTLING;
  }
}
