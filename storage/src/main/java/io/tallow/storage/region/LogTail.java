package io.tallow.storage.region;

import org.jspecify.annotations.Nullable;

/** What the logs hold of a region beyond its committed manifest. */
public final class LogTail {
  private @Nullable LogPosition first;
  private long bytes;
  private boolean dirty;
  private @Nullable LogPosition firstInFlush;
  private long bytesInFlush;
  private boolean inherited;
  private long flushedBefore;
  private long flushEndsAt;

  public void add(LogPosition position, int length) {
    if (first == null) {
      first = position;
    }
    bytes += length;
    dirty = true;
  }

  /** Notes that earlier owners' logs are kept for this region until it flushes. */
  void inherit() {
    dirty = true;
    inherited = true;
  }

  /** Calls for a flush, though it may have no rows to store. */
  public void requireFlush() {
    dirty = true;
  }

  public boolean isDirty() {
    return dirty;
  }

  public boolean isInherited() {
    return inherited;
  }

  /** Returns the logged bytes that no committed flush holds. */
  public long unflushedBytes() {
    return firstInFlush == null ? bytes : bytes + bytesInFlush;
  }

  /** Returns the logged bytes that no flush has started on. */
  public long bytes() {
    return bytes;
  }

  /** Returns where in this lease's log a replay would have to start, if anywhere. */
  public @Nullable LogPosition firstNeeded() {
    return firstInFlush == null ? first : firstInFlush;
  }

  /** Returns the entry before which a committed manifest holds all of this epoch, or 0. */
  public long flushedBefore() {
    return flushedBefore;
  }

  public void flushBegan(long logEnd) {
    flushEndsAt = logEnd;
    firstInFlush = first;
    bytesInFlush = bytes;
    first = null;
    bytes = 0;
    dirty = false;
  }

  public void flushEnded(boolean committed) {
    if (committed) {
      inherited = false;
      flushedBefore = flushEndsAt;
    } else {
      first = firstNeeded();
      bytes += bytesInFlush;
      dirty = true;
    }
    firstInFlush = null;
  }
}
