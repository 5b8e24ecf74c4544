package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Says why a cluster with rack labels might not survive the loss of a rack. */
public final class RackRisks {
  private static final int HOSTS_NAMED = 3;

  private RackRisks() {}

  /** One sentence for each risk. A cluster without labels has none. */
  public static List<String> of(FailureDomains domains, Strays strays, boolean arbiterVotes) {
    ClusterState state = domains.state();
    List<String> unlabelled =
        state.nodes().stream()
            .map(Node::identity)
            .filter(node -> node.rack() == null)
            .map(NodeIdentity::host)
            .toList();
    List<String> risks = new ArrayList<>();
    if (unlabelled.size() == state.nodes().size()) {
      return risks;
    }
    if (domains.copies() == 1) {
      risks.add("there is one copy of all data, so the loss of its rack would lose it");
    } else if (!domains.areRacks()) {
      risks.add(
          "%d copies need disk nodes in as many racks, and they are in %d; until then copies are only kept on different hosts"
              .formatted(domains.copies(), state.sites().countRacks()));
    } else if (!strays.catchUp()) {
      risks.add("some regions' copies have yet to be checked");
    } else if (!strays.crowded().isEmpty()) {
      risks.add(strays.crowded().size() + " regions still have two copies in one rack");
    }
    if (domains.copies() == 2 && state.sites().countRacks() == 2) {
      risks.add(
          "2 copies are in the only 2 racks with disk nodes, so the loss of either would stop writes");
    }
    if (!unlabelled.isEmpty()) {
      List<String> hosts = unlabelled.stream().distinct().sorted().toList();
      risks.add(
          "each host without --rack counts as a rack of its own: "
              + String.join(", ", hosts.subList(0, Math.min(HOSTS_NAMED, hosts.size())))
              + (hosts.size() > HOSTS_NAMED
                  ? " and " + (hosts.size() - HOSTS_NAMED) + " more"
                  : ""));
    }
    byRack(
            Stream.of(Role.COORDINATOR, Role.ARBITER)
                .filter(role -> role != Role.ARBITER || arbiterVotes)
                .map(state::nodes)
                .flatMap(List::stream)
                .toList())
        .forEach((rack, names) -> {
          if (state.nodes(Role.COORDINATOR).size() == 1) {
            risks.add(
                "the only coordinator is in the rack %s, whose loss would lose the catalog, and with it all data"
                    .formatted(rack));
          } else if (names.size() > 1) {
            risks.add(
                "%s share the rack %s, whose loss would stop failovers and schema changes"
                    .formatted(String.join(" and ", names), rack));
          }
        });
    for (Role role : List.of(Role.STORAGE, Role.GATEWAY)) {
      List<Node> nodes = state.nodes(role);
      byRack(nodes)
          .forEach((rack, names) -> {
            if (names.size() == nodes.size()) {
              risks.add(
                  "every %s node is in the rack %s"
                      .formatted(role.name().toLowerCase(Locale.ROOT), rack));
            }
          });
    }
    return risks;
  }

  private static Map<String, SortedSet<String>> byRack(List<Node> nodes) {
    Map<String, SortedSet<String>> names = new TreeMap<>();
    for (Node node : nodes) {
      String rack = node.identity().rack();
      if (rack != null) {
        names.computeIfAbsent(rack, _ -> new TreeSet<>()).add(node.name());
      }
    }
    return names;
  }
}
