package io.tallow.storage.region;

import io.tallow.disk.SharedLog;
import io.tallow.wire.LogSpan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of a region's log records an heir has applied, span by span and in order. */
final class AppliedLog {
  /** It has applied all of the region's records from the span's start up to {@link #end}. */
  private static final class Stretch {
    final LogSpan span;
    long end;
    long firstRecord = Long.MAX_VALUE;
    long lastRecord = Long.MIN_VALUE;

    Stretch(LogSpan span) {
      this.span = span;
      end = span.firstEntry();
    }

    boolean hasRecords() {
      return firstRecord <= lastRecord;
    }

    /** Whether it has applied a beginning of the other span's records, and no others. */
    boolean begins(LogSpan other) {
      return span.epoch() == other.epoch()
          && span.ancestor() == other.ancestor()
          && span.firstEntry() <= other.firstEntry()
          && other.firstEntry() <= firstRecord
          && lastRecord < other.endEntry();
    }
  }

  private final List<Stretch> stretches;
  private int current;

  /** The last span must have no end. */
  AppliedLog(List<LogSpan> spans) {
    stretches = spans.stream().map(Stretch::new).toList();
  }

  LogSpan next() {
    Stretch stretch = stretches.get(current);
    return stretch.span.between(stretch.end, stretch.span.endEntry());
  }

  /** Notes that it has applied a page from the start of {@link #next}. */
  void add(SharedLog.Page page) {
    Stretch stretch = stretches.get(current);
    for (long entry : page.entries()) {
      stretch.firstRecord = Math.min(stretch.firstRecord, entry);
      stretch.lastRecord = entry;
    }
    LogSpan rest = page.rest();
    stretch.end = rest == null ? stretch.span.endEntry() : rest.firstEntry();
    current += rest == null ? 1 : 0;
  }

  /**
   * Returns what is left of the committed spans, or null unless the applied records are exactly
   * their first ones (S16).
   */
  @Nullable List<LogSpan> restOf(List<LogSpan> committed) {
    List<Stretch> unmatched = new ArrayList<>(stretches);
    List<LogSpan> rest = new ArrayList<>();
    for (LogSpan span : committed) {
      Stretch own = unmatched.stream().filter(each -> each.begins(span)).findFirst().orElse(null);
      // After an accepted loss, the applied records may be of a log that the catalog does not know.
      if (span.mayBeFlushed() || (own != null && own.hasRecords() && !rest.isEmpty())) {
        return null;
      }
      unmatched.remove(own);
      long from = own == null ? span.firstEntry() : Math.max(own.end, span.firstEntry());
      if (from < span.endEntry()) {
        rest.add(span.between(from, span.endEntry()));
      }
    }
    return unmatched.stream().anyMatch(Stretch::hasRecords) ? null : rest;
  }
}
