package io.tallow.engine.series;

import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanStatistics;
import java.util.List;

/**
 * Walks the series of several sources together, and each series in windows of time that hold a
 * bounded number of rows. For each field and time, the newest source that has a value wins.
 */
public final class SeriesMerger {
  private final Selection selection;
  private final List<SeriesSource> sources;
  private final SeriesSource[] live;
  private final SeriesSource[] current;
  private final Samples rowTimes = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples probe = new Samples(Samples.Holds.ONLY_TIMES);
  private final Overlay overlay = new Overlay();
  private int liveCount;
  private int currentCount;
  private int firstRead;
  private int endRead;
  private long lastTime;
  private long windowStart;
  private long windowEnd;
  private boolean windowsLeft;
  private long nextWindowStart;
  private long seriesCount;
  private long rowCount;

  /** Which sources the windows draw on. */
  public enum Sources {
    ALL,
    STORED,
    UNFLUSHED
  }

  /** Takes unstarted sources, oldest first. */
  public SeriesMerger(Selection selection, List<SeriesSource> sources) {
    this.selection = selection;
    this.sources = sources;
    live = sources.toArray(SeriesSource[]::new);
    current = live.clone();
    liveCount = live.length;
    currentCount = live.length;
  }

  public Selection selection() {
    return selection;
  }

  /** Moves to the next series, which may still have no row in the selected times. */
  public boolean nextSeries() {
    advanceCurrent();
    currentCount = 0;
    for (int i = 0; i < liveCount; i++) {
      SeriesSource source = live[i];
      int order =
          currentCount == 0
              ? 0
              : current[0].compareSeries(
                  source.key(), source.tagBytes(), source.tagOffset(), source.tagLength());
      if (order >= 0) {
        currentCount = order > 0 ? 0 : currentCount;
        current[currentCount++] = source;
      }
    }
    restrictTo(selection.minTime(), selection.maxTime(), Sources.ALL);
    seriesCount += currentCount > 0 ? 1 : 0;
    return currentCount > 0;
  }

  @SuppressWarnings("ReferenceEquality") // Cursors have no other identity.
  private void advanceCurrent() {
    int kept = 0;
    int matched = 0;
    for (int i = 0; i < liveCount; i++) {
      SeriesSource source = live[i];
      boolean isCurrent = matched < currentCount && current[matched] == source;
      matched += isCurrent ? 1 : 0;
      if (!isCurrent || source.next()) {
        live[kept++] = source;
      }
    }
    liveCount = kept;
  }

  /** Returns a source that stands on the current series, for its key and tags. */
  public SeriesSource series() {
    return current[0];
  }

  /** Starts the current series' windows again, over part of the selected times or sources. */
  public void restrictTo(long minTime, long maxTime, Sources wanted) {
    nextWindowStart = Math.max(minTime, selection.minTime());
    lastTime = maxTime;
    int storedCount = wanted == Sources.ALL ? 0 : storedCount();
    firstRead = wanted == Sources.UNFLUSHED ? storedCount : 0;
    endRead = wanted == Sources.STORED ? storedCount : currentCount;
    windowsLeft = nextWindowStart <= maxTime && firstRead < endRead;
  }

  private int storedCount() {
    int count = currentCount;
    while (count > 0 && !current[count - 1].isStored()) {
      count--;
    }
    return count;
  }

  /** Leaves out the current series' rows before a time. */
  public void skipBefore(long time) {
    restrictTo(time, selection.maxTime(), Sources.ALL);
  }

  /**
   * Returns the first time in a range that has both a stored and an unflushed row, or else the
   * greatest time. It uses up the series' windows.
   */
  public long firstRewrittenTime(long minTime, long maxTime) {
    restrictTo(minTime, maxTime, Sources.UNFLUSHED);
    probe.size = 0;
    while (nextWindow()) {
      for (int row = 0; row < rowTimes.size; row++) {
        long time = rowTimes.times[row];
        for (int i = 0; i < firstRead; i++) {
          current[i].read(SeriesSource.ROW_TIMES, time, time, probe);
        }
        if (probe.size > 0) {
          return time;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** Moves to the current series' next window that has rows. */
  public boolean nextWindow() {
    while (windowsLeft) {
      windowStart = nextWindowStart;
      windowEnd = lastTime;
      for (int i = firstRead; i < endRead; i++) {
        windowEnd = Math.min(windowEnd, current[i].windowEnd(windowStart));
      }
      windowsLeft = windowEnd < lastTime;
      nextWindowStart = windowEnd + 1;
      read(SeriesSource.ROW_TIMES, rowTimes);
      if (rowTimes.size > 0) {
        rowCount += rowTimes.size;
        return true;
      }
    }
    return false;
  }

  public boolean hasWindowsLeft() {
    return windowsLeft;
  }

  public Samples rowTimes() {
    return rowTimes;
  }

  /** Replaces a buffer's contents with one field's samples in the window. */
  public void read(int field, Samples into) {
    into.size = 0;
    for (int i = firstRead; i < endRead; i++) {
      int older = into.size;
      current[i].read(field, windowStart, windowEnd, into);
      if (older > 0 && into.size > older && into.times[older] <= into.times[older - 1]) {
        overlay.merge(into, older);
      }
    }
  }

  /** Replaces a buffer's contents with a field's last sample, or none. It needs no window. */
  public void readLast(int field, Samples into) {
    into.size = 0;
    long minTime = selection.minTime();
    for (int i = endRead - 1; i >= firstRead; i--) {
      current[i].readLast(field, minTime, selection.maxTime(), into);
      if (into.size > 0) {
        into.set(0, into, into.size - 1);
        into.size = 1;
        if (into.times[0] == selection.maxTime()) {
          break;
        }
        minTime = into.times[0] + 1;
      }
    }
    rowCount += field == SeriesSource.ROW_TIMES ? into.size : 0;
  }

  public ScanStatistics statistics() {
    long blocks = 0;
    for (SeriesSource source : sources) {
      blocks += source.blocksOpened();
    }
    return new ScanStatistics(0, blocks, seriesCount, rowCount);
  }
}
