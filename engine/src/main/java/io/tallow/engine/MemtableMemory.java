package io.tallow.engine;

import io.tallow.engine.object.CacheRoom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** What the memtables of all regions hold, counted as it changes. It is thread-safe. */
final class MemtableMemory {
  private final EngineMemory limits;
  private final CacheRoom caches;
  private final Set<MemtableReaders> lingering = new LinkedHashSet<>();
  private volatile long unflushedBytes;
  private volatile long lingeringBytes;
  private final AtomicLong keptBytes = new AtomicLong();
  private long excessBytes;

  MemtableMemory(EngineMemory limits, CacheRoom caches) {
    this.limits = limits;
    this.caches = caches;
  }

  long unflushedBytes() {
    return unflushedBytes;
  }

  /** Returns the memory of the memtables that only snapshots still read. */
  long lingeringBytes() {
    return lingeringBytes;
  }

  synchronized List<MemtableReaders> lingering() {
    return List.copyOf(lingering);
  }

  synchronized void lingerChanged(MemtableReaders readers, long bytes, boolean hasAny) {
    var _ = hasAny ? lingering.add(readers) : lingering.remove(readers);
    add(0, bytes);
  }

  /** One large write, or a tail from a node with more memory, can pass the limit. */
  private synchronized void add(long unflushed, long lingers) {
    unflushedBytes += unflushed;
    lingeringBytes += lingers;
    long excess = Math.max(0, unflushedBytes + lingeringBytes - limits.rows());
    caches.displace(excess - excessBytes);
    excessBytes = excess;
  }

  /** One region's part. */
  final class Share {
    private long unflushed;
    private long kept;
    private boolean isCounted;

    /** An heir's rows count only once it has taken the region over. */
    void beginCounting() {
      isCounted = true;
      add(unflushed, 0);
    }

    void setUnflushed(long bytes) {
      if (isCounted && bytes != unflushed) {
        add(bytes - unflushed, 0);
      }
      unflushed = bytes;
    }

    /** Returns how many bytes of series the region's next memtable may keep. */
    long roomToKeep() {
      return limits.keptSeries() - keptBytes.get() + kept;
    }

    void setKept(long bytes) {
      keptBytes.addAndGet(bytes - kept);
      kept = bytes;
    }
  }
}
