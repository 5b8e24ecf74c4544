package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.SplitNote;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the regions that lost splits have left in the place of one that the state knows. */
final class LostSplits {
  private record Child(HeldFolder folder, SplitNote note) {
    /** Rises from a region to its children, and again if it goes on after a failed split. */
    ObjectName lastSignOfLife() {
      var birth = new ObjectName(note.epoch(), -1);
      ObjectName manifest = folder.manifest();
      return manifest == null || manifest.compareTo(birth) < 0 ? birth : manifest;
    }
  }

  private final ClusterState state;
  private final Map<Long, Long> firstEntries;
  private final List<Child> latestFirst = new ArrayList<>();

  /** {@code firstEntries} says where each lease's log now begins on the disks. */
  LostSplits(ClusterState state, Collection<HeldFolder> folders, Map<Long, Long> firstEntries) {
    this.firstEntries = firstEntries;
    this.state = state;
    for (HeldFolder folder : folders) {
      SplitNote note = folder.note();
      if (note != null
          && (folder.manifest() == null || folder.copiesOf(folder.manifest()) > 0)
          && isFreeFor(folder.regionId, note)) {
        latestFirst.add(new Child(folder, note));
      }
    }
    latestFirst.sort(Comparator.comparing(Child::lastSignOfLife).reversed());
  }

  /** Whether a child may hold a region's rows, although {@link #replace} gave nothing. */
  boolean mayHaveTaken(Region region) {
    return latestFirst.stream()
        .anyMatch(child ->
            child.folder.manifest() != null
                && child.note.range().overlaps(region.range())
                && descendsFrom(child, region));
  }

  /** The older folder may be from the middle of the split. */
  private boolean isFreeFor(long regionId, SplitNote note) {
    Region known = state.regions().find(regionId);
    return known == null || (known.lease() == Tenure.NO_OWNER && known.tableId() == note.tableId());
  }

  /**
   * Replaces a region with its descendants, or gives nothing if they have no more than it has. The
   * disks may also hold the children of a split that failed.
   */
  List<Change> replace(Region parent, HeldFolder own, Predicate<HeldFolder> isProved) {
    List<Child> children =
        cover(
            latestFirst.stream().filter(child -> descendsFrom(child, parent)).toList(),
            parent.range(),
            new HashSet<>());
    // A disk that was away can hold some of what the others have deleted.
    boolean isWhole = own.copiesOf(own.manifest()) > parent.contents().disks().size() / 2;
    ObjectName newest = isWhole ? own.manifest() : null;
    if (children.stream()
        .allMatch(child -> HeldFolder.BY_AGE.compare(child.folder.manifest(), newest) <= 0)) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    for (Child child : children) {
      long id = child.folder.regionId;
      if (state.regions().find(id) != null) {
        changes.add(new Change.RegionRemoved(id));
      }
      changes.add(
          new Change.RegionPrepared(
              id,
              parent.tableId(),
              child.note.range(),
              Tenure.NO_OWNER,
              parent.contents().disks(),
              child.note.origin()));
      // If it had the parent's owner, that one's log is then replayed for it.
      ObjectName manifest =
          isProved.test(child.folder) ? child.folder.manifest() : RegionSpec.REFUSED;
      long epoch = child.lastSignOfLife().epoch();
      changes.add(new Change.RegionFilled(id, manifest, parent.lease(), epoch, unflushed(parent)));
      if (!parent.hidden()) {
        changes.add(new Change.RegionShown(id));
      }
    }
    changes.add(new Change.RegionRemoved(parent.id()));
    return changes;
  }

  /** Where a split names successors, the parent takes writes after its last flush (S8). */
  private @Nullable List<Span> unflushed(Region parent) {
    return parent.lease() == Tenure.NO_OWNER
        ? null
        : parent.logsForLostChild(state.leases().get(parent.lease())).stream()
            .map(span -> span.trimmedBefore(firstEntries.getOrDefault(span.lease(), 0L)))
            .toList();
  }

  private boolean descendsFrom(Child child, Region parent) {
    // A split before cluster version 4 passes on no origin.
    boolean sharesTable =
        child.note.tableId() == parent.tableId()
            && child.note.truncations() == state.catalog().table(parent.tableId()).truncations();
    return (child.note.origin() == parent.origin() || sharesTable)
        && HeldFolder.BY_AGE.compare(child.folder.manifest(), parent.contents().manifest()) >= 0;
  }

  /** The latest that hold each key of the range once, or none. */
  private static List<Child> cover(List<Child> children, KeyRange range, Set<Long> tried) {
    if (tried.add(range.first())) {
      for (Child child : children) {
        KeyRange own = child.note.range();
        if (own.equals(range)) {
          return new ArrayList<>(List.of(child));
        }
        if (own.first() == range.first() && own.last() < range.last()) {
          List<Child> rest = cover(children, new KeyRange(own.last() + 1, range.last()), tried);
          if (!rest.isEmpty()) {
            rest.addFirst(child);
            return rest;
          }
        }
      }
    }
    return List.of();
  }
}
