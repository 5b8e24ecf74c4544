package io.tallow.disk;

import io.tallow.wire.Done;
import io.tallow.wire.LogPressure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The writing end of one lease's log. Its futures wait until they succeed or the log ends. */
public interface LogWriter {
  /**
   * Appends the records to one entry, which other appends may share, and gives its number once a
   * quorum of replicas has synced it (S10). Futures complete in the order of the calls. After a
   * failure the records may or may not be in the log.
   */
  CompletableFuture<Long> append(List<LogRecord> records);

  /** Succeeds once a round that began after this call finds the segment still open (S13). */
  CompletableFuture<Done> confirmOpen();

  /** Returns the bytes that are appended and not yet acknowledged. The caller bounds them. */
  long pendingBytes();

  /**
   * Whether too many disks are full or failing. The caller must then append nothing, since what is
   * in the log is stored in the disks' reserve after a few seconds, so that reads can go on (S9).
   */
  boolean lacksRoom();

  /** Returns what the disks need of the caller, so that their journals stay within their room. */
  LogPressure pressure();

  /** Returns false while too few disk nodes have answered for about a second. */
  boolean reachesDisks();

  /** Completes when the log is closed, or known to be fenced or revoked. Waiting calls fail. */
  CompletableFuture<Done> ended();

  void close();
}
