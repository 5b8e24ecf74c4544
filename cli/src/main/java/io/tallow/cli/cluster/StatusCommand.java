package io.tallow.cli.cluster;

import io.tallow.cli.common.Output;
import io.tallow.cli.server.SharedOptions;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Reports;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows a folder's nodes, as the machine and the coordinators see them. */
@Command(
    name = "status",
    description = "Show the nodes, and what is not serving or is short of copies.")
final class StatusCommand implements Callable<Integer> {
  @Mixin ClusterFolder folder = new ClusterFolder();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Layout layout = folder.read();
    Map<String, Reports.Node> reports = new HashMap<>();
    List<String> remarks = new ArrayList<>();
    try (var health = new Health(folder, layout)) {
      Reports.Nodes all = health.report();
      all.nodes().forEach(report -> reports.put(report.node(), report));
      List<Reports.Region> regions = health.regions();
      long open = regions.stream().filter(region -> region.state().equals("open")).count();
      remarks.add("Regions: %d of %d serving".formatted(open, regions.size()));
      remarks.addAll(shortages(layout, regions, reports));
      Objects.requireNonNullElse(all.rackRisks(), List.<String>of())
          .forEach(risk -> remarks.add("Racks: " + risk));
      Objects.requireNonNullElse(all.secondFailureRisks(), List.<String>of())
          .forEach(risk -> remarks.add("A second failure: " + risk));
      if (all.clock() != null && all.clock().remark() != null) {
        remarks.add("Expiry: " + all.clock().remark());
      }
      if (all.archive() != null) {
        remarks.addAll(describe(all.archive()));
      }
    } catch (IOException unreachable) {
      remarks.add("No leader: " + unreachable.getMessage());
    }
    remarks.addAll(Images.describeStarts(folder, layout));
    output.print(
        List.of("node", "role", "host", "port", "pid", "state", "regions"),
        layout.nodes().stream()
            .map(node -> row(node, Optional.ofNullable(reports.get(node.name()))))
            .toList());
    output.remark("");
    remarks.forEach(output::remark);
    output.remark("HTTP: " + String.join(" ", layout.http()));
    return 0;
  }

  private static List<String> describe(Reports.Archive archive) {
    List<String> lines = new ArrayList<>();
    lines.add(
        archive.toMillis() == 0
            ? "Archive: %s has no round of history %s yet; %s"
                .formatted(archive.folder(), archive.history(), archive.activity())
            : "Archive: %s is %d s behind".formatted(archive.folder(), archive.lagMillis() / 1000));
    if (archive.error() != null) {
      lines.add("Archive: " + archive.error());
    }
    ArchiveState.Gap gap = archive.lastGap();
    if (gap != null) {
      lines.add(
          "Archive: its last gap is from %s to %s, since %s"
              .formatted(
                  Instant.ofEpochMilli(gap.fromMillis()),
                  Instant.ofEpochMilli(gap.toMillis()),
                  gap.cause()));
    }
    ArchiveState.HandOver handOver = archive.handOver();
    if (handOver != null) {
      lines.add(
          handOver.phase() == ArchiveState.Phase.COMPLETE
              ? "Archive: the cluster has handed over, and no longer serves; history %s has them all"
                  .formatted(archive.history())
              : "Archive: a hand-over is under way; tallow procedures list shows what it waits for");
    }
    for (String claim : archive.otherClaims()) {
      lines.add(
          (ArchiveFolder.isReaders(claim)
                  ? "Archive: nothing is pruned until the cluster that is attached as %1$s has fetched everything; if it is gone for good, run tallow archive forget %1$s %2$s"
                  : "Archive: nothing is pruned while history %1$s claims it; if no cluster writes that, run tallow archive forget %1$s %2$s")
              .formatted(claim, archive.folder()));
    }
    return lines;
  }

  private static List<String> shortages(
      Layout layout, List<Reports.Region> regions, Map<String, Reports.Node> reports) {
    int copies = SharedOptions.parse(layout.options()).copies();
    Predicate<String> answers =
        disk -> reports.containsKey(disk) && !reports.get(disk).state().equals("down");
    long weak =
        regions.stream()
            .filter(region -> region.disks().stream().filter(answers).count() < copies)
            .count();
    List<String> lines = new ArrayList<>();
    if (weak > 0) {
      lines.add(
          "Short of copies: %d regions have fewer than %d working disk nodes"
              .formatted(weak, copies));
    }
    for (Member node : layout.nodes()) {
      Reports.Node report = reports.get(node.name());
      if (report != null && answers.test(node.name()) && report.missingCopies() > 0) {
        lines.add(
            "Short of copies: %s lacks %d objects or log segments"
                .formatted(node.name(), report.missingCopies()));
      }
    }
    return lines;
  }

  private static List<@Nullable Object> row(Member node, Optional<Reports.Node> report) {
    boolean running = node.running();
    String state =
        report.map(known -> known.state() + (known.isLeader() ? ", leader" : "")).orElse("running");
    return Arrays.asList(
        node.name(),
        node.role(),
        node.host(),
        node.port(),
        running ? node.pid() : null,
        running ? state : "stopped",
        report.map(Reports.Node::regions).filter(count -> count > 0).orElse(null));
  }
}
