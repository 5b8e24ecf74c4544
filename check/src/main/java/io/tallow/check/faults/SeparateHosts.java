package io.tallow.check.faults;

import io.tallow.check.cluster.ClusterControl;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.check.faults.PrivateNetwork.Drop;
import io.tallow.client.ClusterFile;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs {@code tallow host} in a network namespace for each host, so that links can fail. */
public final class SeparateHosts implements ClusterControl {
  private static final int COORDINATOR_PORT = 4100;

  private record Host(Node link, Path folder, List<String> inside, Process supervisor) {}

  private final PrivateNetwork network = new PrivateNetwork();
  private final List<String> prefix;
  private final List<Host> hosts = new ArrayList<>();
  private final Thread cleanUp =
      new Thread(() -> hosts.forEach(host -> host.supervisor().destroy()));

  /** This process must be in a {@link PrivateNetwork}. It returns once every node is up. */
  public SeparateHosts(
      ClusterShape shape, Path folder, long memoryMegabytes, List<String> prefix, int cores)
      throws IOException {
    this.prefix = prefix;
    Runtime.getRuntime().addShutdownHook(cleanUp);
    List<Node> links =
        IntStream.range(0, shape.hosts())
            .mapToObj(slot -> new Node("link", Node.Role.GATEWAY, "host-" + (slot + 1), slot))
            .toList();
    String coordinators =
        links.stream()
            .limit(shape.coordinators())
            .map(link -> PrivateNetwork.address(link) + ":" + COORDINATOR_PORT)
            .collect(Collectors.joining(","));
    for (Node link : links) {
      start(
          link,
          Files.createDirectories(folder.resolve(link.host())),
          Math.max(2, cores / shape.hosts()),
          List.of(
              "--coordinators=" + coordinators,
              "--memory=" + memoryMegabytes / shape.hosts() + "m",
              "--storage=" + share(shape.storage(), link, shape),
              "--disk=" + share(shape.disks(), link, shape),
              "--gateways=" + share(shape.gateways(), link, shape)));
    }
    Pause.until("every node to be up", Duration.ofMinutes(5), () -> nodesUp() == shape.nodes());
  }

  @Override
  public ClusterFile file() throws IOException {
    var all = new ClusterFile(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Host host : hosts) {
      ClusterFile own = ClusterFile.read(host.folder());
      all.http().addAll(own.http());
      all.postgres().addAll(own.postgres());
      all.nodes().addAll(own.nodes());
    }
    return all;
  }

  @Override
  public void signal(String signal, String... names) throws IOException {
    ClusterFile file = file();
    var byHost = Stream.of(names).collect(Collectors.groupingBy(name -> file.node(name).host()));
    Parallel.forEach(
        List.copyOf(byHost.entrySet()),
        own ->
            LocalCluster.attach(host(own.getKey()).folder())
                .signal(signal, own.getValue().toArray(String[]::new)));
  }

  @Override
  public void blackOut() throws IOException {
    signal("KILL", file().nodes().stream().map(ClusterFile.Node::name).toArray(String[]::new));
  }

  /** The hosts' supervisors do that. */
  @Override
  public void up() {}

  /** Its host's supervisor does that. */
  @Override
  public void restart(String name) {}

  @Override
  public String run(String... arguments) throws IOException {
    var printed = new StringBuilder();
    for (Host host : hosts) {
      var command = new ArrayList<>(host.inside());
      command.addAll(Programs.tallow(List.of("cluster")));
      command.addAll(List.of(arguments));
      command.add("--dir=" + host.folder());
      printed.append(Programs.run(command));
    }
    return printed.toString();
  }

  /** Drops this share of the packets between a host and some others, one way or both. */
  public Closeable cut(String host, List<String> others, boolean out, boolean in, int percent)
      throws IOException {
    List<Node> one = List.of(host(host).link());
    List<Node> rest = others.stream().map(name -> host(name).link()).toList();
    return network.drop(
        List.of(
            new Drop(one, out ? rest : List.of(), percent),
            new Drop(in ? rest : List.of(), one, percent)));
  }

  /** Cuts these hosts from all the others. */
  public Closeable split(List<String> side) throws IOException {
    var links =
        hosts.stream()
            .map(Host::link)
            .collect(Collectors.partitioningBy(link -> side.contains(link.host())));
    List<Node> inside = links.getOrDefault(true, List.of());
    List<Node> outside = links.getOrDefault(false, List.of());
    return network.drop(List.of(new Drop(inside, outside, 100), new Drop(outside, inside, 100)));
  }

  public Closeable delay(String host) throws IOException {
    return network.delay(List.of(host(host).link()));
  }

  @Override
  public void close() throws IOException {
    hosts.forEach(host -> host.supervisor().destroy());
    hosts.forEach(host -> Programs.exitOf(host.supervisor()).join());
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    network.close();
  }

  private void start(Node link, Path folder, int cores, List<String> options) throws IOException {
    var inside = new ArrayList<>(network.attach(link));
    inside.addAll(prefix);
    // The supervisor sizes its nodes for the cores that it sees.
    inside.addAll(List.of("env", "JDK_JAVA_OPTIONS=-XX:ActiveProcessorCount=" + cores));
    var command = new ArrayList<>(inside);
    command.addAll(
        Programs.tallow(
            List.of(
                "host",
                "--insecure",
                "--dir=" + folder,
                "--host=" + link.host(),
                "--address=" + PrivateNetwork.address(link))));
    command.addAll(options);
    var supervisor = new ProcessBuilder(command).redirectErrorStream(true);
    supervisor.redirectOutput(folder.resolve("host.log").toFile());
    hosts.add(new Host(link, folder, inside, supervisor.start()));
  }

  private long nodesUp() {
    try {
      return new TallowClient(file().http().getFirst())
          .execute(null, "SELECT count(*) FROM system.nodes WHERE state = 'up'")
          .integer(0, 0);
    } catch (IOException starting) {
      return 0;
    }
  }

  private Host host(String name) {
    return hosts.stream().filter(host -> host.link().host().equals(name)).findAny().orElseThrow();
  }

  private static int share(int nodes, Node link, ClusterShape shape) {
    return Math.ceilDiv(nodes - link.slot(), shape.hosts());
  }
}
