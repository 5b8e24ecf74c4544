package io.tallow.disk.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of entry numbers, kept as runs. */
final class Ranges {
  private static final class Run {
    long end;

    Run(long end) {
      this.end = end;
    }
  }

  private final NavigableMap<Long, Run> byStart = new TreeMap<>();

  /** The highest run, if it is known. Nearly every entry continues it. */
  private @Nullable Run highest;

  void add(long entry) {
    if (highest != null && highest.end == entry) {
      highest.end++;
      return;
    }
    Map.Entry<Long, Run> before = byStart.floorEntry(entry);
    if (before != null && before.getValue().end > entry) {
      return;
    }
    long start = before != null && before.getValue().end == entry ? before.getKey() : entry;
    Run following = byStart.remove(entry + 1);
    byStart.put(start, following == null ? new Run(entry + 1) : following);
    highest = byStart.lastEntry().getValue();
  }

  /** Returns the first absent number from one on. */
  long nextAbsent(long from) {
    Map.Entry<Long, Run> run = byStart.floorEntry(from);
    return run == null ? from : Math.max(from, run.getValue().end);
  }

  /** Returns the first present number from one on, or {@code Long.MAX_VALUE}. */
  long nextPresent(long from) {
    return nextAbsent(from) > from
        ? from
        : Objects.requireNonNullElse(byStart.ceilingKey(from), Long.MAX_VALUE);
  }

  void removeBefore(long entry) {
    long end = nextAbsent(entry);
    highest = null;
    byStart.headMap(entry).clear();
    if (end > entry) {
      byStart.put(entry, new Run(end));
    }
  }
}
