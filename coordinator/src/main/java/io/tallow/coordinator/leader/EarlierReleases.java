package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.peers.ReleaseQuestion;
import io.tallow.wire.peers.ReleaseQuestion.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps nodes of 0.5.0 out. They speak cluster version 5, but lack rules that later releases rely
 * on. So a node without version 6 joins only once it has answered the {@link ReleaseQuestion}.
 *
 * <p>A gateway serves without joining, and its request for the catalog names no node. So one
 * without version 6 gets a first catalog only while some gateway of 0.5.1 is a member.
 */
final class EarlierReleases {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierReleases.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A refused node calls again every second. */
  private static final Duration GONE_AFTER = Duration.ofSeconds(5);

  private final Term term;
  private final ClusterState state;
  private final Membership membership;

  /** By boot id. It is NONE while the question is under way. */
  private final Map<Long, Answer> answers = new HashMap<>();

  /** The latest node of 0.5.0 to call, which the state need not know. */
  private @Nullable NodeIdentity refused;

  private long refusedAt;

  EarlierReleases(Term term, ClusterState state, Membership membership) {
    this.term = term;
    this.state = state;
    this.membership = membership;
  }

  /** A leader of 0.5.1 may have let one in. */
  void start() {
    for (Node node : state.nodes()) {
      VersionRange versions = state.versionsOf(node.identity());
      if (versions != null && mayBeTooOld(node.identity(), versions)) {
        ask(node.identity());
      }
    }
  }

  void refuseUntilAnswered(CoordinatorRequest<?> request) {
    switch (request) {
      case CoordinatorRequest.Register r -> refuseUntilAnswered(r.node(), r.versions());
      case CoordinatorRequest.AcquireLease r -> refuseUntilAnswered(r.node(), r.versions());
      case CoordinatorRequest.FetchCatalog r when ReleaseQuestion.mayStartTooOldGateway(r) ->
          requireGatewayOfLastRelease();
      case AdminRequest.RaiseVersion r when r.to() > state.version() -> requireNoneRefused();
      default -> {}
    }
  }

  private void requireGatewayOfLastRelease() {
    if (state.nodes(Role.GATEWAY).stream()
        .map(Node::identity)
        .noneMatch(
            gateway -> isInProcess(gateway) || answers.get(gateway.bootId()) == Answer.RECENT)) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "a gateway of an earlier release must first join the cluster");
    }
  }

  private void requireNoneRefused() {
    if (refused != null && term.nanoTime() - refusedAt < GONE_AFTER.toNanos()) {
      throw new TallowException(ErrorCode.INVALID_VALUE, reasonAgainst(refused));
    }
  }

  private void refuseUntilAnswered(NodeIdentity node, VersionRange versions) {
    if (!mayBeTooOld(node, versions) || !versions.contains(state.version())) {
      return;
    }
    ask(node);
    switch (answers.getOrDefault(node.bootId(), Answer.NONE)) {
      case RECENT -> {}
      case TOO_OLD -> {
        refused = node;
        refusedAt = term.nanoTime();
        throw new TallowException(ErrorCode.NOT_SUPPORTED, reasonAgainst(node));
      }
      // This code is retried at once.
      case NONE ->
          throw new TallowException(
              ErrorCode.NOT_LEADER, node.name() + " has not told its release");
    }
  }

  private static boolean mayBeTooOld(NodeIdentity node, VersionRange versions) {
    return ReleaseQuestion.isNeededFor(versions) && !isInProcess(node);
  }

  /** The nodes of a one-process server all run the leader's own release, and are never asked. */
  private static boolean isInProcess(NodeIdentity node) {
    return node.address().host().equals(Transport.IN_PROCESS);
  }

  private void ask(NodeIdentity node) {
    if (answers.putIfAbsent(node.bootId(), Answer.NONE) == null) {
      term.call(
          node.address(),
          ReleaseQuestion.REQUEST,
          TIMEOUT,
          (_, failure) -> note(node, ReleaseQuestion.answerOf(failure)));
    }
  }

  private void note(NodeIdentity node, Answer answer) {
    if (answer == Answer.NONE) {
      answers.remove(node.bootId());
      return;
    }
    answers.put(node.bootId(), answer);
    if (answer == Answer.TOO_OLD) {
      LOG.warn("{}", reasonAgainst(node));
      Node known = state.findNode(node.name());
      if (known != null && known.identity().equals(node)) {
        membership.revoke(known.lease(), "it runs release 0.5.0");
      }
    }
  }

  private static String reasonAgainst(NodeIdentity node) {
    return node.name() + " runs release 0.5.0, which cannot join; restart it from 0.5.1 or later";
  }
}
