package io.tallow.engine;

import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A region's installed manifest, and the earlier ones that snapshots still read. */
final class Versions {
  private final List<Version> retired = new ArrayList<>();
  private Version current;

  /** One manifest, and the number of snapshots that hold it. */
  static final class Version {
    final long number;
    final Manifest manifest;
    private int pins;

    /** The memtables that its snapshots read and those of the next version do not. */
    private List<Memtable> flushed = List.of();

    private Version(long number, Manifest manifest) {
      this.number = number;
      this.manifest = manifest;
    }
  }

  Versions(Manifest manifest) {
    current = new Version(0, manifest);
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
    evictUnused(version.manifest.allObjects());
  }

  /** Switches to runs that hold the rows of some memtables too, which only snapshots now read. */
  void install(Manifest manifest, List<Memtable> flushed) {
    Version previous = pin();
    previous.flushed = flushed;
    retired.add(previous);
    current = new Version(previous.number + 1, manifest);
    release(previous);
  }

  /** Returns the objects of the installed runs and of those that snapshots hold. */
  Set<StoredObject> liveObjects() {
    Set<StoredObject> live = new LinkedHashSet<>(current.manifest.allObjects());
    retired.forEach(version -> live.addAll(version.manifest.allObjects()));
    return live;
  }

  private void evictUnused(List<StoredObject> objects) {
    Set<StoredObject> live = liveObjects();
    objects.stream().filter(object -> !live.contains(object)).forEach(StoredObject::evict);
  }
}
