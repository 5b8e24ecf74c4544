package io.tallow.coordinator.health;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Works out, from the observers' complaints of one moment, which nodes and hosts are at fault. */
final class Blame {
  private static final int HOSTS_NAMED = 4;

  private final Map<NodeWatch, Set<String>> slowTo = new HashMap<>();
  private final Set<NodeWatch> endsOfCuts = new HashSet<>();
  private final Map<String, Finding> hosts = new HashMap<>();
  private final String leaderHost;
  private final int mostImpaired;
  private final Health health;

  /** Only nodes that answer the leader count, as observers or as the accused. */
  Blame(Health health, List<NodeWatch> observers, NodeIdentity leader) {
    this.health = health;
    leaderHost = leader.host();
    mostImpaired = Math.max(1, health.hosts().size() / 3);
    Map<String, Set<String>> cuts = new TreeMap<>();
    for (NodeWatch observer : observers) {
      String from = observer.identity.host();
      for (Probe.Complaint complaint :
          observer.reply == null ? List.<Probe.Complaint>of() : observer.reply.complaints()) {
        NodeWatch accused = health.byAddress.get(complaint.peer());
        if (accused == null || accused.isDead()) {
          continue;
        }
        if (!complaint.cut()) {
          slowTo.computeIfAbsent(accused, _ -> new TreeSet<>()).add(from);
        } else if (!health.isBusy(accused)) {
          // Otherwise the direct path may only be full of rows.
          cuts.computeIfAbsent(from, _ -> new TreeSet<>()).add(accused.identity.host());
          cuts.computeIfAbsent(accused.identity.host(), _ -> new TreeSet<>()).add(from);
          Collections.addAll(endsOfCuts, observer, accused);
        }
      }
    }
    // One host may itself be what is late.
    slowTo.values().removeIf(from -> from.size() < 2);
    if (slowTo.keySet().stream().map(node -> node.identity.host()).distinct().count()
        > mostImpaired) {
      slowTo.clear();
    }
    blameCuts(cuts);
  }

  Finding of(NodeWatch node) {
    Set<String> observers = slowTo.get(node);
    return observers == null || health.isBusy(node)
        ? forCuts(node)
        : new Finding(HealthState.SLOW, "it answers " + list(observers) + " late");
  }

  /** A node that needs no detour itself would gain nothing by giving up its work. */
  private Finding forCuts(NodeWatch node) {
    Finding ofHost = hosts.getOrDefault(node.identity.host(), Finding.HEALTHY);
    return ofHost.verdict().isImpaired() && !endsOfCuts.contains(node)
        ? new Finding(HealthState.SUSPECT, ofHost.reason())
        : ofHost;
  }

  /**
   * A host is slow when most of its nodes are, or nodes that have only the host in common. If half
   * of those are busy, it has too much work instead.
   */
  Finding of(HostWatch host) {
    if (slowTo.isEmpty()) {
      return Finding.HEALTHY;
    }
    List<NodeWatch> slow = host.nodes.stream().filter(slowTo::containsKey).toList();
    List<Role> roles = slow.stream().map(node -> node.identity.role()).distinct().toList();
    long idle = slow.stream().filter(node -> !health.isBusy(node)).count();
    if (idle * 2 <= slow.size() || (roles.size() < 2 && idle * 2 <= host.nodes.size())) {
      return Finding.HEALTHY;
    }
    Set<String> observers = new TreeSet<>();
    slow.forEach(node -> observers.addAll(slowTo.getOrDefault(node, Set.of())));
    return new Finding(HealthState.SLOW, host.name + " answers " + list(observers) + " late");
  }

  /** Blames the host with the most cuts, and so on until every cut has one end blamed. */
  private void blameCuts(Map<String, Set<String>> cuts) {
    Comparator<Map.Entry<String, Set<String>>> byGuilt =
        Comparator.<Map.Entry<String, Set<String>>>comparingInt(host -> host.getValue().size())
            .thenComparing(host -> !host.getKey().equals(leaderHost));
    while (!cuts.isEmpty()) {
      String host = Collections.max(cuts.entrySet(), byGuilt).getKey();
      Set<String> others = cuts.getOrDefault(host, Set.of());
      cuts.remove(host);
      // With one cut, either end may be at fault.
      HealthState verdict = others.size() > 1 ? HealthState.CUT_OFF : HealthState.SUSPECT;
      hosts.put(host, new Finding(verdict, host + " is cut from " + list(others)));
      others.forEach(other ->
          cuts.computeIfPresent(
              other, (_, theirs) -> theirs.remove(host) && theirs.isEmpty() ? null : theirs));
    }
    if (hosts.values().stream().filter(each -> each.verdict().isImpaired()).count()
        > mostImpaired) {
      hosts.replaceAll((_, finding) -> new Finding(HealthState.SUSPECT, finding.reason()));
    }
  }

  private static String list(Set<String> hosts) {
    String named = hosts.stream().limit(HOSTS_NAMED).collect(Collectors.joining(", "));
    return hosts.size() > HOSTS_NAMED
        ? named + " and " + (hosts.size() - HOSTS_NAMED) + " more"
        : named;
  }
}
