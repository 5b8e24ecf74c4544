package io.tallow.engine.series;

import io.tallow.engine.codec.Digits;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanStatistics;
import java.util.BitSet;
import java.util.List;

/**
 * Walks the series of several sources together, and each series in windows of time that hold a
 * bounded number of rows. For each field and time, the newest source that has a value wins.
 */
public final class SeriesMerger {
  private static final int MOST_WINDOW_ROWS = 4096;
  private static final int FEWEST_WINDOW_ROWS = 32;

  /** So few are sooner read than looked for. */
  private static final int FEW_FIELDS = 16;

  private final Selection selection;
  private final List<SeriesSource> sources;
  private final SeriesSource[] live;
  private final SeriesSource[] current;

  /** Those of the current sources that may have rows in the window. */
  private final SeriesSource[] reading;

  private final Samples rowTimes = new Samples(Samples.Holds.ONLY_TIMES);
  private final Overlay overlay = new Overlay();
  private int windowRows = MOST_WINDOW_ROWS;
  private int liveCount;
  private int currentCount;
  private int readingCount;
  private long lastTime;
  private long windowStart;
  private long windowEnd;
  private boolean windowsLeft;
  private long nextWindowStart;
  private long seriesCount;
  private long rowCount;

  /** Takes unstarted sources, oldest first. */
  public SeriesMerger(Selection selection, List<SeriesSource> sources) {
    this.selection = selection;
    this.sources = sources;
    live = sources.toArray(SeriesSource[]::new);
    current = live.clone();
    reading = live.clone();
    liveCount = live.length;
    currentCount = live.length;
  }

  /** Leaves out the memtables. No series has been moved to yet. */
  public void dropUnflushed() {
    while (liveCount > 0 && !live[liveCount - 1].isStored()) {
      liveCount--;
    }
    currentCount = liveCount;
  }

  /** Asks for windows of about so many rows. None has more than twice that. */
  public void limitWindows(int rows) {
    windowRows = Math.clamp(rows, FEWEST_WINDOW_ROWS, MOST_WINDOW_ROWS);
  }

