package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Usage;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.client.ClusterFile.Node;
import io.tallow.client.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Measures what a local cluster's nodes use from now on, while none of them restarts. */
final class ResourceMeter {
  private final List<Node> nodes;
  private final long start = Clock.now();
  private final double[] cpuAtStart;

  ResourceMeter(List<Node> nodes) {
    this.nodes = nodes;
    this.cpuAtStart = nodes.stream().mapToDouble(n -> ProcessUsage.cpuSeconds(n.pid())).toArray();
  }

  /** For each role: the average cores since the start, and memory and disk now. */
  Map<String, Usage> read() throws IOException {
    double seconds = Clock.secondsSince(start);
    var roles = new TreeMap<String, Usage>();
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      double cores = (ProcessUsage.cpuSeconds(node.pid()) - cpuAtStart[index]) / seconds;
      var usage = new Usage(1, cores, ProcessUsage.residentBytes(node.pid()), 0);
      roles.merge(node.role(), usage, Usage::plus);
    }
    for (Node node : nodes) {
      var usage = new Usage(0, 0, 0, Folders.bytesOnDisk(Path.of(node.dir())));
      roles.merge(node.role(), usage, Usage::plus);
    }
    return roles;
  }
}
