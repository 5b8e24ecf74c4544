package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import io.tallow.coordinator.raft.RaftConfig;
import io.tallow.wire.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives new nodes their names and ports, and leaves those of existing nodes as they are. */
final class Planner {
  private static final int MAX_NODES_PER_ROLE = 1000;

  private final List<Member> nodes;
  private int nextPort;

  Planner(List<Member> existing, int firstPort) {
    nodes = new ArrayList<>(existing);
    nextPort = firstPort;
  }

  List<Member> nodes() {
    return List.copyOf(nodes);
  }

  List<Address> coordinators(String address) {
    return nodes.stream()
        .filter(node -> node.kind() == NodeKind.COORDINATOR)
        .map(node -> new Address(address, node.port()))
        .toList();
  }

  int count(NodeKind kind) {
    return (int) nodes.stream().filter(node -> node.kind() == kind).count();
  }

  /**
   * Adds nodes named PREFIX + ROLE-N until there are {@code wanted}. Hosts are asked for from 0.
   */
  void grow(NodeKind kind, int wanted, String prefix, IntFunction<String> host) {
    if (wanted < 0 || wanted > MAX_NODES_PER_ROLE) {
      throw new IllegalArgumentException(
          "the number of " + kind + " nodes must be from 0 to " + MAX_NODES_PER_ROLE);
    }
    if (wanted < count(kind)) {
      throw new IllegalArgumentException(
          "this folder has %d %s nodes, and their number can only grow; drain those that you do not need"
              .formatted(count(kind), kind));
    }
    for (int index = count(kind); index < wanted; index++) {
      add(prefix + kind + "-" + (index + 1), kind, host.apply(index), freePort(kind));
    }
  }

  /** Does nothing if there is one. */
  void addArbiter(String host) {
    if (count(NodeKind.ARBITER) == 0) {
      add(RaftConfig.ARBITER, NodeKind.ARBITER, host, freePort(NodeKind.ARBITER));
    }
  }

  private int freePort(NodeKind kind) {
    while (isTaken(nextPort, kind.ports())) {
      nextPort++;
    }
    return nextPort;
  }

  /** A node that is running takes its label at its next start. */
  void setRacks(Function<Member, @Nullable String> rack) {
    nodes.replaceAll(node -> node.inRack(rack.apply(node)));
  }

  void setHost(String host) {
    nodes.replaceAll(node -> node.onHost(host));
  }

  void add(String name, NodeKind kind, String host, int port) {
    nodes.add(new Member(name, kind.toString(), host, null, 0, "", port, List.of()));
  }

  /** Ports are stored with the data, so a clash has to be found before they are. */
  static void checkPortsAreFree(List<Member> added, String listen) throws IOException {
    for (Member node : added) {
      for (int port = node.port(); port < node.port() + node.kind().ports(); port++) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getByName(listen))) {
          // Opening it was the test.
        } catch (BindException taken) {
          throw new IOException(
              "cannot listen on %s:%d: %s; pick another --port"
                  .formatted(listen, port, taken.getMessage()),
              taken);
        }
      }
    }
  }

  private boolean isTaken(int first, int count) {
    return nodes.stream()
        .anyMatch(node -> first < node.port() + node.kind().ports() && node.port() < first + count);
  }
}
