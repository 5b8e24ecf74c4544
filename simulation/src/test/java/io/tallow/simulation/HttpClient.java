package io.tallow.simulation;

import io.tallow.simulation.HttpPort.Connection;
import io.tallow.simulation.HttpPort.Reply;
import io.tallow.wire.simulated.Machine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** One client's connections. It opens another whenever none to that gateway is idle. */
final class HttpClient {
  private final SimulatedCluster cluster;
  private final Map<Machine, Deque<Connection>> idle = new HashMap<>();

  HttpClient(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void send(Machine gateway, String method, String target, String body, Consumer<Reply> then) {
    HttpPort port = cluster.port(gateway);
    Deque<Connection> spare = idle.computeIfAbsent(gateway, _ -> new ArrayDeque<>());
    while (!spare.isEmpty() && !spare.peek().isOpenTo(port)) {
      spare.pop();
    }
    Connection connection = spare.isEmpty() ? port.connect() : spare.pop();
    connection.send(
        method,
        target,
        body,
        reply -> {
          spare.push(connection);
          then.accept(reply);
        });
  }
}
