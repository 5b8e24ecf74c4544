package io.tallow.coordinator.health;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a host that may be rebooting from a disk that has failed. A host is waited for, since to
 * copy all that it holds, and then to copy as much back, costs far more than what it misses
 * meanwhile.
 */
public final class AbsentHosts {
  /** Longer than a stall or a restart, which a disk makes up for by itself at far less cost. */
  public static final Duration LOST_AFTER = Duration.ofSeconds(30);

  private static final Duration PATIENCE = Duration.ofMinutes(15);

  private final Loop loop;
  private final ClusterState state;
  private final Liveness liveness;

  /** When each silent disk node's whole host was last seen to be down. */
  private final Map<String, Long> hostDownAt = new HashMap<>();

  public AbsentHosts(Loop loop, ClusterState state, Liveness liveness) {
    this.loop = loop;
    this.state = state;
    this.liveness = liveness;
  }

  /** Returns those of the silent disk nodes that are still expected back. */
  public Set<String> awaitedAmong(List<Node> silent) {
    long now = loop.nanoTime();
    // A disk node may be the last of its host to start.
    hostDownAt.values().removeIf(time -> now - time > LOST_AFTER.toNanos());
    if (silent.isEmpty()) {
      return Set.of();
    }
    Set<String> down =
        silent.stream()
            .map(disk -> disk.identity().host())
            .collect(Collectors.toCollection(HashSet::new));
    for (Node node : state.nodes()) {
      if (down.contains(node.identity().host()) && liveness.isUp(node.name())) {
        down.remove(node.identity().host());
      }
    }
    silent.stream()
        .filter(disk -> down.contains(disk.identity().host()))
        .forEach(disk -> hostDownAt.put(disk.name(), now));
    return silent.stream()
        .filter(disk -> !disk.draining() && hostDownAt.containsKey(disk.name()))
        .map(Node::name)
        .filter(disk -> liveness.silence(disk).compareTo(PATIENCE) < 0)
        .collect(Collectors.toSet());
  }
}
