package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's watch on the leader's host. When the probes stop, it has the other follower try that
 * host's nodes during the election, so that the winner starts with the evidence for a verdict.
 */
public final class LeaderHostWatch {
  private static final Duration PAUSE = Health.REVIEW_PERIOD;

  private final Environment environment;
  private final Loop loop;
  private final NodeIdentity self;
  private final Health limits;
  private final Supplier<ClusterState> state;
  private @Nullable Wait wait;

  public LeaderHostWatch(
      Environment environment, CoordinatorConfig config, Supplier<ClusterState> state) {
    this.environment = environment;
    this.state = state;
    loop = environment.loop();
    self = config.self();
    limits = new Health(config.silence());
  }

  public void heard(Probe probe) {
    end();
    wait = new Wait(probe.leader(), Duration.ofMillis(probe.holdMillis()));
  }

  /** Null if no leader was heard, or if it was on this host, which has evidently not failed. */
  public @Nullable Predecessor handOver() {
    Wait last = end();
    String host = last == null ? null : last.host();
    return last == null || host == null
        ? null
        : new Predecessor(host, last.silentFrom, last.missed);
  }

  private @Nullable Wait end() {
    Wait last = wait;
    wait = null;
    if (last != null) {
      last.next.cancel();
    }
    return last;
  }

  /** The time until the next probe. */
  private final class Wait {
    final Address leader;
    long silentFrom;
    CompletableFuture<Done> missed = new CompletableFuture<>();
    Loop.Timer next;
    int unmissed;

    Wait(Address leader, Duration hold) {
      this.leader = leader;
      silentFrom = loop.nanoTime() + hold.toNanos();
      next = loop.schedule(hold.plus(PAUSE), this::overdue);
    }

    @Nullable String host() {
      return state.get().nodes(Role.COORDINATOR).stream()
          .map(Node::identity)
          .filter(peer -> peer.address().equals(leader) && !peer.host().equals(self.host()))
          .map(NodeIdentity::host)
          .findFirst()
          .orElse(null);
    }

    /** Silence during this node's own pause says nothing about the leader. */
    void overdue() {
      silentFrom = loop.nanoTime() - PAUSE.toNanos();
      String host = host();
      state.get().nodes(Role.COORDINATOR).stream()
          .map(Node::identity)
          .filter(peer -> !peer.host().equals(host) && !peer.host().equals(self.host()))
          .findFirst()
          .filter(_ -> host != null)
          .ifPresent(observer -> inquire(observer, nodesOn(host)));
    }

    List<NodeIdentity> nodesOn(@Nullable String host) {
      return state.get().nodes().stream()
          .map(Node::identity)
          .filter(node -> node.host().equals(host))
          .toList();
    }

    /** It asks again for as long as none answers, since the host may wake before the verdict. */
    void inquire(NodeIdentity observer, List<NodeIdentity> nodes) {
      unmissed = nodes.size();
      // An observer that falls silent must not leave its last word standing.
      Duration patience = Duration.ofNanos(limits.hostSilence);
      for (NodeIdentity node : nodes) {
        environment
            .network()
            .call(observer.address(), Observers.inquiry(node, limits), patience)
            .whenComplete((relayed, _) -> {
              if (relayed == null || relayed.failure() == null) {
                silentFrom = loop.nanoTime();
                missed = new CompletableFuture<>();
              } else if (--unmissed == 0) {
                if (equals(wait)) {
                  next = loop.schedule(PAUSE, () -> inquire(observer, nodes));
                }
                missed.complete(Done.DONE);
              }
            });
      }
    }
  }
}
