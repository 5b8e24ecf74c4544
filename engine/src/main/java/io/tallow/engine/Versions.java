package io.tallow.engine;

import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Cover;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A region's installed manifest, and the earlier ones that snapshots still read. */
final class Versions {
  /** What a manifest holds for each object that it lists. */
  private static final long BYTES_PER_OBJECT = 256;

  private final CacheRoom caches;
  private final MaskMemory masks;
  private final List<Version> retired = new ArrayList<>();
  private Version current;
  private boolean chargesMasks;

  /** One manifest, and the number of snapshots that hold it. */
  static final class Version {
    final long number;
    final Manifest manifest;
    final long maskBytes;
    private int pins;

    private Version(long number, Manifest manifest) {
      this.number = number;
      this.manifest = manifest;
      maskBytes = maskBytesOf(manifest);
    }

    private static long maskBytesOf(Manifest manifest) {
      long bytes = manifest.corrections().maskBytes();
      for (StoredRollup rollup : manifest.rollups()) {
        bytes += maskBytesOf(rollup.buckets());
        bytes += rollup.erasing().stream().mapToLong(Cover::heapBytes).sum();
      }
      return bytes;
    }
  }

  Versions(CacheRoom caches, MaskMemory masks, Manifest manifest) {
    this.masks = masks;
    this.caches = caches;
    charge(manifest.allObjects().size());
    current = new Version(0, manifest);
  }

  /** An heir's masks must not leave less room for the corrections of the node's own regions. */
  void beginCharging() {
    chargesMasks = true;
    masks.add(current.maskBytes);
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
    retired.remove(version);
    evictUnused(version.manifest.allObjects());
  }

  private void charge(int objects) {
    caches.displace(objects * BYTES_PER_OBJECT);
  }

  void install(Manifest manifest) {
    charge(manifest.allObjects().size() - current.manifest.allObjects().size());
    Version previous = pin();
    retired.add(previous);
    current = new Version(previous.number + 1, manifest);
    masks.add(chargesMasks ? current.maskBytes - previous.maskBytes : 0);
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
