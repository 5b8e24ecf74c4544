package io.tallow.coordinator.health;

import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of the health of nodes and hosts. It has no clock and sends nothing: evidence
 * is told to it with the time, and each {@link Review} turns that into verdicts.
 */
final class Health {
  final Timings timings;
  final Map<Address, NodeWatch> byAddress = new HashMap<>();
  private final Map<String, NodeWatch> nodes = new LinkedHashMap<>();
  private final Map<String, HostWatch> hosts = new LinkedHashMap<>();

  Health(Timings timings) {
    this.timings = timings;
  }

  /** Starts afresh with a node's new life or lease. Only its record stays. */
  void expect(NodeIdentity identity, long dueAt) {
    NodeWatch node = nodes.computeIfAbsent(identity.name(), _ -> new NodeWatch(identity, timings));
    if (!node.identity.host().equals(identity.host())) {
      leaveHost(node);
    }
    byAddress.remove(node.identity.address(), node);
    byAddress.put(identity.address(), node);
    node.identity = identity;
    HostWatch host = hostOf(node);
    if (!host.nodes.contains(node)) {
      host.nodes.add(node);
    }
    node.reply = null;
    node.gone = false;
    node.uselessSince = NodeWatch.NEVER;
    node.evidence = Finding.HEALTHY;
    node.dueAt = dueAt;
    node.silentFrom = dueAt;
    host.silentFrom = dueAt;
  }

  /** The host may have failed with the last leader, which was last heard at this time. */
  void silentSince(String host, long time) {
    hosts.computeIfPresent(
        host,
        (_, watch) -> {
          watch.silentFrom = time;
          return watch;
        });
  }

  void forget(String name) {
    NodeWatch node = nodes.remove(name);
    if (node != null) {
      byAddress.remove(node.identity.address(), node);
      leaveHost(node);
    }
  }

  /** The node has answered a probe, and will keep the next for {@code hold}. */
  void answered(String name, Probe.Reply reply, long hold, long now) {
    note(
        name,
        node -> {
          showedLife(node, hold, now);
          node.reply = reply;
          node.gone = false;
          node.dueAt = now + hold;
          if (reply.busy()) {
            node.busyUntil = now + timings.busyMemory();
          }
          if (reply.healthy() || node.identity.role() != Role.STORAGE) {
            node.uselessSince = NodeWatch.NEVER;
          } else if (node.uselessSince == NodeWatch.NEVER) {
            node.uselessSince = now;
          }
        });
  }

  /** A witness has reached the node, or its process has said that it runs. */
  void seen(String name, long now) {
    note(name, node -> showedLife(node, 0, now));
  }

  /** A witness that was asked at this time has not reached the node. */
  void missed(String name, long askedAt) {
    note(name, node -> node.missedAt = Math.max(node.missedAt, askedAt));
  }

  void gone(String name) {
    note(name, node -> node.gone = true);
  }

  /** A lease can be lost between two reviews, and for reasons that they do not see. */
  void lostLease(String name, String reason, long now) {
    note(name, node -> node.standing.advance(new Finding(Verdict.DEAD, reason), true, now));
  }

  @Nullable NodeWatch find(String name) {
    return nodes.get(name);
  }

  Collection<NodeWatch> nodes() {
    return nodes.values();
  }

  Collection<HostWatch> hosts() {
    return hosts.values();
  }

  HostWatch hostOf(NodeWatch node) {
    return hosts.computeIfAbsent(node.identity.host(), name -> new HostWatch(name, timings));
  }

  /** The worse of the node's own standing and its host's. */
  Finding findingOf(NodeWatch node) {
    return hostOf(node).standing.finding().orWorse(node.standing.finding());
  }

  boolean isUp(NodeWatch node, long now) {
    return !node.gone && now - node.dueAt < timings.suspicion();
  }

  private void showedLife(NodeWatch node, long hold, long now) {
    HostWatch host = hostOf(node);
    if (node.evidence.verdict() != Verdict.DEAD && node.reply != null) {
      host.recoveredAfter(now - node.silentFrom, now);
    }
    node.silentFrom = Math.max(node.silentFrom, now + hold);
    // The host's next sign is due with that of whichever node is probed most often.
    long soonest = node.silentFrom;
    for (NodeWatch other : host.nodes) {
      soonest = other.silentFrom > now ? Math.min(soonest, other.silentFrom) : soonest;
    }
    host.silentFrom = soonest;
  }

  private void leaveHost(NodeWatch node) {
    HostWatch host = hostOf(node);
    host.nodes.remove(node);
    if (host.nodes.isEmpty()) {
      hosts.remove(host.name);
    }
  }

  private void note(String name, Consumer<NodeWatch> evidence) {
    NodeWatch node = nodes.get(name);
    if (node != null) {
      evidence.accept(node);
    }
  }
}
