package io.tallow.engine;

import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.object.Run;
import io.tallow.engine.object.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A region's installed runs, and the earlier lists of runs that snapshots still read. */
final class Versions {
  private final List<Version> retired = new ArrayList<>();
  private Version current;

  /** One list of runs, oldest first, and the number of snapshots that hold it. */
  static final class Version {
    final long number;
    final List<Run> runs;
    final List<StoredObject> objects;
    private int pins;

    /** The memtables that its snapshots read and those of the next version do not. */
    private List<Memtable> flushed = List.of();

    private Version(long number, List<Run> runs) {
      this.number = number;
      this.runs = runs;
      objects = Run.objectsOf(runs);
    }
  }

  Versions(List<Run> runs) {
    current = new Version(0, runs);
  }

  Version current() {
    return current;
  }

  Version pin() {
    current.pins++;
    return current;
  }

  void release(Version version) {
    if (--version.pins > 0 || !retired.contains(version)) {
      return;
    }
    // An older snapshot may read them too. That is rare, and leaves them to the collector.
    if (retired.indexOf(version) == 0) {
      version.flushed.forEach(Memtable::recycle);
    }
    version.flushed = List.of();
    retired.remove(version);
    evictUnused(version.objects);
  }

  /** Switches to runs that hold the rows of some memtables too, which only snapshots now read. */
  void install(List<Run> runs, List<Memtable> flushed) {
    Version previous = pin();
    previous.flushed = flushed;
    retired.add(previous);
    current = new Version(previous.number + 1, runs);
    release(previous);
  }

  /** Returns the objects of the installed runs and of those that snapshots hold. */
  Set<StoredObject> liveObjects() {
    Set<StoredObject> live = new LinkedHashSet<>(current.objects);
    retired.forEach(version -> live.addAll(version.objects));
    return live;
  }

  private void evictUnused(List<StoredObject> objects) {
    Set<StoredObject> live = liveObjects();
    objects.stream().filter(object -> !live.contains(object)).forEach(StoredObject::evict);
  }
}
