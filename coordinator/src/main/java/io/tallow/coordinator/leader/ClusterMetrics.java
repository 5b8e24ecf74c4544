package io.tallow.coordinator.leader;

import io.tallow.procedure.Result;
import io.tallow.wire.Metric;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The leader's view of the cluster, for monitoring. */
final class ClusterMetrics {

  private static final Duration RECENT = Duration.ofMinutes(5);

  private ClusterMetrics() {}

  static List<Metric> of(Workspace workspace, Reporter reporter, int held) {
    List<Metric> metrics = new ArrayList<>();
    Map<String, Integer> regions = new TreeMap<>();
    RegionListings.STATES.forEach(state -> regions.put(state, 0));
    new RegionListings(workspace)
        .counts()
        .forEach(count -> regions.merge(count.state(), count.regions(), Integer::sum));
    regions.forEach((state, count) ->
        metrics.add(new Metric("tallow_regions", "Regions", Map.of("state", state), count)));

    metrics.add(
        Metric.of(
            "tallow_rewrites_held",
            "Flushes and compactions that are held back, since owners were lost during them",
            held));

    Map<Map<String, String>, Integer> nodes = new LinkedHashMap<>();
    Map<Map<String, String>, Integer> doubted = new LinkedHashMap<>();
    long missingCopies = reporter.unplacedCopies();
    Reports.Nodes report = reporter.nodes();
    for (Reports.Node node : report.nodes()) {
      String role = node.role().name().toLowerCase(Locale.ROOT);
      nodes.merge(Map.of("role", role, "state", node.state()), 1, Integer::sum);
      missingCopies += node.missingCopies();
      if (node.doubt() != null) {
        doubted.merge(
            Map.of("doubted_host", node.host(), "health", node.health()), 1, Integer::sum);
      }
    }
    metrics.addAll(counts("tallow_nodes_in_doubt", "Nodes that are not healthy", doubted));
    metrics.addAll(counts("tallow_nodes", "Nodes", nodes));
    metrics.add(
        Metric.of(
            "tallow_copies_missing",
            "Copies that disk nodes lack, and regions with a copy on a disk node that is down or on too few",
            (double) missingCopies));
    metrics.add(
        Metric.of(
            "tallow_rack_risks",
            "Reasons why the loss of a rack might not be survived; tallow cluster status names them",
            Objects.requireNonNull(report.rackRisks()).size()));

    metrics.add(
        Metric.of(
            "tallow_expiry_lag_seconds",
            "How far a lone host's clock is ahead of the time by which rows expire",
            report.clock() == null ? 0 : Math.rint(report.clock().lagNanos() / 1e9)));
    metrics.add(
        Metric.of(
            "tallow_catalog_bytes",
            "What the catalog is charged",
            (double) workspace.state().catalogCharges().total()));
    metrics.add(
        Metric.of(
            "tallow_catalog_limit_bytes",
            "The most that the catalog may be charged",
            (double) workspace.context().room().limit()));
    var unfinished = workspace.ledger().unfinished();
    long now = workspace.wallClockMillis();
    long oldest =
        unfinished.isEmpty() ? now : unfinished.iterator().next().history().getFirst().atMillis();
    metrics.add(
        Metric.of("tallow_procedures_unfinished", "Unfinished procedures", unfinished.size()));
    metrics.add(
        Metric.of(
            "tallow_procedure_oldest_seconds",
            "Age of the oldest unfinished procedure",
            (now - oldest) / 1000.0));
    metrics.addAll(failovers(reporter.failovers()));
    metrics.addAll(backups(workspace.ledger().results()));
    metrics.addAll(archive(report.archive()));
    return metrics;
  }

  /** All are 0 while no archive runs. */
  private static List<Metric> archive(Reports.@Nullable Archive archive) {
    return List.of(
        Metric.of(
            "tallow_archive_running", "1 while the cluster is archived", archive == null ? 0 : 1),
        Metric.of(
            "tallow_archive_lag_seconds",
            "Age of the latest checkpoint that the archive can restore",
            archive == null ? 0 : archive.lagMillis() / 1000.0),
        Metric.of(
            "tallow_archive_other_claims",
            "Other histories that claim the archive, and so stop its pruning",
            archive == null ? 0 : archive.otherClaims().size()),
        Metric.of(
            "tallow_archive_failing",
            "1 if the latest round or pruning failed",
            archive == null || archive.error() == null ? 0 : 1));
  }

  private static List<Metric> backups(Collection<Result> results) {
    Map<Map<String, String>, Integer> counts = new LinkedHashMap<>();
    Map<String, String> succeeded = Map.of("outcome", "succeeded");
    Map<String, String> failed = Map.of("outcome", "failed");
    counts.put(succeeded, 0);
    counts.put(failed, 0);
    for (Result result : results) {
      if (result.type().equals("backup")) {
        counts.merge(result.failure() == null ? succeeded : failed, 1, Integer::sum);
      }
    }
    return counts("tallow_recent_backups", "Backups whose results are still kept", counts);
  }

  /** With nothing to count there is one zero, so that all is well does not look like no data. */
  private static List<Metric> counts(
      String name, String help, Map<Map<String, String>, Integer> byLabels) {
    return byLabels.isEmpty()
        ? List.of(Metric.of(name, help, 0))
        : byLabels.entrySet().stream()
            .map(count -> new Metric(name, help, count.getKey(), count.getValue()))
            .toList();
  }

  /** Gauges over the replicated history, since a counter would start again with each leader. */
  private static List<Metric> failovers(Reports.Failovers history) {
    long now = history.nowMillis();
    LongSummaryStatistics millis =
        history.failovers().stream()
            .filter(failover ->
                failover.regions() > 0 && now - failover.startedAtMillis() < RECENT.toMillis())
            .mapToLong(failover -> failover.silentMillis() + failover.recoveryMillis(now))
            .summaryStatistics();
    return List.of(
        Metric.of(
            "tallow_recent_failovers",
            "Failovers of the last five minutes",
            (double) millis.getCount()),
        Metric.of(
            "tallow_recent_failover_seconds",
            "The longest of them, from the node's silence until its regions served",
            Math.max(0, millis.getMax()) / 1000.0));
  }
}
