package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import java.util.Arrays;
import java.util.List;

/** The tags of the current series, as one row for expressions. Its vectors are reused. */
final class SeriesTags implements Rows {
  private final List<Integer> ids;
  private final Vector.Texts[] values;
  private final TextReader[] readers;
  private final ByteSource tagSet = new ByteSource();
  private int offset;
  private int length;

  SeriesTags(List<Integer> ids) {
    this.ids = ids;
    values = new Vector.Texts[ids.size()];
    readers = new TextReader[ids.size()];
    Arrays.setAll(values, _ -> new Vector.Texts(new String[1], 1));
    Arrays.setAll(readers, _ -> new TextReader());
  }

  void moveTo(SeriesSource series) {
    offset = series.tagOffset();
    length = series.tagLength();
    tagSet.moveTo(series.tagBytes(), offset);
  }

  @Override
  public int size() {
    return 1;
  }

  @Override
  public Vector.Texts column(int id) {
    int tag = 0;
    while (ids.get(tag) != id) {
      tag++;
    }
    tagSet.moveTo(offset);
    int valueLength = SeriesKey.findTag(tagSet, length, id);
    values[tag].values()[0] =
        valueLength < 0 ? null : readers[tag].read(tagSet.array(), tagSet.position(), valueLength);
    return values[tag];
  }
}
