package io.tallow.disk;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Ends a revoked lease's log, for the coordinator. */
public interface LogRecovery {
  /**
   * Fences the open segment, gets its tail onto two disks and returns it sealed (S12). Its replicas
   * may have grown, and those known to hold it come first. Fails within a few seconds if too few
   * replicas vouch for it; the caller then tries again.
   *
   * @param spares live disk nodes, of which one may take the second copy
   */
  CompletableFuture<Segment> seal(Segment open, long trimmedBefore, List<NodeIdentity> spares);

  /**
   * Seals at what the replicas that answer hold, which can lose writes. Only on an operator's word.
   * Fails unless one answers, and all do that are not given up.
   */
  CompletableFuture<Segment> sealByForce(
      Segment open, long trimmedBefore, List<NodeIdentity> givenUp);
}
