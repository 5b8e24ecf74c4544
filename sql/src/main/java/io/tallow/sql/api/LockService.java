package io.tallow.sql.api;

import io.tallow.model.SessionLock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The locks of one connection, as the cluster keeps them (S21). */
public interface LockService {
  /**
   * Asks to hold all of these locks, which include those that are held. Gives false if others still
   * hold some after {@code wait}. The request then stays queued until {@link #keepOnly}.
   */
  CompletableFuture<Boolean> take(List<SessionLock> locks, Duration wait);

  /**
   * Gives up all other locks, and any queued request. It never fails, but gives false if the
   * connection may have lost its locks before.
   */
  CompletableFuture<Boolean> keepOnly(List<SessionLock> locks);
}
