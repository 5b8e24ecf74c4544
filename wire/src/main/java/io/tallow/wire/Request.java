package io.tallow.wire;

/** A message that is answered with an {@code R}. */
public sealed interface Request<R>
    permits Probe, CoordinatorRequest, StorageRequest, DiskRequest, RaftRequest {
  /**
   * Says whether this carries or fetches megabytes. It then travels on a connection of its own, so
   * that log appends and probes to the same node never queue behind it.
   */
  default boolean bulk() {
    return false;
  }
}
