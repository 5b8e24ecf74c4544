package io.tallow.check.faults;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Node.Role;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of {@code tallow server} processes, started as an operator would on real hosts. Each
 * node has its own network namespace if the checker runs in a private one, and else uses loopback.
 */
public final class Testbed implements AutoCloseable {
  private static final int PORTS_PER_NODE = 4;
  private static final int SPARE_SLOTS = 12;
  private static final String COPY = "copy-of-";
  // Many short-lived nodes share a machine, where the optimising compiler costs more than it saves.
  private static final String JAVA_OPTIONS =
      "-Xms32m -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  /**
   * How the nodes are started.
   *
   * @param prefix words before each node's command line, such as those of taskset
   * @param arguments further arguments of {@code tallow server}
   * @param otherBuilds the launchers of builds that found the cluster, and then take turns with
   *     this one at each start
   * @param diskMegabytes the size of each disk node's own file system, or 0 for a plain folder
   */
  public record Setup(
      ClusterShape shape,
      boolean fakeClocks,
      List<String> prefix,
      List<String> arguments,
      List<String> otherBuilds,
      int diskMegabytes) {
    public Setup(
        ClusterShape shape,
        boolean fakeClocks,
        List<String> prefix,
        List<String> arguments,
        List<String> otherBuilds) {
      this(shape, fakeClocks, prefix, arguments, otherBuilds, 0);
    }

    public Setup(
        ClusterShape shape, boolean fakeClocks, List<String> prefix, List<String> arguments) {
      this(shape, fakeClocks, prefix, arguments, List.of());
    }

    public Setup onDisksOf(int megabytes) {
      return new Setup(shape, fakeClocks, prefix, arguments, otherBuilds, megabytes);
    }

    public static Setup of(ClusterShape shape) {
      return new Setup(shape, false, List.of(), List.of());
    }
  }

  private final Setup setup;
  private final Path folder;
  private final Consumer<String> onDeath;
  private final @Nullable PrivateNetwork network;
  private final @Nullable SmallDisks smallDisks;
  private final int firstPort;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Map<Node, NodeProcess> processes = new ConcurrentHashMap<>();
  private final Thread cleanUp =
      new Thread(() -> processes.values().forEach(NodeProcess::killWithoutWaiting));
  private final Map<Integer, List<String>> namespaces = new ConcurrentHashMap<>();
  private final NodeImages images;
  private int nextSlot;

