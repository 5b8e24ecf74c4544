package io.tallow.disk;

import io.tallow.wire.Done;
import io.tallow.wire.LogPressure;
import io.tallow.wire.OpenLog;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writing end of one lease's log. Its futures wait until they succeed or the log ends. */
public interface LogWriter {
  /** Stands for the entry's number if no disks had room. Those records will never be read. */
  long WITHDRAWN = -1;

  /**
   * Appends the records to one entry, which other appends may share, and gives its number once a
   * quorum of replicas has synced it (S10). Futures complete in the order of the calls. After a
   * failure the records may or may not be in the log.
   *
   * @param holdNanos the least time until the future succeeds (S26)
   */
  CompletableFuture<Long> append(List<LogRecord> records, long holdNanos);

  default CompletableFuture<Long> append(List<LogRecord> records) {
    return append(records, 0);
  }

  /** Succeeds once a round that began after this call finds the segment still open (S13). */
  CompletableFuture<Done> confirmOpen();

  /**
   * Says whom another node could ask in such a round. Gives null unless one segment is sure to be
   * the open one.
   */
  @Nullable OpenLog openLog();

  /** Returns the bytes that are appended and not yet acknowledged. The caller bounds them. */
  long pendingBytes();

  /**
   * Whether too many disks are full or failing. The caller must then append nothing, since what is
   * in the log holds up reads (S9), until it is stored in the disks' reserve or withdrawn.
   */
  boolean lacksRoom();

  /** Returns what the disks need of the caller, so that their journals stay within their room. */
  LogPressure pressure();

  /** Takes the log's segments as the coordinator has had them, with what repair has changed. */
  void learn(List<Segment> committed);

  /** Returns where the acknowledged entries lie. */
  List<Segment> segments();

  /** Whether entries now go to more than one disk. */
  boolean isReplicated();

  /** Returns false while too few disk nodes have answered for about a second. */
  boolean reachesDisks();

  /** Completes when the log is closed, or known to be fenced or revoked. Waiting calls fail. */
  CompletableFuture<Done> ended();

  void close();
}
