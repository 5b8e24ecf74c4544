package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.SharedLog;
import io.tallow.wire.Briefing;
import io.tallow.wire.Briefing.Rows;
import io.tallow.wire.LogSpan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of one region's log, which may overlap. A replay takes what is here, and reads the gaps
 * and the end from the disks (S16).
 */
final class LogExcerpts {
  private static final int OVERHEAD_BYTES = 32;

  private final long regionId;
  private final Allowance memory;
  private final List<Rows> excerpts = new ArrayList<>();

  LogExcerpts(long regionId, Allowance memory) {
    this.regionId = regionId;
    this.memory = memory;
  }

  /** Returns false if there is no room. */
  boolean add(Rows rows) {
    boolean fits = memory.hasRoomFor(weight(rows));
    if (fits && rows.firstEntry() < rows.endEntry()) {
      drop(old ->
          old.epoch() == rows.epoch()
              && rows.firstEntry() <= old.firstEntry()
              && old.endEntry() <= rows.endEntry());
      excerpts.add(rows);
      memory.charge(weight(rows));
    }
    return fits;
  }

  void drop(Predicate<Rows> unwanted) {
    excerpts.removeIf(rows -> {
      boolean goes = unwanted.test(rows);
      memory.charge(goes ? -weight(rows) : 0);
      return goes;
    });
  }

  private static long weight(Rows rows) {
    return rows.bytes() + OVERHEAD_BYTES * (1L + rows.batches().size());
  }

  /** Returns the first part of a span that is not here, or null if all of it is. */
  @Nullable LogSpan firstGap(LogSpan span) {
    long first = span.firstEntry();
    for (Rows rows; (rows = holding(span.epoch(), first)) != null; ) {
      first = rows.endEntry();
    }
    long end = span.endEntry();
    for (Rows rows : excerpts) {
      if (rows.epoch() == span.epoch() && rows.firstEntry() > first) {
        end = Math.min(end, rows.firstEntry());
      }
    }
    return first < end ? span.between(first, end) : null;
  }

  /** Reads as {@link SharedLog#read} does. */
  CompletableFuture<SharedLog.Page> read(SharedLog disks, LogSpan span, int bytes) {
    LogSpan gap = firstGap(span);
    if (gap == null || gap.firstEntry() > span.firstEntry()) {
      return completedFuture(take(span, bytes));
    }
    return disks
        .read(regionId, gap, bytes)
        .thenApply(page ->
            new SharedLog.Page(page.payloads(), page.entries(), span.from(endOf(page, gap))));
  }

  /** Fills the start of a gap from the disks, and gives false if there was no room. */
  CompletableFuture<Boolean> fetch(
      SharedLog disks, LogSpan gap, int bytes, Predicate<Rows> wanted) {
    return disks
        .read(regionId, gap, bytes)
        .thenApply(page ->
            new Rows(
                gap.epoch(), gap.firstEntry(), endOf(page, gap), page.entries(), page.payloads()))
        .thenApply(rows -> wanted.test(rows) && add(rows));
  }

  private static long endOf(SharedLog.Page page, LogSpan asked) {
    return page.rest() == null ? asked.endEntry() : page.rest().firstEntry();
  }

  /** Hands over as much of a span's start as is here, up to about so many bytes. */
  private SharedLog.Page take(LogSpan span, int mostBytes) {
    List<byte[]> batches = new ArrayList<>();
    LongArrayList entries = new LongArrayList();
    long position = span.firstEntry();
    long bytes = 0;
    for (Rows rows;
        position < span.endEntry()
            && bytes < mostBytes
            && (rows = holding(span.epoch(), position)) != null; ) {
      long end = Math.min(rows.endEntry(), span.endEntry());
      for (int i = 0; i < rows.entries().length; i++) {
        if (position <= rows.entries()[i] && rows.entries()[i] < end) {
          batches.add(rows.batches().get(i));
          entries.add(rows.entries()[i]);
        }
      }
      bytes += rows.bytes();
      position = end;
    }
    drop(new Briefing.Flushed(span.epoch(), position)::covers);
    return new SharedLog.Page(batches, entries.toLongArray(), span.from(position));
  }

  /** The same for about so many batches of one excerpt, which must {@link #hasStartOf} the span. */
  SharedLog.Page takeBatches(LogSpan span, int count) {
    Rows rows = holding(span.epoch(), span.firstEntry());
    if (rows == null) {
      return take(span, 0);
    }
    long[] entries = rows.entries();
    int first = firstFrom(entries, span.firstEntry());
    long end = first + count < entries.length ? entries[first + count - 1] + 1 : rows.endEntry();
    end = Math.min(end, span.endEntry());
    int after = firstFrom(entries, end);
    drop(new Briefing.Flushed(span.epoch(), end)::covers);
    return new SharedLog.Page(
        rows.batches().subList(first, after),
        Arrays.copyOfRange(entries, first, after),
        span.from(end));
  }

  /** Entries ascend, and one may hold several batches. */
  private static int firstFrom(long[] entries, long entry) {
    int found = Arrays.binarySearch(entries, entry);
    int index = found < 0 ? -found - 1 : found;
    while (index > 0 && entries[index - 1] == entry) {
      index--;
    }
    return index;
  }

  boolean hasStartOf(LogSpan span) {
    return span.firstEntry() == span.endEntry() || holding(span.epoch(), span.firstEntry()) != null;
  }

  private @Nullable Rows holding(long epoch, long entry) {
    for (Rows rows : excerpts) {
      if (rows.epoch() == epoch && rows.firstEntry() <= entry && entry < rows.endEntry()) {
        return rows;
      }
    }
    return null;
  }
}
