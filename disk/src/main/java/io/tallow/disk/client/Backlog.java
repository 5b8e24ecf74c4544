package io.tallow.disk.client;

import java.util.ArrayList;
import java.util.List;

/** A writer's encoded entries that some replica may still need, in a ring. */
final class Backlog {
  private static final byte[] DISCARDED = {};

  private byte[][] entries = new byte[32][];

  /** For each entry, the bytes of all entries before it. */
  private long[] offsets = new long[entries.length];

  private long firstEntry;
  private long endEntry;
  private long endOffset;

  long endEntry() {
    return endEntry;
  }

  void add(byte[] entry) {
    if (endEntry - firstEntry == entries.length) {
      grow();
    }
    entries[slot(endEntry)] = entry;
    offsets[slot(endEntry++)] = endOffset;
    endOffset += entry.length;
  }

  /** The entry goes on counting with its former size. */
  void replace(long entry, byte[] bytes) {
    entries[slot(entry)] = bytes;
  }

  /** Returns the entries from one on, until they reach a size. */
  List<byte[]> from(long first, int enoughBytes) {
    if (first < firstEntry) {
      throw new IllegalStateException("entry " + first + " was discarded");
    }
    List<byte[]> batch = new ArrayList<>(1);
    long bytes = 0;
    for (long entry = first; entry < endEntry && bytes < enoughBytes; entry++) {
      batch.add(entries[slot(entry)]);
      bytes += batch.getLast().length;
    }
    return batch;
  }

  long bytesFrom(long first) {
    return first < firstEntry || first >= endEntry ? 0 : endOffset - offsets[slot(first)];
  }

  void discardBefore(long entry) {
    while (firstEntry < Math.min(entry, endEntry)) {
      entries[slot(firstEntry++)] = DISCARDED;
    }
  }

  private int slot(long entry) {
    return (int) entry & (entries.length - 1);
  }

  private void grow() {
    byte[][] oldEntries = entries;
    long[] oldOffsets = offsets;
    entries = new byte[2 * oldEntries.length][];
    offsets = new long[entries.length];
    for (long entry = firstEntry; entry < endEntry; entry++) {
      int oldSlot = (int) entry & (oldEntries.length - 1);
      entries[slot(entry)] = oldEntries[oldSlot];
      offsets[slot(entry)] = oldOffsets[oldSlot];
    }
  }
}
