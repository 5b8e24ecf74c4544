package io.tallow.disk;

import io.tallow.wire.LogSpan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The storage nodes' logs. Call it on the loop; its futures complete there. */
public interface SharedLog {
  /** Starts a new lease's log, and opens its first segment at once. */
  LogWriter openWriter(long lease);

  /**
   * Returns the payloads that a region logged in the span, in order and each once. Fails within a
   * few seconds if no replica can vouch for some part; the caller then tries a fresh span.
   */
  CompletableFuture<List<byte[]>> read(long regionId, LogSpan span);
}
