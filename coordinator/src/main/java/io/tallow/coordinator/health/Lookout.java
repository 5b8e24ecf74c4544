package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.WitnessedClock;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands leadership to a peer when this leader is draining, or hears fewer nodes than the peer. */
public final class Lookout {
  private static final Logger LOG = LoggerFactory.getLogger(Lookout.class);
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
  private static final int SAMPLE = 16;
  private static final List<Role> SURVEYED = List.of(Role.STORAGE, Role.DISK, Role.GATEWAY);

  private final Term term;
  private final CoordinatorConfig config;
  private final ClusterState state;
  private final Liveness liveness;
  private final Consensus consensus;
  private int surveys;

  public Lookout(
      Term term,
      CoordinatorConfig config,
      ClusterState state,
      Liveness liveness,
      Consensus consensus) {
    this.term = term;
    this.config = config;
    this.state = state;
    this.liveness = liveness;
    this.consensus = consensus;
  }

  /** A peer's part: counts the nodes that answer it. */
  public static CompletableFuture<CoordinatorRequest.Surveyed> answer(
      Network network, CoordinatorRequest.Survey survey) {
    // Index 0 is older than any lease, so that a storage node concludes nothing from this probe.
    Probe probe = new Probe(survey.leader(), 0, 0, 0, WitnessedClock.UNKNOWN);
    CompletableFuture<Integer> answers = CompletableFuture.completedFuture(0);
    for (Address node : survey.nodes()) {
      CompletableFuture<Integer> one =
          network.call(node, probe, PROBE_TIMEOUT).handle((_, failure) -> failure == null ? 1 : 0);
      answers = answers.thenCombine(one, Integer::sum);
    }
    return answers.thenApply(CoordinatorRequest.Surveyed::new);
  }

  public void start() {
    term.every(PERIOD, this::check);
  }

  private void check() {
    Node self = state.findNode(config.self().name());
    if (self != null && self.draining()) {
      retire();
    } else if (surveys == 0) {
      SURVEYED.forEach(this::surveyIfMostAreUnheard);
    }
  }

  /** A draining coordinator is about to be stopped, and a hand-over is quicker than an election. */
  private void retire() {
    peers().stream()
        .filter(peer -> !peer.draining() && liveness.isUp(peer.name()))
        .findFirst()
        .ifPresent(peer -> consensus.handOver(peer.name()));
  }

  /** The other coordinators that could lead. */
  private List<Node> peers() {
    List<Consensus.Member> members = consensus.members();
    return state.nodes(Role.COORDINATOR).stream()
        .filter(peer -> !peer.name().equals(config.self().name()))
        .filter(peer -> members.contains(new Consensus.Member(peer.name(), true)))
        .toList();
  }

  /** Nodes that this leader does hear are asked about too, or two deaf peers could trade places. */
  private void surveyIfMostAreUnheard(Role role) {
    List<Node> nodes = state.nodes(role);
    List<Node> unheard = nodes.stream().filter(node -> !liveness.isUp(node.name())).toList();
    if (unheard.size() * 2 <= nodes.size()) {
      return;
    }
    int missed = Math.min(SAMPLE, unheard.size());
    List<Node> sample = new ArrayList<>(unheard.subList(0, missed));
    for (Role any : SURVEYED) {
      state.nodes(any).stream()
          .filter(n -> liveness.isUp(n.name()))
          .limit(missed)
          .forEach(sample::add);
    }
    List<Address> addresses = sample.stream().map(node -> node.identity().address()).toList();
    for (Node peer : peers()) {
      surveys++;
      term.call(
          peer.identity().address(),
          new CoordinatorRequest.Survey(config.self().address(), addresses),
          PROBE_TIMEOUT.multipliedBy(2),
          (reply, _) -> {
            surveys--;
            long own = sample.stream().filter(node -> liveness.isUp(node.name())).count();
            if (reply != null && (reply.answered() - own) * 2 > missed) {
              LOG.warn("handing leadership to {}, which hears more nodes", peer.name());
              consensus.handOver(peer.name());
            }
          });
    }
  }
}
