package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.SharedLog;
import io.tallow.wire.Briefing.Rows;
import io.tallow.wire.LogSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of one region's log, as its owner has passed them on. A replay takes what is here, and
 * reads the gaps and the end from the disks.
 */
final class LogExcerpts {
  private static final int OVERHEAD_BYTES = 32;

  private final long regionId;
  private final Allowance memory;
  private final NavigableMap<Long, Rows> byFirstEntry = new TreeMap<>();
  private long epoch;

  LogExcerpts(long regionId, Allowance memory) {
    this.regionId = regionId;
    this.memory = memory;
  }

  void add(Rows rows) {
    if (rows.epoch() > epoch) {
      epoch = rows.epoch();
      clear();
    }
    if (rows.epoch() == epoch) {
      dropBefore(rows.neededFrom());
      if (!rows.batches().isEmpty()
          && memory.hasRoomFor(weight(rows))
          && byFirstEntry.putIfAbsent(rows.firstEntry(), rows) == null) {
        memory.charge(weight(rows));
      }
    }
  }

  void clear() {
    dropBefore(Long.MAX_VALUE);
  }

  private void dropBefore(long entry) {
    while (!byFirstEntry.isEmpty() && byFirstEntry.firstEntry().getValue().endEntry() <= entry) {
      memory.charge(-weight(byFirstEntry.pollFirstEntry().getValue()));
    }
  }

  private static long weight(Rows rows) {
    return rows.bytes() + (long) OVERHEAD_BYTES * rows.batches().size();
  }

  /** Reads as {@link SharedLog#read} does. */
  CompletableFuture<SharedLog.Page> read(SharedLog disks, LogSpan span, int bytes) {
    if (span.epoch() != epoch) {
      return disks.read(regionId, span, bytes);
    }
    if (holding(span.firstEntry()) != null) {
      return completedFuture(take(span, bytes));
    }
    long next =
        Objects.requireNonNullElse(byFirstEntry.higherKey(span.firstEntry()), Long.MAX_VALUE);
    long gapEnd = Math.min(next, span.endEntry());
    return disks
        .read(regionId, new LogSpan(epoch, span.firstEntry(), gapEnd, span.segments()), bytes)
        .thenApply(page ->
            new SharedLog.Page(
                page.payloads(),
                span.from(page.rest() == null ? gapEnd : page.rest().firstEntry())));
  }

  private SharedLog.Page take(LogSpan span, int mostBytes) {
    List<byte[]> batches = new ArrayList<>();
    long position = span.firstEntry();
    long bytes = 0;
    for (Rows rows = holding(position);
        rows != null && position < span.endEntry() && bytes < mostBytes;
        rows = holding(position)) {
      long end = Math.min(rows.endEntry(), span.endEntry());
      for (int i = 0; i < rows.entries().length; i++) {
        if (position <= rows.entries()[i] && rows.entries()[i] < end) {
          batches.add(rows.batches().get(i));
        }
      }
      bytes += rows.bytes();
      position = end;
    }
    dropBefore(position);
    return new SharedLog.Page(batches, span.from(position));
  }

  private @Nullable Rows holding(long entry) {
    Map.Entry<Long, Rows> floor = byFirstEntry.floorEntry(entry);
    return floor != null && entry < floor.getValue().endEntry() ? floor.getValue() : null;
  }
}
