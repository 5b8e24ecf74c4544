package io.tallow.disk;

import io.tallow.wire.Segment;
import java.util.concurrent.CompletableFuture;

/** Ends a revoked lease's log, for the coordinator. */
public interface LogRecovery {
  /**
   * Fences the open segment, gets its tail onto two disks and returns its end entry (S12). Fails
   * within a few seconds if too few replicas vouch for it; the caller then tries again.
   */
  CompletableFuture<Long> fence(Segment segment);
}
