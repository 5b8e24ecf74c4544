package io.tallow.coordinator.state;

import io.tallow.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the nodes are: in which cells, and in how many racks. */
public final class Sites {
  private record Kind(int cell, Role role) {}

  private final NavigableMap<Integer, Map<String, Node>> byCell = new TreeMap<>();
  private final Map<String, Integer> disksByRack = new HashMap<>();
  private final Map<String, Integer> disksByHost = new HashMap<>();
  private final Map<String, Integer> unlabelledDisksByHost = new HashMap<>();
  private final Map<Kind, List<Node>> listed = new HashMap<>();
  private long changes;

  public int countCells() {
    return byCell.isEmpty() ? 1 : byCell.lastKey() + 1;
  }

  public List<Node> inCell(int cell, Role role) {
    return listed.computeIfAbsent(
        new Kind(cell, role),
        _ ->
            byCell.getOrDefault(cell, Map.of()).values().stream()
                .filter(node -> node.role() == role)
                .toList());
  }

  /** Those with a disk node. */
  public int countRacks() {
    return disksByRack.size();
  }

  public int countHosts() {
    return disksByHost.size();
  }

  public int countHostsWithoutRack() {
    return unlabelledDisksByHost.size();
  }

  /** It rises when a node changes cell, host or rack, and when the number of racks changes. */
  public long changes() {
    return changes;
  }

  void refile(@Nullable Node old, @Nullable Node now) {
    listed.clear();
    int racks = countRacks();
    if (old != null) {
      count(old, -1);
      byCell.computeIfPresent(
          old.cell(),
          (_, nodes) -> nodes.remove(old.name()) != null && nodes.isEmpty() ? null : nodes);
    }
    if (now != null) {
      count(now, 1);
      byCell.computeIfAbsent(now.cell(), _ -> new TreeMap<>()).put(now.name(), now);
    }
    if (racks != countRacks() || (old != null && now != null && hasMoved(old, now))) {
      changes++;
    }
  }

  private static boolean hasMoved(Node old, Node now) {
    return old.cell() != now.cell()
        || !old.identity().host().equals(now.identity().host())
        || !Objects.equals(old.identity().rack(), now.identity().rack());
  }

  private void count(Node node, int step) {
    String rack = node.identity().rack();
    String host = node.identity().host();
    if (node.role() == Role.DISK) {
      count(disksByHost, host, step);
      if (rack == null) {
        count(unlabelledDisksByHost, host, step);
      } else {
        count(disksByRack, rack, step);
      }
    }
  }

  private static void count(Map<String, Integer> disks, String site, int step) {
    disks.merge(site, step, (count, _) -> count + step == 0 ? null : count + step);
  }
}
