package io.tallow.bench.fleet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.tallow.bench.fleet.ClusterView.Region;
import io.tallow.client.ClusterFile;
import io.tallow.client.ClusterFile.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Chooses whom a fault strikes. */
record Victims(ClusterView view, SplittableRandom random) {
  List<Node> of(FaultKind.Target target, ClusterFile file, List<Region> regions)
      throws IOException {
    Map<String, String> hosts = file.nodes().stream().collect(toMap(Node::name, Node::host));
    return switch (target) {
      case STORAGE -> List.of(file.node(busiest(regions, Region::node)));
      case DISK -> List.of(pick(file.withRole("disk")));
      case GATEWAY -> List.of(pick(file.withRole("gateway")));
      case COORDINATOR -> List.of(file.node(view.leader()));
      case HOST -> file.onHost(busiest(regions, region -> hosts.getOrDefault(region.node(), "")));
      case LEADER_HOST -> file.onHost(file.node(view.leader()).host());
    };
  }

  List<String> shuffledHosts(ClusterFile file) {
    var hosts = new ArrayList<>(file.nodes().stream().map(Node::host).distinct().toList());
    Collections.shuffle(hosts, random);
    return hosts;
  }

  <T> T pick(List<T> choices) throws IOException {
    if (choices.isEmpty()) {
      throw new IOException("the cluster is too small for this fault");
    }
    return choices.get(random.nextInt(choices.size()));
  }

  private static String busiest(List<Region> regions, Function<Region, String> carrier) {
    Map<String, Long> counts = regions.stream().collect(groupingBy(carrier, counting()));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
