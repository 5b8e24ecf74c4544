package io.tallow.disk.object;

import io.tallow.model.ObjectName;
import io.tallow.wire.DiskRequest.Retention;
import io.tallow.wire.Done;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this node knows of one region's objects. */
final class Folder {
  final ObjectNames intact = new ObjectNames();

  /**
   * These stay on disk until replaced: in a cluster of one copy, their other chunks still serve.
   */
  final NavigableSet<ObjectName> damaged = new TreeSet<>();

  /** When somebody last relied on this folder, by the store's count. */
  long lastUse;

  /** Changes to the files run one after another, so that the names above stay true. */
  CompletableFuture<?> lastChange = CompletableFuture.completedFuture(Done.DONE);

  private @Nullable Retention retention;
  private @Nullable ObjectName lastSample;

  /**
   * A salvage may adopt these though they were never committed, so their writer cannot drop them.
   */
  private Set<ObjectName> stocked = Set.of();

  @Nullable Retention retention() {
    return retention;
  }

  /** Every retention stays true for good, so keeping only the latest loses nothing but tidiness. */
  void learn(Retention told) {
    if (retention == null || told.bound().compareTo(retention.bound()) >= 0) {
      retention = new Retention(told.live().stream().sorted().toList(), told.bound());
    }
  }

  boolean isGarbage(ObjectName name) {
    return retention != null
        && name.compareTo(retention.bound()) < 0
        && Collections.binarySearch(retention.live(), name) < 0
        && !(name.epoch() == retention.bound().epoch() && stocked.contains(name));
  }

  void keepForSalvage() {
    stocked = Set.copyOf(names());
  }

  List<ObjectName> names() {
    return Stream.concat(intact.stream(), damaged.stream()).toList();
  }

  List<ObjectName> garbage() {
    return names().stream().filter(this::isGarbage).toList();
  }

  boolean holds(ObjectName name) {
    return intact.contains(name) || damaged.contains(name);
  }

  long digest() {
    return intact.digest();
  }

  /** Each intact object in turn, or null if there is none. */
  @Nullable ObjectName nextSample() {
    int found = intact.indexOf(lastSample);
    lastSample =
        intact.isEmpty() ? null : intact.get((found < 0 ? ~found : found + 1) % intact.size());
    return lastSample;
  }
}
