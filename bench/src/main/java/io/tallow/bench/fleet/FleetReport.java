package io.tallow.bench.fleet;

import static io.tallow.bench.load.TextTable.format;
import static java.util.stream.Collectors.groupingBy;

import io.tallow.bench.fleet.FleetResult.Episode;
import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.Round;
import io.tallow.bench.fleet.FleetResult.Steady;
import io.tallow.bench.fleet.FleetResult.Usage;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.TextTable;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Merges the results of one or more generators, prints them, and gives the verdict. */
public final class FleetReport {
  static final String BLACKOUT = "blackout";

  private static final double PROMISED_SECONDS = 30;

  /** The 30 s are for the failure of some hosts. A whole cluster has a minute to recover. */
  private static final double PROMISED_AFTER_BLACKOUT = 60;

  private static final double GIGABYTE = 1e9;

  private final List<FleetResult> results;
  private final List<Fault> faults = new ArrayList<>();
  private final List<Round> rounds = new ArrayList<>();
  private final List<Failover> failovers = new ArrayList<>();
  private final List<Episode> episodes = new ArrayList<>();
  private final Timeline timeline;
  private final PeakReport peak;

  /** The faults are those injected from outside, which the generators know nothing of. */
  public FleetReport(List<FleetResult> results, List<Fault> outsideFaults) {
    this.results = results;
    timeline = new Timeline(results.getFirst().calmMillis());
    faults.addAll(outsideFaults);
    for (FleetResult result : results) {
      faults.addAll(result.faults());
      rounds.addAll(result.rounds());
      failovers.addAll(result.failedOver());
      timeline.add(result.seconds());
      episodes.addAll(result.episodes());
    }
    peak = new PeakReport(timeline, faults, rounds, FalseFailovers.among(failovers, faults));
  }

  /** Whether every answer was right, and every fault was overcome within the promised time. */
  public boolean passed() {
    return brokenPromises().isEmpty();
  }

  private List<String> brokenPromises() {
    var broken = new ArrayList<String>();
    if (Stream.of(Problem.values()).anyMatch(kind -> count(kind) > 0)) {
      broken.add("requests failed or were answered wrongly");
    }
    episodes.stream()
        .filter(each -> !each.recovered())
        .forEach(each -> broken.add("did not calm down after " + each.kind()));
    for (Fault fault : faults) {
      double blind = BlindTime.ofAllRegions(fault, rounds);
      if (Double.isNaN(blind)) {
        broken.add("a tenant finished no probe after " + fault.kind());
      } else if (blind > promisedSeconds(fault)) {
        broken.add("%s was blind for %s s".formatted(fault.kind(), format(blind)));
      }
    }
    double apart = BlindTime.apartFrom(faults, rounds);
    // A generator that only probes for faults from outside does not know when they were.
    if (!faults.isEmpty() && apart > PROMISED_SECONDS) {
      broken.add("a probe apart from the faults took " + format(apart) + " s");
    }
    return broken;
  }

  private static double promisedSeconds(Fault fault) {
    return switch (fault.kind()) {
      case BLACKOUT -> PROMISED_AFTER_BLACKOUT;
      // Nobody knows what it was, or when it ended.
      case Watch.OUTSIDE -> Double.MAX_VALUE;
      default -> PROMISED_SECONDS;
    };
  }

  void printTimeline(PrintWriter out) {
    out.println(Timeline.HEADINGS);
    timeline.lines().forEach(out::println);
  }

  public void print(PrintWriter out) {
    out.println();
    out.println(latencies());
    Map<String, Usage> roles = results.getFirst().steady().roles();
    if (!roles.isEmpty()) {
      out.println(usage(roles));
    }
    if (!faults.isEmpty() && episodes.isEmpty()) {
      out.println(blindTimes());
      out.printf(
          "The longest probe apart from the faults took %s s.%n%n",
          format(BlindTime.apartFrom(faults, rounds)));
    }
    if (!results.getFirst().costs().isEmpty()) {
      out.println(costs());
    }
    if (!episodes.isEmpty()) {
      out.println(peak.table(episodes));
    }
    Map<String, Long> retries = new TreeMap<>();
    results.forEach(each -> each.retries().forEach((why, n) -> retries.merge(why, n, Long::sum)));
    retries.forEach((cause, count) -> out.printf("%s retries after %s%n", format(count), cause));
    for (Problem kind : Problem.values()) {
      results.stream()
          .flatMap(each -> each.problems().getOrDefault(kind, List.of()).stream())
          .limit(20)
          .forEach(out::println);
    }
    out.printf(
        "%s answers checked, %s wrong, %s time-outs, %s other failures, %s retries;"
            + " %s queries given up;"
            + " the generator used %s cores%n",
        format(sum(FleetResult::checkedAnswers)),
        format(count(Problem.WRONG_ANSWER)),
        format(count(Problem.TIME_OUT)),
        format(count(Problem.OTHER_FAILURE)),
        format(retries.values().stream().mapToLong(Long::longValue).sum()),
        format(timeline.total(Count.GIVEN_UP)),
        format(results.stream().mapToDouble(each -> each.steady().generatorCores()).sum()));
    List<Failover> needless = peak.needless();
    needless.stream()
        .limit(20)
        .forEach(each ->
            out.printf(
                "false failover of %s at %s%n",
                each.node(), Instant.ofEpochMilli(each.start() / 1000)));
    out.printf("%d failovers, %d false%n", failovers.size(), needless.size());
    var verdict = new ArrayList<>(brokenPromises());
    verdict.addAll(figures(roles));
    out.println((passed() ? "PASSED: " : "FAILED: ") + String.join("; ", verdict));
    out.flush();
  }

