package io.tallow.disk.client;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A writer's encoded entries that some replica may still need. */
final class Backlog {
  /** An entry, and the bytes of all entries before it. */
  private record Held(byte[] bytes, long offset) {}

  private final NavigableMap<Long, Held> entries = new TreeMap<>();
  private long endEntry;
  private long endOffset;

  long endEntry() {
    return endEntry;
  }

  void add(byte[] entry) {
    entries.put(endEntry++, new Held(entry, endOffset));
    endOffset += entry.length;
  }

  /** Returns the entries from one on, until they reach a size. */
  List<byte[]> from(long firstEntry, int enoughBytes) {
    List<byte[]> batch = new ArrayList<>();
    long bytes = 0;
    for (Held held : entries.tailMap(firstEntry).values()) {
      batch.add(held.bytes());
      bytes += held.bytes().length;
      if (bytes >= enoughBytes) {
        break;
      }
    }
    return batch;
  }

  long bytesFrom(long firstEntry) {
    Held first = entries.get(firstEntry);
    return first == null ? 0 : endOffset - first.offset();
  }

  void discardBefore(long entry) {
    while (!entries.isEmpty() && entries.firstKey() < entry) {
      entries.pollFirstEntry();
    }
  }
}
