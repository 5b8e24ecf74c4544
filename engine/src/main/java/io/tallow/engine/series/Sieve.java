package io.tallow.engine.series;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.KeyRange;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Samples;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges sources one after the other, so that they need not be in memory together. Whenever the
 * rows so far pass a size, it halves its selection and lets the other half go. What it keeps only
 * narrows, so in the end it has that part of every source. It keeps at least one row.
 */
public final class Sieve {
  /** What is read at once comes on top of what it has, and may take twice its size as strings. */
  private static final int PARTS = 4;

  private final long mostBytes;
  private final boolean keepsNewest;
  private final NavigableSet<SievedSeries> series = new TreeSet<>();
  private final List<Selection> leftOut = new ArrayList<>();
  private final Overlay overlay = new Overlay();
  private Selection kept;
  private long bytes;
  private int blocksOpened;

  public Sieve(Selection selection, long mostBytes, boolean keepsNewest) {
    this.kept = selection;
    this.mostBytes = mostBytes;
    this.keepsNewest = keepsNewest;
  }

  public Selection kept() {
    return kept;
  }

  /** Returns the rest of the selection, with the part that follows the kept one last. */
  public List<Selection> leftOut() {
    return leftOut;
  }

  public long heapBytes() {
    return bytes;
  }

  /**
   * Lays a source over the earlier ones. The turn's {@link Scratch} must have been charged {@link
   * #heapBytes}, and is so again afterwards.
   */
  public void add(SeriesSource source) {
    long others = Scratch.used() - bytes;
    while (source.next() && source.key() <= kept.keys().last()) {
      SievedSeries fresh = new SievedSeries(source, kept.fields().length);
      SievedSeries target = requireNonNullElse(find(fresh), fresh);
      // The rows come before their fields, so that a cut by time can go by the rows alone.
      for (int field = SeriesSource.ROW_TIMES; field < kept.fields().length; field++) {
        addField(source, field, target, others);
      }
    }
    blocksOpened += source.blocksOpened();
  }

  private void addField(SeriesSource source, int field, SievedSeries target, long others) {
    for (long from = kept.minTime(); from <= kept.maxTime() && target.key <= kept.keys().last(); ) {
      long to = Math.min(kept.maxTime(), source.partEnd(field, from, mostBytes / PARTS));
      Samples part =
          field == SeriesSource.ROW_TIMES
              ? new Samples(Samples.Holds.ONLY_TIMES)
              : kept.newSamples(field);
      source.read(field, from, to, part);
      if (part.size > 0) {
        long before = series.add(target) ? 0 : target.heapBytes();
        target.add(field, part, overlay);
        bytes += target.heapBytes() - before;
        narrowUntilItFits();
      }
      Scratch.refund(Scratch.used() - others);
      Scratch.charge(bytes);
      if (to == Long.MAX_VALUE) {
        return;
      }
      from = Math.max(to + 1, kept.minTime());
    }
  }

  private void narrowUntilItFits() {
    while (bytes > mostBytes && (halveByKey() || halveByTime())) {
      series.removeIf(each -> each.key > kept.keys().last() || each.rowTimes().size == 0);
      bytes = series.stream().mapToLong(SievedSeries::heapBytes).sum();
    }
  }

  private boolean halveByKey() {
    long lastKey = series.last().key;
    long cut = series.first().key;
    long before = 0;
    for (SievedSeries each : series) {
      before += each.heapBytes();
      if (before > bytes / 2 || each.key == lastKey) {
        break;
      }
      cut = each.key;
    }
    return cut < lastKey && cutAfterKey(cut);
  }

  private boolean cutAfterKey(long key) {
    leftOut.add(kept.withKeys(new KeyRange(key + 1, kept.keys().last())));
    kept = kept.withKeys(new KeyRange(kept.keys().first(), key));
    return true;
  }

  /** Its series have one key. Later keys are left out first, so that they are not cut by time. */
  private boolean halveByTime() {
    long[] times =
        series.stream()
            .flatMapToLong(each -> LongStream.of(each.rowTimes().times).limit(each.rowTimes().size))
            .sorted()
            .distinct()
            .toArray();
    if (times.length < 2) {
      return false;
    }
    if (series.last().key < kept.keys().last()) {
      cutAfterKey(series.last().key);
    }
    long cut = times[times.length / 2 - 1];
    Selection older = kept.withTimes(kept.minTime(), cut);
    Selection newer = kept.withTimes(cut + 1, kept.maxTime());
    leftOut.add(keepsNewest ? older : newer);
    kept = keepsNewest ? newer : older;
    series.forEach(each -> each.keepOnly(kept.minTime(), kept.maxTime()));
    return true;
  }

  /** Whether it is left with rows of one key and time, which are too large for it. */
  public boolean isOverfull() {
    return bytes > mostBytes;
  }

  /**
   * Makes room in rows that it is {@link #isOverfull} of, by dropping what a later source replaces.
   */
  public void dropReplacedBy(SeriesSource later) {
    while (later.next()) {
      SievedSeries known = find(new SievedSeries(later, 0));
      for (int field = 0; known != null && field < kept.fields().length; field++) {
        Samples newer = kept.newSamples(field);
        long time = known.rowTimes().times[0];
        later.readLast(field, time, time, newer);
        if (newer.size > 0) {
          bytes -= known.drop(field);
        }
      }
    }
  }

  private @Nullable SievedSeries find(SievedSeries wanted) {
    SievedSeries found = series.ceiling(wanted);
    return found != null && found.compareTo(wanted) == 0 ? found : null;
  }

  /** Returns the merged rows of the kept selection. */
  public SeriesSource rows() {
    return new Cursor();
  }

  private final class Cursor extends BufferedSource {
    private final Iterator<SievedSeries> left = series.iterator();

    Cursor() {
      super(new Samples[kept.fields().length], new Samples(Samples.Holds.ONLY_TIMES));
    }

    @Override
    public boolean next() {
      if (!left.hasNext()) {
        return false;
      }
      SievedSeries next = left.next();
      setSeries(next.key, next.tags, 0, next.tags.length);
      rowTimes.times = next.rowTimes().times;
      rowTimes.size = next.rowTimes().size;
      for (int field = 0; field < fields.length; field++) {
        fields[field] = next.samples(field);
      }
      return true;
    }

    @Override
    public long windowEnd(long minTime, int rows) {
      int end = rowTimes.firstAtOrAfter(minTime) + rows;
      return end < rowTimes.size ? rowTimes.times[end - 1] : Long.MAX_VALUE;
    }

    @Override
    public int blocksOpened() {
      return blocksOpened;
    }
  }
}