  private List<String> figures(Map<String, Usage> roles) {
    double rate = results.stream().mapToDouble(each -> each.steady().samplesPerSecond()).sum();
    double cores = roles.values().stream().mapToDouble(Usage::cores).sum();
    var figures = new ArrayList<>(List.of(format(rate) + " samples/s"));
    if (cores > 0) {
      figures.add("%s cores, %s samples/s a core".formatted(format(cores), format(rate / cores)));
    }
    if (!episodes.isEmpty()) {
      Steady steady = results.getFirst().steady();
      figures.add(
          "%scalm in %.0f%% of the steady seconds"
              .formatted(
                  cores > 0 ? "%.0f%% busy, ".formatted(100 * cores / steady.cores()) : "",
                  100 * timeline.calmShare(steady.start(), steady.end())));
    }
    double highest = results.stream().mapToDouble(FleetResult::highestMultiple).min().orElseThrow();
    if (highest >= 0) {
      figures.add(
          highest == 0
              ? "does not hold this load"
              : "holds " + format(highest) + " times this load");
    }
    double backlog = results.stream().mapToDouble(FleetResult::backlogSeconds).max().orElse(0);
    if (backlog > 0) {
      figures.add("backlog taken in " + format(backlog) + " s");
    }
    faults.stream()
        .mapToDouble(fault -> BlindTime.of(fault, rounds))
        .max()
        .ifPresent(worst -> figures.add("worst blind time " + format(worst) + " s"));
    return figures;
  }

  private TextTable latencies() {
    var merged = new TreeMap<String, Histogram>(Comparator.comparing(FleetReport::steadyFirst));
    for (FleetResult result : results) {
      result
          .latencies()
          .forEach((name, packed) ->
              merged.computeIfAbsent(name, _ -> new Histogram(2)).add(FleetResult.unpack(packed)));
    }
    var table = new TextTable("Latency in ms", "Count", "p50", "p99", "p99.9", "Max");
    merged.forEach((name, times) ->
        table.add(
            name,
            times.getTotalCount(),
            times.getValueAtPercentile(50) / 1e3,
            times.getValueAtPercentile(99) / 1e3,
            times.getValueAtPercentile(99.9) / 1e3,
            times.getMaxValue() / 1e3));
    return table;
  }

  private static String steadyFirst(String name) {
    return (name.contains(",") ? name.substring(name.indexOf(',')) : " ") + name;
  }

  private static TextTable usage(Map<String, Usage> roles) {
    var rows = new LinkedHashMap<>(roles);
    rows.put("all", roles.values().stream().reduce(Usage.NONE, Usage::plus));
    var table = new TextTable("Role", "Nodes", "Busy cores", "Memory, GB", "Disk, GB");
    rows.forEach((role, used) ->
        table.add(
            role,
            used.nodes(),
            used.cores(),
            used.memoryBytes() / GIGABYTE,
            used.diskBytes() / GIGABYTE));
    return table;
  }

  private TextTable costs() {
    var table = new TextTable("Cost", "A write", "A query", "A second, idle", "A second, loaded");
    results
        .getFirst()
        .costs()
        .forEach(
            cost -> table.add(cost.name(), cost.write(), cost.query(), cost.idle(), cost.loaded()));
    return table;
  }

  private TextTable blindTimes() {
    var table =
        new TextTable(
            "Blind time in s",
            "Faults",
            "Best",
            "Median",
            "Worst",
            "Probe alone",
            "All asked",
            "Worst p99, ms",
            "Slowest, s",
            "Calm after, s",
            "Worst was");
    faults.stream()
        .sorted(Comparator.comparingDouble(fault -> BlindTime.of(fault, rounds)))
        .collect(groupingBy(Fault::kind, TreeMap::new, Collectors.toList()))
        .forEach((kind, sorted) ->
            table.add(
                kind,
                sorted.size(),
                BlindTime.of(sorted.getFirst(), rounds),
                BlindTime.of(sorted.get(sorted.size() / 2), rounds),
                BlindTime.of(sorted.getLast(), rounds),
                BlindTime.ofProbeAlone(sorted.getLast(), rounds),
                sorted.stream()
                    .mapToDouble(each -> BlindTime.ofAllRegions(each, rounds))
                    .max()
                    .orElseThrow(),
                sorted.stream().mapToDouble(timeline::p99Millis).max().orElseThrow(),
                sorted.stream().mapToDouble(timeline::slowestSeconds).max().orElseThrow(),
                timeline.unrestAfter(sorted),
                sorted.getLast().detail()));
    return table;
  }

  private long count(Problem kind) {
    return sum(each -> each.problemCounts().getOrDefault(kind, 0L));
  }

  private long sum(ToLongFunction<FleetResult> figure) {
    return results.stream().mapToLong(figure).sum();
  }
}
