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
  private static final int MOST_A_PERIOD = 50;

  /** Among more nodes, the handshakes would hold up the first election and the work after it. */
  private static final int FEW_NODES = 200;

  private static final int PERIODS_AFTER_THE_START = 40;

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
    if (periods % PERIODS_A_ROUND == 0
        && waiting.isEmpty()
        && (periods >= PERIODS_AFTER_THE_START || nodes.get().size() <= FEW_NODES)) {
      nodes.get().forEach(node -> waiting.add(node.identity().address()));
    }
    int periodsLeft = PERIODS_A_ROUND - periods++ % PERIODS_A_ROUND;
    for (int count = Math.min(MOST_A_PERIOD, Math.ceilDiv(waiting.size(), periodsLeft));
        count > 0;
        count--) {
      environment.network().connect(waiting.remove());
    }
    start();
  }
}
