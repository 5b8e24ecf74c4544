package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregator;
import java.util.Arrays;
import java.util.List;

/** The tags of the current series, as one row for expressions. Its vectors are reused. */
final class SeriesTags implements Rows {
  private final List<Integer> ids;
  private final Vector.Texts[] values;
  private final TextReader[] readers;
  private final ByteSource tagSet = new ByteSource();
  private final ByteSink earlier = new ByteSink(64);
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
    moveTo(series.tagBytes(), series.tagOffset(), series.tagLength());
  }

  void moveTo(byte[] bytes, int tagOffset, int tagLength) {
    offset = tagOffset;
    length = tagLength;
    tagSet.moveTo(bytes, offset);
  }

  /** Numbers the series' key in an aggregator whose plain keys read only tags. */
  int keyIn(Aggregator aggregator) {
    List<Expression> keys = aggregator.plainKeys();
    Vector[] key = new Vector[keys.size()];
    for (int i = 0; i < key.length; i++) {
      key[i] = Evaluator.evaluate(keys.get(i), this);
    }
    return aggregator.keyOf(key);
  }

  /**
   * Tells whether some tags have the same values as at the previous call, which named the same
   * ones.
   */
  boolean areAsBefore(int[] some) {
    boolean areSame = true;
    int end = 0;
    for (int id : some) {
      tagSet.moveTo(offset);
      int found = SeriesKey.findTag(tagSet, length, id);
      int from = found < 0 ? 0 : tagSet.position();
      int bytes = Math.max(0, found);
      int start = end + Integer.BYTES;
      areSame =
          areSame
              && start <= earlier.size()
              && Bytes.getInt(earlier.array(), end) == found
              && Arrays.equals(
                  earlier.array(), start, start + bytes, tagSet.array(), from, from + bytes);
      if (!areSame) {
        earlier.resize(end);
        earlier.putInt(found);
        earlier.put(tagSet.array(), from, bytes);
      }
      end = start + bytes;
    }
    return areSame;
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
