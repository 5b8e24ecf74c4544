package io.tallow.disk.object;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.ObjectName;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.runtime.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers the stamp at which each deletion became due, for as long as a pin puts it off. A
 * checkpoint can need only what became due at its own stamp or later (S25).
 */
final class DueDeletions {
  private final Stamp stamp;
  private final Map<Long, Map<ObjectName, Long>> objects = new TreeMap<>();
  private final Map<Long, Long> folders = new HashMap<>();
  private long pinnedFrom = Pin.NOTHING;

  DueDeletions(Stamp stamp) {
    this.stamp = stamp;
  }

  /** Of all the garbage in a region's folder, gives what may go now. */
  List<ObjectName> unpinned(long regionId, List<ObjectName> garbage) {
    Map<ObjectName, Long> earlier = requireNonNullElse(objects.remove(regionId), Map.of());
    List<ObjectName> free = new ArrayList<>();
    for (ObjectName name : garbage) {
      long due = earlier.getOrDefault(name, stamp.index());
      if (due < pinnedFrom) {
        free.add(name);
      } else {
        objects.computeIfAbsent(regionId, _ -> new HashMap<>()).put(name, due);
      }
    }
    return free;
  }

  /** For a folder that is due to be deleted. */
  boolean isPinned(long regionId) {
    boolean isPinned = folders.computeIfAbsent(regionId, _ -> stamp.index()) >= pinnedFrom;
    if (!isPinned) {
      folders.remove(regionId);
      objects.remove(regionId);
    }
    return isPinned;
  }

  /** The folder may be wanted here again. */
  void spare(long regionId) {
    folders.remove(regionId);
  }

  /** Gives false if that is no change. */
  boolean pinFrom(long from) {
    boolean changes = from != pinnedFrom;
    pinnedFrom = from;
    return changes;
  }

  List<Long> regionsWithUnpinnedObjects() {
    return objects.entrySet().stream()
        .filter(each -> Collections.min(each.getValue().values()) < pinnedFrom)
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasUnpinnedFolders() {
    return folders.values().stream().anyMatch(due -> due < pinnedFrom);
  }
}
