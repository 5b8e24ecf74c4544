package io.tallow.bench.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.fleet.FaultKind;
import io.tallow.bench.fleet.FleetOptions;
import io.tallow.bench.fleet.FleetReport;
import io.tallow.bench.fleet.FleetRun;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The reference load in miniature, told as it happens. */
@Command(
    name = "demo",
    description = "Load a small cluster, alter its tables, kill a node, and check every answer.")
public final class DemoCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    var out = new PrintWriter(System.out, true, UTF_8);
    out.println("Starting 3 coordinators, 3 disk nodes, 3 storage nodes and 2 gateways.");
    try (LocalCluster cluster = LocalCluster.start(ClusterShape.SMALL);
        Gateways gateways = gateways(cluster);
        var run = new FleetRun(options(), gateways, cluster, out)) {
      out.println("Loading an hour of history. Then live writes, queries and schema changes run.");
      run.start();
      run.measureSteadyLoad();
      run.showLastHour();
      out.println("Killing the storage node with the most regions, under load.");
      run.disturb();
      out.println("Its regions are on other nodes now, with every acknowledged row:");
      run.showLastHour();
      var report = new FleetReport(List.of(run.finish()), List.of());
      report.print(out);
      return report.passed() ? 0 : 1;
    }
  }

  private static Gateways gateways(LocalCluster cluster) throws IOException {
    return new Gateways(
        cluster.file().http().stream()
            .map(url -> new Endpoint(url, FleetRun.CLIENT_TIMEOUT))
            .toList());
  }

  private static FleetOptions options() {
    var options = new FleetOptions();
    options.scale = 0.004;
    options.connections = 4;
    options.queries = 2_500;
    options.changes = 15_000;
    options.warmUpSeconds = 5;
    options.steadySeconds = 8;
    options.faults = List.of(new FaultKind(FaultKind.Action.KILL, FaultKind.Target.STORAGE));
    options.faultGapSeconds = 1;
    return options;
  }
}
