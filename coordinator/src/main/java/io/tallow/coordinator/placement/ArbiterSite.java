package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.List;
import java.util.Optional;

/**
 * Says where the arbiter belongs. Three of four voters must answer, so an arbiter that fails
 * together with a coordinator is worse than none.
 */
public final class ArbiterSite {
  private ArbiterSite() {}

  /** A vote is given for good, so this is false until every coordinator has said where it is. */
  public static boolean isWellPlaced(FailureDomains domains) {
    return areCoordinatorsKnown(domains)
        && arbiter(domains).filter(node -> isApart(domains, node)).isPresent();
  }

  /** What an operator should do about the arbiter, if anything. */
  public static Optional<String> advice(FailureDomains domains, boolean votes) {
    if (!areCoordinatorsKnown(domains) || isWellPlaced(domains)) {
      return Optional.empty();
    }
    Optional<String> host =
        domains.state().nodes().stream()
            .map(Node::identity)
            .filter(node -> isApart(domains, node))
            .map(NodeIdentity::host)
            .findFirst();
    if (arbiter(domains).isPresent() && (votes || host.isPresent())) {
      return Optional.of(
          "the arbiter could fail together with a coordinator; run it on "
              + host.orElse("a host apart from theirs")
              + " instead");
    }
    return host.map(
        "there is no arbiter, so a blackout waits for all three coordinators; start one on %s"
            ::formatted);
  }

  private static boolean areCoordinatorsKnown(FailureDomains domains) {
    return domains.state().nodes(Role.COORDINATOR).size() >= 3;
  }

  private static Optional<NodeIdentity> arbiter(FailureDomains domains) {
    return domains.state().nodes(Role.ARBITER).stream().map(Node::identity).findFirst();
  }

  private static boolean isApart(FailureDomains domains, NodeIdentity node) {
    List<Node> coordinators = domains.state().nodes(Role.COORDINATOR);
    return domains.isApartFromAll(node, coordinators.stream().map(Node::identity).toList());
  }
}
