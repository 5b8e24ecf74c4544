package io.tallow.disk.log;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the indexes of all logs' {@link Stretch}es within a limit, by dropping the oldest. A backup
 * or an outage can keep logs for as long as the disk has room, which is far more than a heap could
 * index. The price is that a read of an old stretch first goes through its part of the file.
 */
final class IndexCache {
  private final long capacity;

  /** With the bytes that each is counted as. */
  private final SequencedMap<Stretch, Long> kept = new LinkedHashMap<>();

  private long bytes;

  IndexCache(long capacity) {
    this.capacity = capacity;
  }

  long heapBytes() {
    return bytes;
  }

  /** Counts an index that is new or has grown. It stays until the next call at least. */
  void count(Stretch stretch) {
    if (stretch.index == null) {
      return;
    }
    long now = stretch.index.heapBytes();
    Long before = kept.putLast(stretch, now);
    bytes += now - (before == null ? 0 : before);
    while (bytes > capacity && kept.size() > 1) {
      drop(kept.firstEntry().getKey());
    }
  }

  void drop(Stretch stretch) {
    Long counted = kept.remove(stretch);
    bytes -= counted == null ? 0 : counted;
    stretch.index = null;
  }

  /** Reads a dropped index again. Use it as soon as the future completes. */
  CompletableFuture<?> restore(Stretch stretch, Loop loop) {
    CompletableFuture<?> running = stretch.reading;
    if (running != null) {
      return running;
    }
    var restored = new CompletableFuture<Done>();
    stretch.reading = restored;
    loop.offload(stretch::readIndex)
        .whenComplete((index, failure) -> {
          stretch.reading = null;
          if (failure != null) {
            restored.completeExceptionally(failure);
            return;
          }
          if (stretch.uses > 0) {
            stretch.index = index;
            count(stretch);
          }
          restored.complete(Done.DONE);
        });
    return restored;
  }
}
