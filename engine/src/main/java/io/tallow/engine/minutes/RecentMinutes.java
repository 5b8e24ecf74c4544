package io.tallow.engine.minutes;

import io.tallow.engine.memtable.Memtable;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.memory.Room;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A region's rollup by minute, for the last hour and in memory.
 *
 * <p>Queries decide what it holds: the first to want a {@link Measure} of a farm has that computed
 * for the whole hour. From then on each write adds its own rows, for their series and for their
 * farm. As in a stored rollup, a bucket that may be wrong is <em>stale</em>, and its next reader
 * computes it again. The price is two additions on the region's thread for each value that is asked
 * for.
 *
 * <p>A scan must see exactly its snapshot. So each minute of a farm records the position of its
 * last write, and a scan with an earlier snapshot reads a copy from before that write, or the
 * minute's rows if there is none.
 */
public final class RecentMinutes {
  private static final int MOST_COUNTS = 128;

  private final MinuteMemory memory;
  private final KeyRange range;
  private final Map<List<Measure>, CompletableFuture<?>> refreshes = new ConcurrentHashMap<>();
  private final Map<List<Measure>, AtomicLong> rowsReadInstead = new ConcurrentHashMap<>();
  private final WriteHistory writes;
  private final OpenSnapshots snapshots;
  private final long startedAt;
  private @Nullable MinuteWindow window;
  private Room room;
  private long latestTime;
  private long rightFrom = Long.MIN_VALUE;
  private boolean isClosed;

  private volatile Rollup.@Nullable Contents unreadable;

  /**
   * Takes how far the region's writes have got, and the time of its latest row.
   *
   * @param room for the totals, until the node comes to {@link #own} the region
   */
  public RecentMinutes(
      MinuteMemory memory, Room room, KeyRange range, long position, long latestTime) {
    this.room = room;
    this.memory = memory;
    this.range = range;
    writes = new WriteHistory(position);
    snapshots = new OpenSnapshots(memory);
    startedAt = memory.now();
    this.latestTime = latestTime;
  }

  /**
   * Applies a batch to the region's memtable and to the totals.
   *
   * @param latestElsewhere no row outside that memtable is later
   */
  public void apply(byte[] batch, Memtable memtable, long latestElsewhere) {
    if (growsBy(batch, memtable, latestElsewhere)) {
      memory.trim();
    }
  }

  private synchronized boolean growsBy(byte[] batch, Memtable memtable, long latestElsewhere) {
    long position = memtable.position() + 1;
    long earliest;
    MinuteWindow kept = keptWindow();
    boolean hasGrown = false;
    if (kept == null) {
      earliest = memtable.apply(batch, null);
    } else {
      synchronized (kept) {
        kept.position = position;
        MinuteWriter writer = new MinuteWriter(kept, snapshots, memtable, latestElsewhere);
        earliest = memtable.apply(batch, writer);
        hasGrown = writer.hasGrown();
        if (hasGrown) {
          kept.account();
        }
      }
    }
    latestTime = Math.max(latestTime, memtable.maxTime());
    writes.add(position, Minutes.of(earliest));
    return hasGrown;
  }

  private @Nullable MinuteWindow keptWindow() {
    window = window == null || window.isDropped ? null : window;
    return window;
  }

  /**
   * Returns a reader, or null if nothing is kept of the query's times.
   *
   * @param mayStart whether to start or move the window for this query
   */
  public synchronized @Nullable MinuteReader open(MinuteQuery query, BooleanSupplier mayStart) {
    MinuteWindow kept = keptWindow();
    if (kept != null && !query.isOf(kept.table)) {
      kept.drop();
      kept = null;
    }
    long lastMinute = Minutes.of(query.maxTime());
    if (kept == null && !isClosed && mayStart.getAsBoolean()) {
      kept = new MinuteWindow(memory, room, range, query.table(), lastMinute, writes, latestTime);
      window = kept;
      kept.own();
    }
    if (kept == null) {
      return null;
    }
    synchronized (kept) {
      if (lastMinute > kept.lastMinute() && mayStart.getAsBoolean()) {
        kept.advanceTo(lastMinute);
      }
      return kept.setOf(Minutes.of(query.minTime()), lastMinute) == 0
          ? null
          : new MinuteReader(kept, memory, query);
    }
  }