  public int windowRows() {
    return windowRows;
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
    restrictTo(selection.minTime(), selection.maxTime());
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

  /** Starts the current series' windows again, over part of the selected times. */
  public void restrictTo(long minTime, long maxTime) {
    nextWindowStart = Math.max(minTime, selection.minTime());
    lastTime = maxTime;
    windowsLeft = nextWindowStart <= maxTime && currentCount > 0;
  }

  /** Leaves out the current series' rows before a time. */
  public void skipBefore(long time) {
    restrictTo(time, selection.maxTime());
  }

  /**
   * Hands on the current series' next chunks in place of windows, as long as only one source has
   * rows at their times. No other source can then repeat or replace one of their rows.
   */
  public void addWholeChunks(ChunkSink sink) {
    long decodedBefore = sink.rowsDecoded();
    for (long before = -1; windowsLeft && sink.chunks() > before; ) {
      before = sink.chunks();
      int earliest = 0;
      long first = Long.MAX_VALUE;
      long second = Long.MAX_VALUE;
      for (int i = 0; i < currentCount; i++) {
        long next = current[i].noRowUntil(nextWindowStart);
        second = Math.min(second, Math.max(first, next));
        earliest = next < first ? i : earliest;
        first = Math.min(first, next);
      }
      if (first < second) {
        current[earliest].addWholeChunks(nextWindowStart, Math.min(lastTime, second - 1), sink);
      }
      if (sink.chunks() > before) {
        windowsLeft = sink.lastTime() < lastTime;
        nextWindowStart = sink.lastTime() + 1;
      }
    }
    rowCount += sink.rowsDecoded() - decodedBefore;
  }

  /** Moves to the current series' next window that has rows. */
  public boolean nextWindow() {
    while (windowsLeft) {
      windowStart = nextWindowStart;
      windowEnd = lastTime;
      readRowTimes();
      windowsLeft = windowEnd < lastTime;
      nextWindowStart = windowEnd + 1;
      if (rowTimes.size > 0) {
        rowCount += rowTimes.size;
        return true;
      }
    }
    return false;
  }

  /** Each source may end the window sooner, and so do many small ones between them. */
  private void readRowTimes() {
    rowTimes.size = 0;
    readingCount = 0;
    for (int i = 0; i < currentCount; i++) {
      SeriesSource source = current[i];
      if (source.mayHold(windowStart, windowEnd)) {
        reading[readingCount++] = source;
        windowEnd = Math.min(windowEnd, source.windowEnd(windowStart, windowRows));
        rowTimes.size = rowTimes.firstAfter(windowEnd);
        overlay(source, SeriesSource.ROW_TIMES, rowTimes);
        if (rowTimes.size > 2 * windowRows) {
          rowTimes.size = 2 * windowRows;
          windowEnd = rowTimes.times[rowTimes.size - 1];
        }
      }
    }
  }

  private void overlay(SeriesSource source, int field, Samples into) {
    int older = into.size;
    source.read(field, windowStart, windowEnd, into);
    mergeFrom(older, into);
  }

  private void mergeFrom(int older, Samples into) {
    if (older > 0 && into.size > older && into.times[older] <= into.times[older - 1]) {
      overlay.merge(into, older);
    }
  }

  public Samples rowTimes() {
    return rowTimes;
  }

  /** Replaces a set's contents with the fields that may have samples in the window. */
  public void fieldsOfWindow(BitSet into) {
    collectFields(reading, readingCount, windowStart, windowEnd, into);
  }

  /** The same for all of the current series. It needs no window. */
  void fieldsOfSeries(BitSet into) {
    collectFields(current, currentCount, selection.minTime(), selection.maxTime(), into);
  }

  private void collectFields(
      SeriesSource[] from, int sources, long minTime, long maxTime, BitSet into) {
    int count = selection.fields().length;
    into.clear();
    if (count <= FEW_FIELDS) {
      into.set(0, count);
    }
    for (int i = 0; i < sources && into.nextClearBit(0) < count; i++) {
      from[i].collectFields(minTime, maxTime, count, into);
    }
  }

  /** Replaces a buffer's contents with one field's samples in the window. */
  public void read(int field, Samples into) {
    into.size = 0;
    // Once, instead of growing with each chunk.
    into.reserve(rowTimes.size + rowTimes.size / 8);
    for (int i = 0; i < readingCount; i++) {
      overlay(reading[i], field, into);
    }
  }

  /** Does the same for a double field as {@link Digits}, and returns their form, if it can. */
  public int readDigits(int field, Samples into) {
    into.size = 0;
    into.reserve(rowTimes.size + rowTimes.size / 8);
    int form = Digits.EMPTY;
    for (int i = 0; i < readingCount; i++) {
      int older = into.size;
      int newerForm = reading[i].readDigits(field, windowStart, windowEnd, into);
      form = Digits.join(form, newerForm, into.numbers, 0, older, into.size);
      if (form == Digits.NONE) {
        break;
      }
      mergeFrom(older, into);
    }
    return form;
  }

  /** See {@link SeriesSource#takeTextBytes}. */
  public long takeTextBytes() {
    long bytes = 0;
    for (int i = 0; i < currentCount; i++) {
      bytes += current[i].takeTextBytes();
    }
    return bytes;
  }

  /** Replaces a buffer's contents with a field's last sample, or none. It needs no window. */
  public void readLast(int field, Samples into) {
    into.size = 0;
    long minTime = selection.minTime();
    for (int i = currentCount - 1; i >= 0; i--) {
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

  /** Returns how many rows its windows have had so far. */
  public long rowCount() {
    return rowCount;
  }

  public ScanStatistics statistics() {
    long blocks = 0;
    for (SeriesSource source : sources) {
      blocks += source.blocksOpened();
    }
    return new ScanStatistics(0, blocks, seriesCount, rowCount);
  }
}
