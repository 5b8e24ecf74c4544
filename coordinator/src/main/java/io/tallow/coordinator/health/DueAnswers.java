package io.tallow.coordinator.health;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Finds the nodes whose answers are late, by looking at each node once for each probe. */
final class DueAnswers {
  private static final long SLOT_NANOS = Health.REVIEW_PERIOD.toNanos();

  private final NavigableMap<Long, List<NodeWatch>> bySlot = new TreeMap<>();
  private final Set<NodeWatch> reached = new LinkedHashSet<>();

  /** Call it whenever the node's time is set. */
  void note(NodeWatch node) {
    bySlot.computeIfAbsent(slotOf(node.dueAt), _ -> new ArrayList<>()).add(node);
  }

  /** The nodes that were due before this time, which never goes back. */
  List<NodeWatch> dueBefore(long time) {

    long slot = slotOf(time);
    reached.removeIf(node -> slotOf(node.dueAt) > slot);
    while (!bySlot.isEmpty() && bySlot.firstKey() <= slot) {
      bySlot.pollFirstEntry().getValue().stream()
          .filter(node -> slotOf(node.dueAt) <= slot)
          .forEach(reached::add);
    }
    return reached.stream().filter(node -> node.dueAt < time).toList();
  }

  private static long slotOf(long time) {
    return Math.floorDiv(time, SLOT_NANOS);
  }
}
