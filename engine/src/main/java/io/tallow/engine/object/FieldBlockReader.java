package io.tallow.engine.object;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.codec.TextCodec;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.Summary;
import java.util.Arrays;

/** Steps forward through the entries that {@link FieldBlockWriter} wrote, and decodes them. */
final class FieldBlockReader {
  private static final int CACHE_LINE = 64;
  private static final int TOUCHED_BYTES = 2048;
  private static final int LARGE_ENTRY_BYTES = 512;

  private final FieldKind kind;
  private final Decoders decoders;
  private final ByteSource block = new ByteSource();
  private int blockEnd;
  private int entryChunk;
  private int entryStart;
  private boolean sparse;
  private int seriesChunk;
  private int seriesPosition;
  private int touchedUntil;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  FieldBlockReader(FieldKind kind, Decoders decoders) {
    this.kind = kind;
    this.decoders = decoders;
  }

  void open(byte[] page, int start, int end) {
    block.moveTo(page, start);
    blockEnd = end;
    entryChunk = -1;
    seriesChunk = -1;
    seriesPosition = start;
    entryStart = start;
    touchedUntil = start + 1;
  }

  /** Stands on a chunk's entry, if it has one. It may go back as far as {@code firstChunk}. */
  boolean seek(int chunk, int firstChunk) {
    if (entryChunk > chunk && seriesChunk < chunk) {
      entryChunk = seriesChunk;
      block.moveTo(seriesPosition);
    }
    while (entryChunk < chunk && block.position() < blockEnd) {
      if (entryChunk < firstChunk) {
        seriesChunk = entryChunk;
        seriesPosition = block.position();
      }
      if (block.position() >= touchedUntil && block.position() - entryStart < LARGE_ENTRY_BYTES) {
        touchAhead();
      }
      long header = block.getUnsigned();
      entryChunk += (header & FieldBlockWriter.SKIPS) == 0 ? 1 : 1 + block.getCount();
      sparse = (header & FieldBlockWriter.SPARSE) != 0;
      entryStart = block.skip((int) (header >>> FieldBlockWriter.FLAG_BITS));
    }
    return entryChunk == chunk;
  }

  /** Tells whether any of a series' chunks has an entry. */
  boolean hasEntryIn(int firstChunk, int endChunk) {

    return seek(firstChunk, firstChunk) || (entryChunk > firstChunk && entryChunk < endChunk);
  }

  /**
   * Each entry's header says where the next is, so stepping over them waits for memory every time.
   * Touching the next cache lines first overlaps those waits.
   */
  private void touchAhead() {
    byte[] page = block.array();
    touchedUntil = Math.min(blockEnd, block.position() + TOUCHED_BYTES);
    int sum = 0;
    for (int at = block.position(); at < touchedUntil; at += CACHE_LINE) {
      sum += page[at];
    }
    touched = sum;
  }

  /** Appends the entry's samples from one row of its chunk up to another. */
  void read(ChunkTimes chunk, int firstRow, int endRow, Samples into) {
    var _ = read(chunk, firstRow, endRow, false, into);
  }

  /** Appends them as {@link Digits}, and returns their form. */
  int readDigits(ChunkTimes chunk, int firstRow, int endRow, Samples into) {
    return firstRow < endRow ? read(chunk, firstRow, endRow, true, into) : Digits.EMPTY;
  }

  private int read(ChunkTimes chunk, int firstRow, int endRow, boolean asDigits, Samples into) {
    int start = into.size;
    if (!sparse) {
      int wanted = chunk.rowCount() - firstRow;
      chunk.appendTimes(firstRow, endRow, into);
      return decode(entryStart, chunk.rowCount(), wanted, asDigits, into, start);
    }
    ByteSource source = decoders.source.moveTo(block.array(), entryStart);
    int count = source.getCount();
    int needed = Math.min(count, chunk.rowCount() - firstRow);
    long[] rows = decoders.rowNumbers(needed);
    decoders.integers.decodeSized(source, count, rows, 0, needed);
    int valuesStart = source.position();
    int first = positionOf(rows, needed, firstRow);
    int end = positionOf(rows, needed, endRow);
    if (first == end) {
      return Digits.EMPTY;
    }
    into.reserve(start + end - first);
    chunk.appendTimes(rows, first, end, into);
    return decode(valuesStart, count, needed - first, asDigits, into, start);
  }

