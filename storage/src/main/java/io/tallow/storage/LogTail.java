package io.tallow.storage;

/** What the logs hold of a region beyond its committed manifest. */
final class LogTail {
  private static final long NONE = Long.MAX_VALUE;

  private long firstEntry = NONE;
  private long bytes;
  private boolean dirty;
  private long firstEntryInFlush = NONE;
  private long bytesInFlush;
  private boolean inherited;

  void add(long entry, int length) {
    firstEntry = Math.min(firstEntry, entry);
    bytes += length;
    dirty = true;
  }

  /** Notes that earlier owners' logs are kept for this region until it flushes. */
  void inherit() {
    dirty = true;
    inherited = true;
  }

  boolean isDirty() {
    return dirty;
  }

  boolean isInherited() {
    return inherited;
  }

  /** Returns the logged bytes that no flush has started on. */
  long bytes() {
    return bytes;
  }

  /** Returns the first entry of this lease's log that a replay would need. */
  long firstNeededEntry() {
    return Math.min(firstEntry, firstEntryInFlush);
  }

  void flushBegan() {
    firstEntryInFlush = firstEntry;
    bytesInFlush = bytes;
    firstEntry = NONE;
    bytes = 0;
    dirty = false;
  }

  void flushEnded(boolean committed) {
    if (committed) {
      inherited = false;
    } else {
      firstEntry = firstNeededEntry();
      bytes += bytesInFlush;
      dirty = true;
    }
    firstEntryInFlush = NONE;
  }
}
