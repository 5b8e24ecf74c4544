package io.tallow.check.faults;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.SupervisedHosts;
import io.tallow.check.faults.PrivateNetwork.Drop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs each host in a network namespace of its own, so that links can fail. */
public final class SeparateHosts extends SupervisedHosts {
  private static final int PORT = 4000;

  private final PrivateNetwork network;
  private final List<Node> links;

  /**
   * This process must be in a {@link PrivateNetwork}.
   *
   * @param prefixes for each host, the words before its commands
   */
  public SeparateHosts(
      ClusterShape shape, Path folder, long memoryMegabytes, List<List<String>> prefixes)
      throws IOException {
    var network = new PrivateNetwork();
    List<Node> links =
        IntStream.range(0, shape.hosts())
            .mapToObj(slot -> new Node("link", Node.Role.GATEWAY, "host-" + (slot + 1), slot))
            .toList();
    List<Site> sites = new ArrayList<>();
    for (Node link : links) {
      var inside = new ArrayList<>(network.attach(link));
      inside.addAll(prefixes.get(link.slot()));
      sites.add(new Site(PrivateNetwork.address(link), inside));
    }
    super(shape, folder, PORT, memoryMegabytes, sites);
    this.network = network;
    this.links = links;
  }

  /** Drops this share of the packets between a host and some others, one way or both. */
  public Closeable cut(String host, List<String> others, boolean out, boolean in, int percent)
      throws IOException {
    List<Node> one = List.of(link(host));
    List<Node> rest = others.stream().map(this::link).toList();
    return network.drop(
        List.of(
            new Drop(one, out ? rest : List.of(), percent),
            new Drop(in ? rest : List.of(), one, percent)));
  }

  /** Cuts these hosts from all the others. */
  public Closeable split(List<String> side) throws IOException {
    var parts =
        links.stream().collect(Collectors.partitioningBy(link -> side.contains(link.host())));
    List<Node> inside = parts.getOrDefault(true, List.of());
    List<Node> outside = parts.getOrDefault(false, List.of());
    return network.drop(List.of(new Drop(inside, outside, 100), new Drop(outside, inside, 100)));
  }

  public Closeable delay(String host) throws IOException {
    return network.delay(List.of(link(host)));
  }

  @Override
  public void close() throws IOException {
    super.close();
    network.close();
  }

  private Node link(String host) {
    return links.stream().filter(link -> link.host().equals(host)).findAny().orElseThrow();
  }
}
