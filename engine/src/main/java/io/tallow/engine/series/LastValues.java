package io.tallow.engine.series;

import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.BitSet;

/** Of each of a merger's series, only the last row and each field's last sample. */
public final class LastValues extends BufferedSource {
  private final SeriesMerger merger;
  private final BitSet present = new BitSet();

  public LastValues(SeriesMerger merger) {
    super(new Samples[merger.selection().fields().length], new Samples(Samples.Holds.ONLY_TIMES));
    this.merger = merger;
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
    present.stream().forEach(field -> fields[field].size = 0);
    merger.fieldsOfSeries(present);
    for (int field = present.nextSetBit(0); field >= 0; field = present.nextSetBit(field + 1)) {
      merger.readLast(field, fields[field]);
      rowTimes.append(fields[field], 0, fields[field].size);
    }
    long[] distinct = Arrays.stream(rowTimes.times, 0, rowTimes.size).sorted().distinct().toArray();
    System.arraycopy(distinct, 0, rowTimes.times, 0, distinct.length);
    rowTimes.size = distinct.length;
    return true;
  }

  @Override
  public void collectFields(long minTime, long maxTime, int count, BitSet into) {
    into.or(present);
  }
}
