package io.tallow.engine.scan;

import io.tallow.engine.memtable.MemtableView;
import java.util.ArrayList;
import java.util.List;

/** Which times a region's last few flushed memtables wrote to, now that their rows are gone. */
public final class FlushHistory {
  public static final FlushHistory EMPTY = new FlushHistory(List.of());

  private static final int LONGEST = 8;

  private final List<Flushed> oldestFirst;

  private record Flushed(long position, long minTime) {}

  private FlushHistory(List<Flushed> oldestFirst) {
    this.oldestFirst = oldestFirst;
  }

  public FlushHistory followedBy(List<MemtableView> memtables) {
    List<Flushed> all = new ArrayList<>(oldestFirst);
    memtables.forEach(each -> all.add(new Flushed(each.position(), each.extent().minTime())));
    if (all.size() > LONGEST) {
      all.subList(0, all.size() - LONGEST).clear();
      // The oldest stands for all before it.
      all.set(0, new Flushed(all.getFirst().position, Long.MIN_VALUE));
    }
    return new FlushHistory(all);
  }

  /** Returns a time before which no flushed row lies that came after a position. */
  long earliestWrittenSince(long since) {
    long earliest = Long.MAX_VALUE;
    for (int i = oldestFirst.size() - 1; i >= 0 && oldestFirst.get(i).position > since; i--) {
      earliest = Math.min(earliest, oldestFirst.get(i).minTime);
    }
    return earliest;
  }
}
