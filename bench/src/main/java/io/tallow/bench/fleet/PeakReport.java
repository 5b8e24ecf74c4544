package io.tallow.bench.fleet;

import static io.tallow.bench.load.TextTable.format;

import io.tallow.bench.fleet.FleetResult.Episode;
import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.Round;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.TextTable;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The figures of each episode: how the cluster came back, and whether it stayed so. */
record PeakReport(
    Timeline timeline, List<Fault> faults, List<Round> rounds, List<Failover> needless) {
  private static final List<String> HEADINGS =
      List.of(
          "At peak",
          "Began",
          "Blind, s",
          "Caught up after, s",
          "Calm after, s",
          "Calm lasted, s",
          "Calm since, %",
          "Longest wait, s",
          "Busy cores",
          "Launchers, core-s",
          "Generator's, most",
          "False failovers",
          "Remark");

  TextTable table(List<Episode> episodes) {
    var table = new TextTable(HEADINGS.toArray());
    episodes.forEach(episode -> table.add(figures(episode).toArray()));
    return table;
  }

  String line(Episode episode) {
    List<Object> figures = figures(episode);
    return IntStream.range(0, figures.size())
        .mapToObj(index -> HEADINGS.get(index) + ": " + format(figures.get(index)))
        .collect(Collectors.joining("; "));
  }

  private static Object timeUntil(OptionalLong time, Episode episode) {
    return time.isPresent()
        ? (time.getAsLong() - episode.since()) / 1e6
        : "NEVER (" + (episode.end() - episode.since()) / Clock.SECOND + ")";
  }

  private List<Object> figures(Episode episode) {
    long start = episode.start();
    long end = episode.end();
    OptionalLong calm = timeline.calm(episode.since(), end);
    long calmFrom = calm.orElse(end);
    OptionalLong lapse = timeline.lapse(calmFrom, end);
    long lasted = lapse.orElse(end) / Clock.SECOND - calmFrom / Clock.SECOND;
    double busy = timeline.rate(Count.NODE_MICROS, episode.since(), end) / 1e6;
    return List.of(
        episode.kind(),
        Timeline.clockTime(start),
        faults.stream()
            .filter(fault -> start <= fault.start() && fault.start() < end)
            .mapToDouble(fault -> BlindTime.of(fault, rounds))
            .max()
            .orElse(Double.NaN),
        timeUntil(timeline.caughtUp(episode.since(), end), episode),
        timeUntil(calm, episode),
        calm.isEmpty()
            ? "-"
            : lasted + (lapse.isEmpty() ? "+" : episode.recovered() ? "" : ", RELAPSED"),
        100 * timeline.calmShare(calmFrom, end),
        timeline.percentileMillis(100, start, end) / 1e3,
        busy > 0 ? busy : Double.NaN,
        busy > 0 ? timeline.sum(Count.LAUNCHER_MICROS, start, end) / 1e6 : Double.NaN,
        timeline.most(Count.GENERATOR_MICROS, start, end) / 1e6,
        needless.stream().filter(each -> start <= each.start() && each.start() < end).count(),
        episode.remark());
  }
}
