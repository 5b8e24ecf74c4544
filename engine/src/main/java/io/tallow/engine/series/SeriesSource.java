package io.tallow.engine.series;

import io.tallow.engine.codec.Digits;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A cursor over the selected series of one memtable or object, in order of key and then of tag set.
 * Times given to it lie within its selection.
 */
public abstract class SeriesSource {
  /** Stands for a field, to read the times of the rows themselves. */
  public static final int ROW_TIMES = -1;

  private static final byte[] NO_TAGS = {};

  private long key;
  private byte[] tagBytes = NO_TAGS;
  private int tagOffset;
  private int tagLength;

  /** Moves to the next series, if there is one. */
  public abstract boolean next();

  /** Returns false if it is plain that the series has no row between two times, both included. */
  public abstract boolean mayHold(long minTime, long maxTime);

  /** Returns a time up to which this source has about so many rows, from {@code minTime}. */
  public abstract long windowEnd(long minTime, int rows);

  /** Returns a time up to which a field takes about so many bytes at most, from {@code minTime}. */
  public long partEnd(int field, long minTime, long bytes) {
    return windowEnd(minTime, 1);
  }

  /**
   * Adds the fields, of so many, that the series may have in a window which was just begun. A table
   * can have thousands, of which each series has a few.
   */
  public void collectFields(long minTime, long maxTime, int count, BitSet into) {
    into.set(0, count);
  }

  /** Appends a field's samples between two times, both included, oldest first. */
  public abstract void read(int field, long minTime, long maxTime, Samples into);

  /**
   * Appends a double field's samples as {@link Digits}, and returns their form. If that is {@link
   * Digits#NONE}, it may have appended anything.
   */
  public int readDigits(int field, long minTime, long maxTime, Samples into) {
    return Digits.NONE;
  }

  /** Appends only the last of a field's samples, if there is one. */
  public abstract void readLast(int field, long minTime, long maxTime, Samples into);

  /** Returns a time, no earlier than the given one, before which the series has no further row. */
  public long noRowUntil(long minTime) {
    return mayHold(minTime, Long.MAX_VALUE) ? minTime : Long.MAX_VALUE;
  }

  /** Hands on its first chunks from a time on, for as long as they end by another time. */
  public void addWholeChunks(long minTime, long maxTime, ChunkSink sink) {}

  /** Tells an object from a memtable. */
  public abstract boolean isStored();

  /** Returns how many stored blocks this cursor has opened. */
  public abstract int blocksOpened();

  protected final void setSeries(long newKey, byte[] bytes, int offset, int length) {
    key = newKey;
    tagBytes = bytes;
    tagOffset = offset;
    tagLength = length;
  }

  /** Returns the memory of the long texts that it has read uncharged since the last call. */
  public long takeTextBytes() {
    return 0;
  }

  public final long key() {
    return key;
  }

  public final byte[] tagBytes() {
    return tagBytes;
  }

  public final int tagOffset() {
    return tagOffset;
  }

  public final int tagLength() {
    return tagLength;
  }

  public final byte[] copyOfTags() {
    return Arrays.copyOfRange(tagBytes, tagOffset, tagOffset + tagLength);
  }

  /** Compares the current series with another. */
  public final int compareSeries(long otherKey, byte[] bytes, int offset, int length) {
    return key != otherKey
        ? Long.compare(key, otherKey)
        : Arrays.compare(
            tagBytes, tagOffset, tagOffset + tagLength, bytes, offset, offset + length);
  }
}