  /** Reads the summary of an entry of doubles. Returns false if it has none. */
  boolean readSummary(ChunkTimes chunk, Summary into) {
    int count = moveToValues(chunk);
    boolean isStored = StoredSummary.isAt(decoders.source);
    if (isStored) {
      StoredSummary.read(decoders.source, count, decoders, into);
    }
    return isStored;
  }

  /** Gives the same summary as its writer would have. Returns false if there can be none. */
  boolean computeSummary(ChunkTimes chunk, boolean withBounds, Summary into) {
    int count = moveToValues(chunk);
    long[] values = decoders.numbers(count);
    var _ = decodeNumbers(decoders.source, count, false, values, 0, count);
    if (withBounds) {
      into.setBounds(values, 0, count);
    }
    return into.setSum(values, 0, count);
  }

  /** Returns how many values the entry has. */
  private int moveToValues(ChunkTimes chunk) {
    ByteSource source = decoders.source.moveTo(block.array(), entryStart);
    if (!sparse) {
      return chunk.rowCount();
    }
    int count = source.getCount();
    source.skip(source.getCount());
    return count;
  }

  private static int positionOf(long[] rows, int count, int row) {
    int found = Arrays.binarySearch(rows, 0, count, row);
    return found < 0 ? ~found : found;
  }

  /** Returns the last row of the chunk that the entry has a value for. */
  int lastRow(ChunkTimes chunk) {
    if (!sparse) {
      return chunk.rowCount() - 1;
    }
    ByteSource source = decoders.source.moveTo(block.array(), entryStart);
    long[] rows = decoders.rowNumbers(1);
    decoders.integers.decodeSized(source, source.getCount(), rows, 0, 1);
    return (int) rows[0];
  }

  /** Returns the row up to which, from another on, the entry has about so many bytes of texts. */
  int endOfTexts(ChunkTimes chunk, int firstRow, long bytes) {
    if (kind != FieldKind.TEXT) {
      return chunk.rowCount();
    }
    ByteSource source = decoders.source.moveTo(block.array(), entryStart);
    int count = sparse ? source.getCount() : chunk.rowCount();
    long[] rows = decoders.rowNumbers(count);
    if (sparse) {
      decoders.integers.decodeSized(source, count, rows, 0, count);
    } else {
      Arrays.setAll(rows, row -> row);
    }
    long fitting = Math.max(1, count * bytes / Math.max(1, TextCodec.plainLength(source)));
    long end = positionOf(rows, count, firstRow) + fitting;
    return end < count ? (int) rows[(int) end] : chunk.rowCount();
  }

  /** Decodes an entry's newest values, and keeps the first of them, which have their times. */
  private int decode(
      int position, int count, int newest, boolean asDigits, Samples into, int start) {
    ByteSource source = decoders.source.moveTo(block.array(), position);
    if (kind == FieldKind.TEXT) {
      TextCodec.decode(source, count, newest, decoders.integers, into.texts, start, into.size);
      return Digits.NONE;
    } else if (start + newest <= into.times.length) {
      return decodeNumbers(source, count, asDigits, into.numbers, start, start + newest);
    }
    // A scan of many fields in short windows must not keep a whole chunk of each.
    long[] all = decoders.numbers(newest);
    int form = decodeNumbers(source, count, asDigits, all, 0, newest);
    System.arraycopy(all, 0, into.numbers, start, into.size - start);
    return form;
  }

  private int decodeNumbers(
      ByteSource source, int count, boolean asDigits, long[] into, int from, int to) {
    if (kind == FieldKind.DOUBLE) {
      StoredSummary.skip(source);
    }
    if (asDigits) {
      return decoders.doubles.decodeDigits(source, count, into, from, to);
    } else if (kind == FieldKind.DOUBLE) {
      decoders.doubles.decode(source, count, into, from, to);
    } else {
      decoders.integers.decode(source, count, into, from, to);
    }
    return Digits.NONE;
  }
}
