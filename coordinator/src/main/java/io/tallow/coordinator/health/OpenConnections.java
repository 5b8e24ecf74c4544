package io.tallow.coordinator.health;

import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Keeps a coordinator connected to every node, a few at a time. A new leader would otherwise begin
 * with thousands of look-ups and handshakes, just when failovers are waiting for it.
 */
public final class OpenConnections {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final int PERIODS_A_ROUND = 20;

  private final Environment environment;
  private final Supplier<Collection<Node>> nodes;
  private final Deque<Address> waiting = new ArrayDeque<>();
  private int periods;

  public OpenConnections(Environment environment, Supplier<Collection<Node>> nodes) {
    this.environment = environment;
    this.nodes = nodes;
  }

  public void start() {
    environment.loop().schedule(PERIOD, this::connectSome);
  }

  private void connectSome() {
    int periodsLeft = PERIODS_A_ROUND - periods++ % PERIODS_A_ROUND;
    if (periodsLeft == PERIODS_A_ROUND) {
      nodes.get().forEach(node -> waiting.add(node.identity().address()));
    }
    for (int count = Math.ceilDiv(waiting.size(), periodsLeft); count > 0; count--) {
      environment.network().connect(waiting.remove());
    }
    start();
  }
}