  /** Returns the totals of the rows applied so far, if it has any. Call it between two writes. */
  public synchronized @Nullable WindowCopy copy(IntPredicate keepsColumn, long mostBytes) {
    MinuteWindow kept = keptWindow();
    if (kept == null) {
      return null;
    }
    synchronized (kept) {
      return WindowCopy.of(kept, keepsColumn, mostBytes, memory.now());
    }
  }

  /**
   * Starts from a copy of so many bytes, if there is room, before any write or scan.
   *
   * @param copyIsRightFrom earlier minutes are left stale
   */
  public void load(int length, Supplier<byte[]> copy, long copyIsRightFrom) {
    Room own = room();

    if (own.equals(memory) && !memory.hasRoomFor(length)) {
      memory.dropUnused();
    }
    if ((own.equals(memory) && !memory.hasRoomFor(length)) || !own.tryTake(length)) {
      return;
    }
    MinuteWindow loaded;
    try {
      loaded = WindowCopy.read(copy.get(), memory, own, range, writes);
    } finally {
      own.giveBack(length);
    }
    startFrom(loaded, copyIsRightFrom);
    memory.trim();
  }

  private synchronized Room room() {
    return room;
  }

  private synchronized void startFrom(MinuteWindow loaded, long isRightFrom) {
    if (!isClosed) {
      synchronized (loaded) {
        loaded.latestTime = Math.max(loaded.latestTime, latestTime);
        loaded.makeStaleBefore(isRightFrom);
        loaded.account();
      }
      window = loaded;
      if (room.equals(memory)) {
        loaded.own();
      }
    }
  }

  /** Makes the totals count among those of the node's own regions, which an heir's do not. */
  public void own() {
    synchronized (this) {
      room = memory;
      if (window != null) {
        window.own();
      }
    }
    memory.trim();
  }

  /** Notes that rows before a time may have been deleted, which the totals go on counting. */
  public synchronized void rowsMayBeGoneBefore(long time) {
    rightFrom = Math.max(rightFrom, time);
  }

  /** Returns the time from which the totals count only rows that the region still has. */
  public synchronized long rightFrom() {
    return rightFrom;
  }

  public OpenSnapshots snapshots() {
    return snapshots;
  }

  /** Returns how long queries have had to ask for its measures. */
  public long ageNanos() {
    return memory.now() - startedAt;
  }

  /** Returns the measures that are kept for all of the region's farms. */
  public synchronized List<Measure> measuresOfAllFarms() {
    MinuteWindow kept = keptWindow();
    if (kept == null) {
      return List.of();
    }
    synchronized (kept) {
      return kept.others.totals.stream().map(each -> each.measure).toList();
    }
  }

  /**
   * Notes a refresh until it completes, unless one of the same measures is under way. Returns that
   * one.
   */
  public @Nullable CompletableFuture<?> beginRefresh(
      List<Measure> measures, CompletableFuture<?> own) {
    return refreshes.putIfAbsent(measures, own);
  }

  /** Returns the refresh of some measures that is under way, if there is one. */
  public @Nullable CompletableFuture<?> refreshOf(List<Measure> measures) {
    return refreshes.get(measures);
  }

  public void endRefresh(List<Measure> measures, CompletableFuture<?> own) {
    refreshes.remove(measures, own);
  }

  /**
   * Counts the rows that scans have read where some totals could have served, since those were last
   * made.
   */
  public AtomicLong rowsReadInstead(List<Measure> measures) {
    if (rowsReadInstead.size() > MOST_COUNTS) {
      rowsReadInstead.clear();
    }
    return rowsReadInstead.computeIfAbsent(measures, _ -> new AtomicLong());
  }

  /** Notes that the stored minutes could not be read, so that the next flush replaces them. */
  public void giveUp(Rollup.Contents stored) {
    unreadable = stored;
  }

  public boolean hasGivenUp(Rollup.Contents stored) {
    return stored.equals(unreadable);
  }

  /** Frees the totals. Snapshots that have it stay right. */
  public synchronized void close() {
    isClosed = true;
    if (window != null) {
      window.drop();
      window = null;
    }
  }
}
