package io.tallow.coordinator.balance;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Asks each storage node now and then how busy its regions are. Sums are kept up as the answers
 * come in, so that no round has to walk all regions.
 */
final class LoadSurvey {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A scan counts as much as writing this many bytes. */
  private static final long SCAN_BYTES = 8 << 10;

  /** The share of a write rate that the latest interval decides, so that a burst splits nothing. */
  private static final double SMOOTHING = 0.3;

  /** Work is averaged over about so many intervals, so that a wavering load moves nothing. */
  private static final int INTERVALS_AVERAGED = 20;

  /** Dropped regions are forgotten once their readings are this share of all. */
  private static final double STALE_SHARE = 0.2;

  /** A larger cluster's nodes are asked in turns. */
  private static final int REGIONS_A_PERIOD = 50_000;

  /** The loop takes a deputy's answer in one go. */
  private static final int REGIONS_A_SURVEY = 4096;

  private record Reading(
      RegionRequest.RegionLoad counters, long at, double writeRate, double rate, int intervals) {}

  /**
   * One lease's regions, taken together.
   *
   * @param rate their work, in bytes a second
   * @param hasRates false until some region has been read twice
   */
  record Summary(
      int regions, double rate, double highestWriteRate, long mostStoredBytes, boolean hasRates) {}

  private final Term term;
  private final ClusterState state;
  private final Deputies deputies;
  private final Map<Long, Reading> readings = new HashMap<>();
  private final Map<Long, Summary> summaries = new HashMap<>();
  private final RoundRobin turns = new RoundRobin(REGIONS_A_PERIOD);

  LoadSurvey(Term term, ClusterState state, Deputies deputies) {
    this.deputies = deputies;
    this.term = term;
    this.state = state;
  }

  /** Asks the leases whose turn it is, at moments spread over the period. */
  void refresh(List<Lease> leases, Duration period) {
    summaries.keySet().removeIf(id -> state.leases().findLive(id) == null);
    if (readings.size() * (1 - STALE_SHARE) > state.regions().countOwned()) {
      readings.keySet().removeIf(id -> state.regions().find(id) == null);
    }
    Map<Integer, Survey> byCell = new HashMap<>();
    for (Lease lease : turns.next(leases, each -> state.regions().countOwnedBy(each.id()))) {
      int cell = state.cellOf(lease.node().name());
      if (deputies.ofCell(cell) == null) {
        schedule(period, () -> ask(lease));
        continue;
      }
      Survey survey = byCell.get(cell);
      if (survey == null || survey.regions >= REGIONS_A_SURVEY) {
        survey = new Survey(cell);
        byCell.put(cell, survey);
        schedule(period, survey::send);
      }
      survey.leases.add(lease);
      survey.regions += state.regions().countOwnedBy(lease.id());
    }
  }

  private void schedule(Duration period, Runnable question) {
    term.schedule(Duration.ofNanos(term.random().nextLong(period.toNanos())), question);
  }

  /** Leases that one cell's deputy asks. The leader asks those of which it brings no answer. */
  private final class Survey {
    final int cell;
    final List<Lease> leases = new ArrayList<>();
    int regions;

    Survey(int cell) {
      this.cell = cell;
    }

    void send() {
      NodeIdentity deputy = deputies.ofCell(cell);
      if (deputy == null) {
        answered(List.of());
        return;
      }
      term.call(
          deputy.address(),
          new DeputyRequest.Survey(leases.stream().map(lease -> lease.node().address()).toList()),
          TIMEOUT,
          (reply, _) -> answered(reply == null ? List.of() : reply.loads()));
    }

    void answered(List<DeputyRequest.NodeLoad> loads) {
      BitSet heard = new BitSet();
      for (DeputyRequest.NodeLoad load : loads) {
        heard.set(load.node());
        take(leases.get(load.node()), load.load());
      }
      for (int i = heard.nextClearBit(0); i < leases.size(); i = heard.nextClearBit(i + 1)) {
        ask(leases.get(i));
      }
    }
  }

