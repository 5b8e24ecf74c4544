package io.tallow.engine.series;

import io.tallow.model.scan.Samples;

/** A source that puts all rows of each series into buffers when it moves there. */
public abstract class BufferedSource extends SeriesSource {
  protected final Samples[] fields;
  protected final Samples rowTimes;

  protected BufferedSource(Samples[] fields, Samples rowTimes) {
    this.fields = fields;
    this.rowTimes = rowTimes;
  }

  @Override
  public boolean mayHold(long minTime, long maxTime) {
    return true;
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
