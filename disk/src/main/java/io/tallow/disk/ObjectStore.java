package io.tallow.disk;

import io.tallow.model.ObjectName;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Immutable objects, in a folder for each region. Call it on the loop; futures complete there. */
public interface ObjectStore {
  /** Succeeds once two copies are synced (S14), or the only one of a one-disk placement. */
  CompletableFuture<Done> put(Placement placement, long regionId, ObjectName name, byte[] bytes);

  /** The same for a manifest that only drops other objects. Even a full disk takes it. */
  default CompletableFuture<Done> putToFreeRoom(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    return put(placement, regionId, name, bytes);
  }

  /** Reads verified bytes from any replica that has them. A length of -1 reads to the end. */
  CompletableFuture<byte[]> get(
      Placement placement, long regionId, ObjectName name, int offset, int length);

  /** Deletes the region's objects whose names are below {@code bound} and not in {@code live}. */
  CompletableFuture<Done> retain(
      Placement placement, long regionId, List<ObjectName> live, ObjectName bound);

  /**
   * Gives a split's child the parent's objects, without copying them. The child must already have
   * the parent's placement. Succeeds on the same terms as {@link #put}.
   */
  CompletableFuture<Done> link(
      Placement placement, long parentId, long childId, List<ObjectName> names);
}
