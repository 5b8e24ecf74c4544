package io.tallow.engine;

import java.util.concurrent.atomic.AtomicLong;

/** What the memtables of all regions hold, counted as it changes. It is thread-safe. */
final class MemtableMemory {
  private final long mostKeptBytes;
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final AtomicLong keptBytes = new AtomicLong();

  /** Takes the room for the series that memtables keep from their predecessors. */
  MemtableMemory(long mostKeptBytes) {
    this.mostKeptBytes = mostKeptBytes;
  }

  long unflushedBytes() {
    return unflushedBytes.get();
  }

  /** One region's part. */
  final class Share {
    private long unflushed;
    private long kept;

    void setUnflushed(long bytes) {
      if (bytes != unflushed) {
        unflushedBytes.addAndGet(bytes - unflushed);
        unflushed = bytes;
      }
    }

    /** Returns how many bytes of series the region's next memtable may keep. */
    long roomToKeep() {
      return mostKeptBytes - keptBytes.get() + kept;
    }

    void setKept(long bytes) {
      keptBytes.addAndGet(bytes - kept);
      kept = bytes;
    }
  }
}
