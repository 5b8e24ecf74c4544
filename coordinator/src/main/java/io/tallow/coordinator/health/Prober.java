package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.CallFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one probe outstanding to every node, and notes the answers. */
public final class Prober {
  /** Hears what cannot wait for the next periodic check. */
  public interface Listener {
    /** The process that the state knows under this name has ended. */
    void processGone(Node node);

    /** A node other than a storage node answers with a new boot id. */
    void restarted(NodeIdentity node);

    void becameUsable();
  }

  private static final int HOLD_MILLIS = 250;
  private static final int FIRST_HOLD_MILLIS = 25;
  private static final Duration QUICK_RETRY = Duration.ofMillis(2);
  private static final Duration SHORTEST_GRACE = Duration.ofMillis(600);
  private static final int CONNECTIONS_AT_ONCE = 128;
  private static final Duration CONNECTION_PAUSE = Duration.ofMillis(10);
  private static final int QUICK_RETRIES = 5;

  private final Term term;
  private final CoordinatorConfig config;
  private final ClusterState committed;
  private final Liveness liveness;
  private final Listener listener;

  /** Probes say only what is committed (S1). */
  public Prober(
      Term term,
      CoordinatorConfig config,
      ClusterState committed,
      Liveness liveness,
      Listener listener) {
    this.term = term;
    this.config = config;
    this.committed = committed;
    this.liveness = liveness;
    this.listener = listener;
  }

  /** Every node gets a full period, except those that may have failed with the last leader. */
  public void start(@Nullable Predecessor predecessor) {
    List<Node> neighbours = predecessor == null ? List.of() : onHostOf(predecessor.address());
    long now = liveness.clock.now();
    long earliest = now - config.silence().toNanos() + SHORTEST_GRACE.toNanos();
    long since =
        predecessor == null ? now : Math.max(predecessor.heardAt(), Math.min(earliest, now));
    neighbours.forEach(node -> watch(node.name(), since));
    Deque<Runnable> firstProbes = new ArrayDeque<>();
    for (Node node : committed.nodes()) {
      NodeWatch watch = new NodeWatch(now);
      if (liveness.watches.putIfAbsent(node.name(), watch) == null) {
        watch.unasked = true;
        firstProbes.add(() -> {
          watch.unasked = false;
          watch.heardAt = liveness.clock.now();
          probe(node.name(), watch, 0);
        });
      }
    }
    connectGradually(firstProbes);
  }

  /** Opening thousands of connections at once would keep a new leader from all other work. */
  private void connectGradually(Deque<Runnable> firstProbes) {
    for (int i = 0; i < CONNECTIONS_AT_ONCE && !firstProbes.isEmpty(); i++) {
      firstProbes.remove().run();
    }
    if (!firstProbes.isEmpty()) {
      term.schedule(CONNECTION_PAUSE, () -> connectGradually(firstProbes));
    }
  }

  /**
   * The nodes on a coordinator's host, unless that is this one's, which has evidently not failed.
   */
  private List<Node> onHostOf(Address coordinator) {
    return committed.nodes(Role.COORDINATOR).stream()
        .map(Node::identity)
        .filter(
            peer -> peer.address().equals(coordinator) && !peer.host().equals(config.self().host()))
        .flatMap(
            peer -> committed.nodes().stream().filter(n -> n.identity().host().equals(peer.host())))
        .toList();
  }

  /** Starts afresh with a node whose new life or lease has just been committed. */
  public void watch(String name) {
    watch(name, liveness.clock.now());
  }

  private void watch(String name, long silentSince) {
    NodeWatch watch = new NodeWatch(silentSince);
    liveness.watches.put(name, watch);
    probe(name, watch, 0);
  }

  /** Gives a node a full period from now, while its new lease commits. */
  public void leaseGranted(String name) {
    liveness.watches.put(name, new NodeWatch(liveness.clock.now()));
    liveness.leaseGranted();
  }

  private void probe(String name, NodeWatch watch, int holdMillis) {
    Node node = committed.findNode(name);
    if (node == null) {
      liveness.watches.remove(name, watch);
    }
    if (node == null || !isCurrent(name, watch)) {
      return;
    }
    long lease = committed.leases().findLive(node.lease()) == null ? 0 : node.lease();
    Probe probe =
        new Probe(
            config.self().address(),
            holdMillis,
            lease,
            committed.index(),
            liveness.expiryTime(config.self().host()));
    // Long enough to outlast a pause that is forgiven, short enough for one more try in time.
    Duration timeout = config.silence().multipliedBy(3).dividedBy(4);
    term.call(
        node.identity().address(),
        probe,
        timeout,
        (reply, failure) -> {
          if (!isCurrent(name, watch)) {
            return;
          }
          if (reply != null) {
            answered(node, watch, probe, reply);
            // A new lease is of no use until its node has confirmed it.
            probe(name, watch, watch.reply == null ? FIRST_HOLD_MILLIS : HOLD_MILLIS);
          } else {
            failed(node, watch, failure);
          }
        });
  }

  /** An answer to a probe from before a restart or a new lease says nothing about either. */
  private boolean isCurrent(String name, NodeWatch watch) {
    return watch.equals(liveness.watches.get(name));
  }

  private void answered(Node node, NodeWatch watch, Probe probe, Probe.Reply reply) {
    NodeIdentity known = node.identity();
    if (reply.bootId() != known.bootId()) {
      if (node.role() == Role.STORAGE) {
        watch.gone = true;
        listener.processGone(node);
      } else {
        listener.restarted(
            new NodeIdentity(
                known.name(), known.role(), known.host(), known.address(), reply.bootId()));
      }
      return;
    }
    if (probe.lease() != 0 && reply.lease() != probe.lease()) {
      // It has not yet heard of its lease, or has given it up.
      return;
    }
    boolean wasHealthy = watch.reply != null && liveness.isHealthy(node.name());
    watch.heardAt = liveness.clock.now();
    watch.reply = reply;
    if (!known.host().equals(config.self().host())) {
      liveness.wallClock.witness(reply.wallNanos());
    }
    watch.gone = false;
    watch.failuresInARow = 0;
    if (probe.lease() != 0) {
      liveness.leaseAnswered(probe.lease());
    }
    if (!wasHealthy && reply.healthy()) {
      listener.becameUsable();
    }
  }

  private void failed(Node node, NodeWatch watch, @Nullable Throwable failure) {
    watch.failuresInARow++;
    if (failure instanceof CallFailure call && call.kind() == CallFailure.Kind.REFUSED) {
      watch.gone = true;
      listener.processGone(node);
    }
    // A dying process breaks its connections a moment before its port starts to refuse.
    boolean quick = !watch.gone && watch.failuresInARow <= QUICK_RETRIES;
    Duration pause =
        quick ? QUICK_RETRY.multipliedBy(watch.failuresInARow - 1) : Duration.ofMillis(HOLD_MILLIS);
    term.schedule(pause, () -> probe(node.name(), watch, 0));
  }
}
