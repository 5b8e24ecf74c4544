package io.tallow.engine;

import io.tallow.engine.memtable.Memtable;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which snapshots read a region's memtables. One that the region has let go of lingers, and
 * stays charged, until the last of them has closed.
 */
final class MemtableReaders {
  private final MemtableMemory memory;
  private final Set<Reader> readers = new LinkedHashSet<>();
  private final List<Lingering> lingering = new ArrayList<>(0);

  private record Lingering(Memtable memtable, long bytes, long since, boolean isFlushed) {}

  /** One snapshot. */
  final class Reader {
    private final List<Memtable> memtables;
    private volatile @Nullable Reservation scan;
    private final @Nullable Reservation keeper;

    private Reader(List<Memtable> memtables, @Nullable Reservation keeper) {
      this.keeper = keeper;
      this.memtables = memtables;
    }

    /** Any thread may call it. */
    void scannedBy(Reservation scan) {
      this.scan = scan;
    }

    void close() {
      readers.remove(this);
      freeUnread();
    }
  }

  MemtableReaders(MemtableMemory memory) {
    this.memory = memory;
  }

  /** A {@code keeper} holds the snapshot between scans, and is stopped as they are. */
  Reader open(List<Memtable> memtables, @Nullable Reservation keeper) {
    Reader reader = new Reader(memtables, keeper);
    readers.add(reader);
    return reader;
  }

  /** Unless they are flushed, a flush may still read them, so their pages are not used again. */
  void letGo(List<Memtable> memtables, boolean areFlushed, long now) {
    for (Memtable memtable : memtables) {
      long bytes = memtable.heapBytes();
      lingering.add(new Lingering(memtable, bytes, now, areFlushed));
      memory.lingerChanged(this, bytes, true);
    }
    freeUnread();
  }

  private void freeUnread() {
    for (int i = lingering.size() - 1; i >= 0; i--) {
      Lingering each = lingering.get(i);
      if (readersOf(each).isEmpty()) {
        lingering.remove(i);
        memory.lingerChanged(this, -each.bytes, !lingering.isEmpty());
        if (each.isFlushed) {
          each.memtable.recycle();
        }
      }
    }
  }

  private List<Reader> readersOf(Lingering each) {
    return readers.stream().filter(reader -> reader.memtables.contains(each.memtable)).toList();
  }

  /** Lists the scans that keep a memtable which was let go of before a time. */
  List<Reservation> scansLingeringSince(long time) {
    List<Reservation> scans = new ArrayList<>();
    for (Lingering each : lingering) {
      if (each.since <= time) {
        readersOf(each).stream()
            .flatMap(reader ->
                Stream.concat(Stream.ofNullable(reader.scan), Stream.ofNullable(reader.keeper)))
            .forEach(scans::add);
      }
    }
    return scans;
  }
}
