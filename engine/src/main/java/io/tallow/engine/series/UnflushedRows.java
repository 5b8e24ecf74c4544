package io.tallow.engine.series;

import io.tallow.model.KeyRange;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A memtable's rows as of one moment, for any thread. Readers get them only through cursors, and so
 * know nothing of how they are held.
 */
public interface UnflushedRows {
  /** The mark before any row. */
  int START = 0;

  /** A full window of rows of this size takes a few megabytes. */
  int ORDINARY_ROW_BYTES = 2048;

  Extent extent();

  /** Returns about what share of the series a scan of a range touches. */
  double shareOf(KeyRange keys);

  /** Cuts a range into at most so many, with about equally many series each. */
  List<KeyRange> divide(KeyRange range, int count);

  /** Groups the series of a range as an object would. Each is taken to have average rows. */
  Stream<Extent> stripesIn(KeyRange range);

  /** Takes what to charge before the cursor makes room for the rows of a long series. */
  SeriesSource open(Selection selection, LongConsumer charge);

  /** Returns how far these rows reach. Later views of one memtable have greater marks. */
  int mark();

  /** Opens only the series that have a row after a mark, with all their rows. */
  SeriesSource openWrittenSince(int mark, Selection selection);

  /** Adds the code of every field that some row has. */
  void collectFields(BitSet fields);
}
