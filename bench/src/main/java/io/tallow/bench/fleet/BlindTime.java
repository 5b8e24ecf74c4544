package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.Round;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** From a fault until every region has acknowledged a write and given a right last-hour answer. */
final class BlindTime {
  private BlindTime() {}

  /** What the last round before the fault took, in seconds, or NaN if there was none. */
  static double ofProbeAlone(Fault fault, List<Round> rounds) {
    Map<String, Round> latest = new HashMap<>();
    for (Round round : rounds) {
      if (round.end() <= fault.start()) {
        latest.merge(round.tenant(), round, (one, other) -> one.end() > other.end() ? one : other);
      }
    }
    return latest.values().stream()
        .mapToDouble(round -> (round.end() - round.start()) / 1e6)
        .max()
        .orElse(Double.NaN);
  }

  /**
   * As {@link #of}, but until the regions that were not struck had also been asked and answered.
   */
  static double ofAllRegions(Fault fault, List<Round> rounds) {
    return rounds.stream()
        .filter(round -> round.isFollowUp() && round.start() >= fault.since())
        .filter(round -> round.start() <= fault.end())
        .mapToDouble(round -> (round.end() - fault.since()) / 1e6)
        .reduce(of(fault, rounds), Math::max);
  }

  /** The longest probe that ran while no fault was watched, in seconds. */
  static double apartFrom(List<Fault> faults, List<Round> rounds) {
    return rounds.stream()
        .filter(round ->
            faults.stream()
                .allMatch(fault -> round.end() < fault.start() || round.start() > fault.end()))
        .mapToDouble(round -> (round.end() - round.start()) / 1e6)
        .max()
        .orElse(0);
  }

  /** In seconds, or NaN if some tenant finished no probe that began after the fault. */
  static double of(Fault fault, List<Round> rounds) {
    Map<String, Long> firstEnds = new HashMap<>();
    long blind = 0;
    for (Round round : rounds) {
      if (round.start() >= fault.since() && !round.isFollowUp()) {
        firstEnds.merge(round.tenant(), round.end(), Math::min);
        // The harm may come later than the time given, so a later, longer round counts too.
        if (round.start() <= fault.end()) {
          blind = Math.max(blind, round.end() - round.start());
        }
      }
    }
    if (fault.planned()) {
      return blind / 1e6;
    }
    if (firstEnds.isEmpty() || !rounds.stream().allMatch(r -> firstEnds.containsKey(r.tenant()))) {
      return Double.NaN;
    }
    return Math.max(blind, Collections.max(firstEnds.values()) - fault.since()) / 1e6;
  }
}
