package io.tallow.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.Futures;
import io.tallow.model.ObjectName;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the digest that a region opens with can be read. Splits by releases up to 0.3.0
 * could leave it without its objects. It only repeats rows, so the region can do without.
 */
final class DigestCheck {
  private final RegionObjects folder;
  private final Set<StoredObject> lost = ConcurrentHashMap.newKeySet();
  private @Nullable CompletableFuture<?> latest;

  DigestCheck(RegionObjects folder) {
    this.folder = folder;
  }

  /** Looks unless it has done so. It fails if it cannot tell, and the next call looks again. */
  CompletableFuture<?> run(@Nullable ObjectName name, Manifest manifest) {
    if (latest == null || latest.isCompletedExceptionally()) {
      latest =
          name == null
              ? completedFuture(true)
              : Futures.all(
                  manifest.digest().stream()
                      .filter(each -> !each.isRemote())
                      .map(each -> check(each, name))
                      .toList());
    }
    return latest;
  }

  /** It counts as lost if it cannot be read even after the disks have served its manifest. */
  private CompletableFuture<Boolean> check(StoredObject object, ObjectName manifest) {
    return touch(object.name())
        .exceptionallyCompose(_ ->
            touch(manifest)
                .thenCompose(_ -> touch(object.name()).exceptionally(_ -> lost.add(object))));
  }

  private CompletableFuture<Boolean> touch(ObjectName name) {
    return folder.read(name, 0, 1).thenApply(_ -> true);
  }

  boolean hasLostDigest(Manifest manifest) {
    return !lost.isEmpty() && !Collections.disjoint(lost, manifest.digest());
  }

  Manifest withoutLostDigest(Manifest manifest) {
    return hasLostDigest(manifest) ? manifest.withDigest(List.of(), 0) : manifest;
  }
}
