package io.tallow.engine.minutes;

import java.util.ArrayList;
import java.util.List;

/**
 * Roughly when each minute of a region was last written to. A new window starts from it, so that
 * scans which have queued behind a few writes can still use most of the hour.
 */
final class WriteHistory {
  private static final int MOST_MARKS = 8;

  /** Both numbers ascend. */
  private final List<Mark> marks = new ArrayList<>();

  /** The last write that reached back to a minute. */
  private record Mark(long minute, long position) {}

  WriteHistory(long position) {
    marks.add(new Mark(Long.MIN_VALUE, position));
  }

  void add(long position, long earliestMinute) {
    while (marks.getLast().minute >= earliestMinute) {
      marks.removeLast();
    }
    marks.add(new Mark(earliestMinute, position));
    if (marks.size() > MOST_MARKS) {
      marks.set(0, new Mark(Long.MIN_VALUE, marks.remove(1).position));
    }
  }

  /** Returns a position after which a minute has had no write. */
  long lastChangeOf(long minute) {
    return marks.reversed().stream()
        .filter(mark -> mark.minute <= minute)
        .findFirst()
        .orElseThrow()
        .position;
  }
}