  Summary of(Lease lease) {
    Summary known = summaries.get(lease.id());
    int regions = state.regions().countOwnedBy(lease.id());
    if (known == null) {
      return new Summary(regions, 0, 0, 0, false);
    }
    // While nodes are asked in turns, adding them all up again would undo the saving.
    return known.regions() == regions || state.regions().countOwned() > REGIONS_A_PERIOD
        ? known
        : summarize(lease);
  }

  /**
   * The average work of a lease. Those that have yet to be measured are left out, or after a change
   * of leader the first to be measured would all seem far busier than the average.
   */
  double usualRate(List<Lease> leases) {
    return leases.stream()
        .map(this::of)
        .filter(summary -> summary.hasRates() || summary.regions() == 0)
        .mapToDouble(Summary::rate)
        .average()
        .orElse(0);
  }

  /** The region's recent work, in bytes a second. */
  double rate(Region region) {
    Reading reading = readings.get(region.id());
    return reading == null ? 0 : reading.rate();
  }

  double writeRate(Region region) {
    Reading reading = readings.get(region.id());
    return reading == null ? 0 : reading.writeRate();
  }

  long storedBytes(Region region) {
    Reading reading = readings.get(region.id());
    return reading == null ? 0 : reading.counters().storedBytes();
  }

  private void ask(Lease lease) {
    term.call(
        lease.node().address(),
        new RegionRequest.ReportLoad(),
        TIMEOUT,
        (load, _) -> {
          if (load != null) {
            take(lease, load);
          }
        });
  }

  private void take(Lease lease, RegionRequest.Load load) {
    List<Reading> taken = load.regions().stream().map(this::note).toList();
    // Otherwise regions are on their way to or from it.
    if (taken.size() == state.regions().countOwnedBy(lease.id())) {
      summarize(lease, taken.size(), taken);
    } else {
      summarize(lease);
    }
  }

  private Summary summarize(Lease lease) {
    List<Region> regions = state.regions().ownedBy(lease.id());
    return summarize(
        lease,
        regions.size(),
        regions.stream().flatMap(region -> Stream.ofNullable(readings.get(region.id()))).toList());
  }

  private Summary summarize(Lease lease, int regions, List<Reading> taken) {
    double rate = 0;
    double highestWriteRate = 0;
    long mostStoredBytes = 0;
    boolean hasRates = false;
    for (Reading reading : taken) {
      rate += reading.rate();
      hasRates |= reading.intervals() > 0;
      highestWriteRate = Math.max(highestWriteRate, reading.writeRate());
      mostStoredBytes = Math.max(mostStoredBytes, reading.counters().storedBytes());
    }
    Summary summary = new Summary(regions, rate, highestWriteRate, mostStoredBytes, hasRates);

    summaries.put(lease.id(), summary);
    return summary;
  }

  /** Rates follow a region to its next owner, whose counters start again. */
  private Reading note(RegionRequest.RegionLoad now) {
    long at = term.nanoTime();
    Reading last = readings.getOrDefault(now.regionId(), new Reading(now, at, 0, 0, 0));
    double writeRate = last.writeRate();
    double rate = last.rate();
    int intervals = last.intervals();
    RegionRequest.RegionLoad before = last.counters();
    if (before.epoch() == now.epoch() && at > last.at()) {
      // Two readings can come close together, and a short interval would exaggerate a burst.
      double seconds = (at - last.at()) / 1e9;
      if (seconds < 1 || now.writtenBytes() < before.writtenBytes()) {
        return last;
      }
      long written = now.writtenBytes() - before.writtenBytes();
      writeRate += SMOOTHING * (written / seconds - writeRate);
      intervals = Math.min(intervals + 1, INTERVALS_AVERAGED);
      rate +=
          ((written + SCAN_BYTES * (now.scans() - before.scans())) / seconds - rate) / intervals;
    }
    var reading = new Reading(now, at, writeRate, rate, intervals);
    readings.put(now.regionId(), reading);
    return reading;
  }
}
