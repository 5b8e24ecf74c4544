package io.tallow.engine.series;

import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** Of each of a merger's series, only the last row and each field's last sample. */
public final class LastValues extends SeriesSource {
  private final SeriesMerger merger;
  private final Samples[] fields;
  private final Samples rowTimes = new Samples(Samples.Holds.ONLY_TIMES);

  public LastValues(SeriesMerger merger) {
    this.merger = merger;
    fields = new Samples[merger.selection().fields().length];
    Arrays.setAll(fields, merger.selection()::newSamples);
  }

  @Override
  public boolean next() {
    if (!merger.nextSeries()) {
      return false;
    }
    SeriesSource series = merger.series();
    setSeries(series.key(), series.tagBytes(), series.tagOffset(), series.tagLength());
    merger.readLast(ROW_TIMES, rowTimes);
    for (int field = 0; field < fields.length; field++) {
      merger.readLast(field, fields[field]);
      rowTimes.append(fields[field], 0, fields[field].size);
    }
    long[] distinct = Arrays.stream(rowTimes.times, 0, rowTimes.size).sorted().distinct().toArray();
    System.arraycopy(distinct, 0, rowTimes.times, 0, distinct.length);
    rowTimes.size = distinct.length;
    return true;
  }

  @Override
  public boolean mayHold(long minTime, long maxTime) {
    return true;
  }

  @Override
  public long earliestWrittenSince(long since) {
    return Long.MAX_VALUE;
  }

  @Override
  public long windowEnd(long minTime, int rows) {
    return Long.MAX_VALUE;
  }

  @Override
  public void read(int field, long minTime, long maxTime, Samples into) {
    Samples all = field == ROW_TIMES ? rowTimes : fields[field];
    into.append(all, all.firstAtOrAfter(minTime), all.firstAfter(maxTime));
  }

  @Override
  public void readLast(int field, long minTime, long maxTime, Samples into) {
    Samples all = field == ROW_TIMES ? rowTimes : fields[field];
    int end = all.firstAfter(maxTime);
    into.append(all, Math.max(all.firstAtOrAfter(minTime), end - 1), end);
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public int blocksOpened() {
    return 0;
  }
}