  /** Starts nothing yet. */
  public Testbed(Setup setup, Path folder, Consumer<String> onDeath) throws IOException {
    this.setup = setup;
    this.folder = folder.toAbsolutePath();
    this.onDeath = onDeath;
    network = PrivateNetwork.isEntered() ? new PrivateNetwork() : null;
    images = new NodeImages(withJavaOptions(), setup.prefix());
    smallDisks = setup.diskMegabytes() > 0 ? new SmallDisks(setup.diskMegabytes()) : null;
    firstPort = Ports.freeRange((setup.shape().nodes() + SPARE_SLOTS) * PORTS_PER_NODE);
    Files.createDirectories(dataFolder());
    Files.createDirectories(folder.resolve("logs"));
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  public void start() throws IOException {
    ClusterShape shape = setup.shape();
    enlist(Role.COORDINATOR, shape.coordinators(), 0);
    enlist(Role.DISK, shape.disks(), 1);
    enlist(Role.STORAGE, shape.storage(), 2);
    enlist(Role.GATEWAY, shape.gateways(), 3);
    if (shape.hasArbiter()) {
      nodes.add(new Node(Role.ARBITER.label(), Role.ARBITER, "host-4", nextSlot++));
    }
    for (Node node : nodes) {
      launch(node);
    }
  }

  /** Starts one more node, under a name never used before. */
  public Node add(Role role, String host) throws IOException {
    long earlier = processes.keySet().stream().filter(node -> node.role() == role).count();
    var node = new Node(role.label() + "-" + (earlier + 1), role, host, nextSlot++);
    nodes.add(node);
    launch(node);
    return node;
  }

  /**
   * Starts these, with all coordinators among them, on copies of their folders at new addresses.
   */
  public List<Node> startACopyOf(List<Node> originals) throws IOException {
    List<Node> copies = new ArrayList<>();
    for (Node original : originals) {
      process(original).copyDiskTo(dataFolder().resolve(COPY + original.name()));
      copies.add(new Node(original.name(), original.role(), original.host(), nextSlot++));
    }
    List<Node> group = copies.stream().filter(copy -> copy.role() == Role.COORDINATOR).toList();
    for (Node copy : copies) {
      launch(copy, COPY + copy.name(), group);
    }
    return copies;
  }

  /** Starts a new, empty cluster of the same shape at other addresses. */
  public List<Node> startASecondSite() throws IOException {
    List<Node> site = new ArrayList<>();
    nodes.forEach(node -> site.add(new Node(node.name(), node.role(), node.host(), nextSlot++)));
    launchSite(site, "second-site-");
    return site;
  }

  /** Destroys the second site, and starts an empty cluster at its addresses. */
  public void replaceWithAThirdSite(List<Node> site) throws IOException {
    for (Node node : site) {
      destroy(node);
    }
    launchSite(site, "third-site-");
  }

  private void launchSite(List<Node> site, String prefix) throws IOException {
    List<Node> group = site.stream().filter(node -> node.role() == Role.COORDINATOR).toList();
    for (Node node : site) {
      launch(node, prefix + node.name(), group);
    }
  }

  /**
   * Starts destroyed voters on empty folders at new addresses. Only the nodes of its own host are
   * told each one's new address.
   */
  public void replaceElsewhere(List<Node> voters) throws IOException {
    List<Node> formerGroup = nodes(Role.COORDINATOR);
    for (Node former : voters) {
      process(former).killAndEmptyDisk();
      var moved = new Node(former.name(), former.role(), former.host(), nextSlot++);
      nodes.set(nodes.indexOf(former), moved);
      List<Node> group =
          formerGroup.stream().map(each -> each.equals(former) ? moved : each).toList();
      launch(moved, moved.name(), group);
      for (Node neighbour : onHost(moved.host())) {
        NodeProcess process = process(neighbour);
        process.setBuilds(commandLines(neighbour, process.folder(), group));
      }
    }
  }

  /** From its next start, a node has the address that another had at first. Cuts ignore that. */
  public void giveAddress(Node node, Node formerHolder) throws IOException {
    var moved = new Node(node.name(), node.role(), node.host(), formerHolder.slot());
    NodeProcess process = process(node);
    process.setBuilds(commandLines(moved, process.folder(), nodes(Role.COORDINATOR)));
  }

  /** Where a node serves its status pages, and a gateway its clients. */
  public URI statusUrl(Node node) {
    return URI.create("http://" + endpoint(node));
  }

  /** Removes a node and its disk for good. */
  public void destroy(Node node) throws IOException {
    nodes.remove(node);
    process(node).killAndEmptyDisk();
  }

  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public List<Node> onHost(String host) {
    return nodes.stream().filter(node -> node.host().equals(host)).toList();
  }

  public List<Node> inRack(String rack) {
    return nodes.stream().filter(node -> rackOf(node).equals(rack)).toList();
  }

  /** Hosts are dealt out over the racks of a shape that has some. */
  public String rackOf(Node node) {
    return "rack-" + (hosts().indexOf(node.host()) % setup.shape().racks() + 1);
  }

  public List<String> hosts() {
    return nodes.stream().map(Node::host).distinct().sorted().toList();
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the testbed has no node " + name));
  }

  public NodeProcess process(Node node) {
    return Objects.requireNonNull(processes.get(node));
  }

  public List<URI> gatewayUrls() {
    return nodes(Role.GATEWAY).stream()
        .map(node -> URI.create("http://" + endpoint(node)))
        .toList();
  }

  /** The parent of all nodes' folders. */
  public Path dataFolder() {
    return folder.resolve("data");
  }

  public boolean canDropPackets() {
    return network != null;
  }

  public SmallDisks smallDisks() {
    return Objects.requireNonNull(smallDisks, "the disk nodes are on plain folders");
  }

  PrivateNetwork network() {
    return Objects.requireNonNull(network, "packets can be dropped only in a private network");
  }

  @Override
  public void close() throws IOException {
    for (NodeProcess process : processes.values()) {
      process.kill();
    }
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    if (smallDisks != null) {
      smallDisks.close();
    }
    if (network != null) {
      network.close();
    }
    images.requireThatAllWereUsed();
  }

  /** Each role starts on another host, so that hosts differ in what they carry. */
  private void enlist(Role role, int count, int firstHost) {
    for (int index = 0; index < count; index++) {
      String host = "host-" + ((index + firstHost) % setup.shape().hosts() + 1);
      nodes.add(new Node(role.label() + "-" + (index + 1), role, host, nextSlot++));
    }
  }

  private void launch(Node node) throws IOException {
    launch(node, node.name(), nodes(Role.COORDINATOR));
  }

  private List<List<String>> commandLines(Node node, Path data, List<Node> coordinators)
      throws IOException {
    var words = new ArrayList<>(setup.prefix());
    if (smallDisks != null && node.role() == Role.DISK) {
      words.addAll(smallDisks.mount(data));
    }
    if (network != null) {
      if (!namespaces.containsKey(node.slot())) {
        namespaces.put(node.slot(), network.attach(node));
      }
      words.addAll(namespaces.get(node.slot()));
    }
    List<List<String>> builds = new ArrayList<>();
    for (String launcher :
        Stream.concat(setup.otherBuilds().stream(), Programs.tallow(List.of()).stream()).toList()) {
      builds.add(
          Stream.of(words, List.of(launcher), serverArguments(node, data, coordinators))
              .flatMap(List::stream)
              .toList());
    }

    return builds;
  }

  private void launch(Node node, String label, List<Node> coordinators) throws IOException {
    Path data = dataFolder().resolve(label);
    List<List<String>> builds = commandLines(node, data, coordinators);
    ProcessBuilder command = withJavaOptions();
    if (setup.fakeClocks()) {
      FakeClock.shift(NodeProcess.clockFile(data), Duration.ZERO);
      command.environment().putAll(FakeClock.environment(NodeProcess.clockFile(data)));
    }
    Path log = folder.resolve("logs").resolve(label + ".log");
    images.use(command, node.role(), log);
    var process =
        new NodeProcess(command, builds, data, log, how -> onDeath.accept(label + " " + how));
    processes.put(node, process);
    process.start();
  }

  private static ProcessBuilder withJavaOptions() {
    var command = new ProcessBuilder();
    command
        .environment()
        .put(
            "TALLOW_JAVA_OPTIONS",
            System.getenv().getOrDefault("TALLOW_CHECK_NODE_OPTIONS", JAVA_OPTIONS));
    return command;
  }

  private List<String> serverArguments(Node node, Path data, List<Node> group) {
    String coordinators = group.stream().map(this::endpoint).collect(Collectors.joining(","));
    var arguments =
        new ArrayList<>(
            List.of(
                "server",
                "--role=" + node.role().label(),
                "--name=" + node.name(),
                "--host=" + node.host(),
                "--dir=" + data,
                "--address=" + address(node),
                "--port=" + port(node),
                "--coordinators=" + coordinators));
    if (network != null) {
      arguments.add("--insecure");
    }
    if (setup.shape().racks() > 0) {
      arguments.add("--rack=" + rackOf(node));
    }
    arguments.addAll(setup.arguments());
    return arguments;
  }

  private String endpoint(Node node) {
    return address(node) + ":" + port(node);
  }

  private String address(Node node) {
    return network == null ? "127.0.0.1" : PrivateNetwork.address(node);
  }

  public int port(Node node) {
    return firstPort + node.slot() * PORTS_PER_NODE;
  }
}
