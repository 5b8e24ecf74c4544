package io.tallow.wire;

/** A message that is answered with an {@code R}. */
public sealed interface Request<R>
    permits Probe,
        PeerRequest,
        DeputyRequest,
        CoordinatorRequest,
        StorageRequest,
        DiskRequest,
        RaftRequest,
        GatewayRequest,
        AlertRequest,
        ArchivistRequest {
  /**
   * Says whether this carries or fetches megabytes. It then travels on a connection of its own, so
   * that log appends and probes to the same node never queue behind it.
   */
  default boolean bulk() {
    return false;
  }

  /** Says whether it leaves at once, and not with the others at the end of the loop's turn. */
  default boolean urgent() {
    return false;
  }

  /** Says whether its work should stop when its caller cancels it, times out or is gone. */
  default boolean cancellable() {
    return false;
  }

  /**
   * Says whether the network may send it a second time, by another path. If not, the call fails as
   * lost, and its caller decides.
   */
  default boolean repeatable() {
    return true;
  }
}
