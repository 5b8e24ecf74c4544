package io.tallow.coordinator.state;

import io.tallow.model.ObjectName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a region's rows are: in its manifest's objects, then in earlier owners' logs, then in its
 * owner's log from {@code flushedBefore} on.
 *
 * @param disks the names of the disk nodes that hold its objects
 */
public record Contents(
    long placementVersion,
    List<String> disks,
    @Nullable ObjectName manifest,
    List<Span> replay,
    long flushedBefore) {

  public static Contents empty(List<String> disks) {
    return new Contents(1, disks, null, List.of(), 0);
  }

  Contents placedOn(List<String> newDisks) {
    return new Contents(placementVersion + 1, newDisks, manifest, replay, flushedBefore);
  }

  Contents commit(@Nullable ObjectName newManifest, @Nullable Long newFlushedBefore) {
    return newFlushedBefore == null
        ? new Contents(placementVersion, disks, newManifest, replay, flushedBefore)
        : new Contents(placementVersion, disks, newManifest, List.of(), newFlushedBefore);
  }

  /** A child's, once its parent's objects are linked into its folder. */
  Contents inherit(long parentId, Contents parent) {
    List<Span> spans = parent.replay.stream().map(span -> span.inheritedFrom(parentId)).toList();
    return new Contents(placementVersion, disks, parent.manifest, spans, 0);
  }

  Contents replaying(List<Span> spans) {
    List<Span> needed = spans.stream().filter(span -> span.firstEntry() < span.endEntry()).toList();
    return new Contents(placementVersion, disks, manifest, needed, flushedBefore);
  }

  Contents afterLostChanges(long logEnd) {
    return replaying(replay.stream().map(span -> span.afterLostChanges(logEnd)).toList());
  }

  /** The contents as the next owner finds them, when this one's log ended as the span says. */
  Contents handOver(Span tail) {
    List<Span> longer = new ArrayList<>(replay);
    if (tail.firstEntry() < tail.endEntry()) {
      longer.add(tail);
    }
    return new Contents(placementVersion, disks, manifest, List.copyOf(longer), 0);
  }
}
