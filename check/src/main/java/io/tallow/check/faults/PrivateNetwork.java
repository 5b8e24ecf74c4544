package io.tallow.check.faults;

import io.tallow.client.Pause;
import io.tallow.client.Programs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;

/**
 * One network namespace per node, joined by a bridge on which packets can be dropped.
 *
 * <p>The bridge lives in the checker's own namespace, which must be a private one (see {@link
 * #enterCommand}). So no packet can leave the machine, several runs can use the same addresses, and
 * nothing is left behind.
 */
public final class PrivateNetwork implements AutoCloseable {
  private static final String INSIDE = "TALLOW_CHECK_PRIVATE_NETWORK";
  private static final String SUBNET = "10.213.0.";

  /** Drops this share of the packets that go from any sender to any receiver. */
  record Drop(List<Node> senders, List<Node> receivers, int percent) {}

  // Each namespace lives as long as a process that waits for the checker's end of a pipe to close.
  private final Map<Node, Process> holders = new HashMap<>();
  private int lastTable;

  PrivateNetwork() throws IOException {
    if (!Programs.run(List.of("ip", "-o", "address", "show", "scope", "global")).isBlank()) {
      throw new IOException(INSIDE + " is set, but this is not an empty network namespace");
    }
    shell(
        "ip link set lo up",
        "ip link add hub type bridge",
        "ip address add " + SUBNET + "1/24 dev hub",
        "ip link set hub up");
  }

  /** Whether this process was started by {@link #enterCommand}. */
  public static boolean isEntered() {
    return System.getenv(INSIDE) != null;
  }

  /** Whether this user can make namespaces and drop packets in them. */
  public static boolean isAvailable() {
    String trial =
        "ip link add hub type bridge && ip link add one type veth peer name two && nft add table bridge trial && command -v nsenter";
    return Slowdowns.succeeds(enterCommand(List.of("sh", "-c", trial)));
  }

  /** Runs this command of {@code tallow} again in a private network, and returns its exit code. */
  public static int repeatInside(CommandSpec command) throws IOException, InterruptedException {
    List<String> again =
        Programs.tallow(command.root().commandLine().getParseResult().originalArgs());
    Process inner = new ProcessBuilder(enterCommand(again)).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(inner::destroy));
    return inner.waitFor();
  }

  /** The command line that runs a command in a new, empty network namespace. */
  public static List<String> enterCommand(List<String> command) {
    var line = new ArrayList<>(List.of("unshare", "--net"));
    if (!"root".equals(System.getProperty("user.name"))) {
      line.add("--map-root-user");
    }
    line.addAll(
        List.of("env", INSIDE + "=1", "PATH=" + System.getenv("PATH") + ":/usr/sbin:/sbin"));
    line.addAll(command);
    return line;
  }

  /** Where nodes reach the checker. No fault cuts that path. */
  public static String ownAddress() {
    return isEntered() ? SUBNET + "1" : "127.0.0.1";
  }

  static String address(Node node) {
    return SUBNET + (node.slot() + 2);
  }

  /** Gives the node a namespace, and returns the words that run a command in it. */
  List<String> attach(Node node) throws IOException {
    Process holder = new ProcessBuilder("unshare", "--net", "cat").start();
    holders.put(node, holder);
    String pid = Long.toString(holder.pid());
    Pause.until(
        "a network namespace",
        Duration.ofSeconds(30),
        () -> !namespaceOf(pid).equals(namespaceOf("self")));
    List<String> prefix = List.of("nsenter", "--target", pid, "--net");
    String inside = String.join(" ", prefix);
    String port = "port" + node.slot();
    shell(
        "ip link add " + port + " type veth peer name eth0 netns " + pid,
        "ip link set " + port + " master hub up",
        inside + " ip link set lo up",
        inside + " ip address add " + address(node) + "/24 dev eth0",
        inside + " ip link set eth0 up");
    return prefix;
  }

  /** Drops packets until the result is closed. */
  synchronized Closeable drop(List<Drop> drops) throws IOException {
    String table = "fault" + ++lastTable;
    String rules =
        drops.stream()
            .filter(drop -> !drop.senders().isEmpty() && !drop.receivers().isEmpty())
            .map(PrivateNetwork::rule)
            .collect(Collectors.joining());
    String chain = "chain forward { type filter hook forward priority 0; " + rules + "}";
    Programs.run(List.of("nft", "table bridge " + table + " { " + chain + "; }"));
    return () -> Programs.run(List.of("nft", "delete table bridge " + table));
  }

  /** Delays the packets between these nodes and all others, until the result is closed. */
  synchronized Closeable delay(List<Node> nodes) throws IOException {
    return SlowLink.insert(
        "slow" + ++lastTable, nodes.stream().map(node -> "port" + node.slot()).toList());
  }

  @Override
  public void close() throws IOException {
    holders.values().forEach(Process::destroyForcibly);
    for (Node node : holders.keySet()) {
      // The kernel removes a dead namespace's links only later, and the next run needs the names.
      shell("ip link delete port" + node.slot() + " || true");
    }
    shell("nft flush ruleset", "ip link delete hub");
  }

  private static String rule(Drop drop) {
    String share = drop.percent() < 100 ? " numgen random mod 100 < " + drop.percent() : "";
    return "ip saddr %s ip daddr %s%s drop; "
        .formatted(set(drop.senders()), set(drop.receivers()), share);
  }

  private static String set(List<Node> nodes) {
    return nodes.stream()
        .map(PrivateNetwork::address)
        .collect(Collectors.joining(", ", "{ ", " }"));
  }

  private static Path namespaceOf(String pid) throws IOException {
    return Files.readSymbolicLink(Path.of("/proc", pid, "ns/net"));
  }

  static String shell(String... commands) throws IOException {
    return Programs.run(List.of("sh", "-ec", String.join("\n", commands)));
  }
}
