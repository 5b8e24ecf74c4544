package io.tallow.disk.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A set of entry numbers, kept as runs. */
final class Ranges {
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  void add(long entry) {
    Map.Entry<Long, Long> before = endsByStart.floorEntry(entry);
    if (before != null && before.getValue() > entry) {
      return;
    }
    long start = before != null && before.getValue() == entry ? before.getKey() : entry;
    Long followingEnd = endsByStart.remove(entry + 1);
    endsByStart.put(start, followingEnd == null ? entry + 1 : followingEnd);
  }

  /** Returns the first absent number from one on. */
  long nextAbsent(long from) {
    Map.Entry<Long, Long> run = endsByStart.floorEntry(from);
    return run == null ? from : Math.max(from, run.getValue());
  }

  /** Returns the first present number from one on, or {@code Long.MAX_VALUE}. */
  long nextPresent(long from) {
    return nextAbsent(from) > from
        ? from
        : Objects.requireNonNullElse(endsByStart.ceilingKey(from), Long.MAX_VALUE);
  }

  void removeBefore(long entry) {
    long end = nextAbsent(entry);
    endsByStart.headMap(entry).clear();
    if (end > entry) {
      endsByStart.put(entry, end);
    }
  }
}
