package io.tallow.engine.object;

import io.tallow.engine.codec.TextCodec;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** Steps forward through the entries that {@link FieldBlockWriter} wrote, and decodes them. */
final class FieldBlockReader {
  private final FieldKind kind;
  private final Decoders decoders;
  private final ByteSource block = new ByteSource();
  private int blockEnd;
  private int entryChunk;
  private int entryStart;
  private boolean sparse;
  private int seriesChunk;
  private int seriesPosition;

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
      long header = block.getUnsigned();
      entryChunk += (header & FieldBlockWriter.SKIPS) == 0 ? 1 : 1 + block.getCount();
      sparse = (header & FieldBlockWriter.SPARSE) != 0;
      entryStart = block.skip((int) (header >>> FieldBlockWriter.FLAG_BITS));
    }
    return entryChunk == chunk;
  }

  /** Appends the entry's samples from one row of its chunk up to another. */
  void read(ChunkTimes chunk, int firstRow, int endRow, Samples into) {
    int start = into.size;
    if (!sparse) {
      int wanted = chunk.rowCount() - firstRow;
      chunk.appendTimes(firstRow, endRow, into);
      decode(entryStart, chunk.rowCount(), wanted, into, start);
      return;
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
      return;
    }
    into.reserve(start + end - first);
    chunk.appendTimes(rows, first, end, into);
    decode(valuesStart, count, needed - first, into, start);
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

  /** Decodes an entry's newest values, and keeps the first of them, which have their times. */
  private void decode(int position, int count, int newest, Samples into, int start) {
    if (start + newest <= into.times.length) {
      decodeRange(position, count, into, start, start + newest);
      return;
    }
    // A scan of many fields in short windows must not keep a whole chunk of each.
    Samples all = decoders.samples(kind, newest);
    decodeRange(position, count, all, 0, newest);
    if (kind == FieldKind.TEXT) {
      System.arraycopy(all.texts, 0, into.texts, start, into.size - start);
    } else {
      System.arraycopy(all.numbers, 0, into.numbers, start, into.size - start);
    }
  }

  private void decodeRange(int position, int count, Samples into, int from, int to) {
    ByteSource source = decoders.source.moveTo(block.array(), position);
    switch (kind) {
      case DOUBLE -> decoders.doubles.decode(source, count, into.numbers, from, to);
      case INTEGER -> decoders.integers.decode(source, count, into.numbers, from, to);
      case TEXT -> TextCodec.decode(source, count, decoders.integers, into.texts, from, to);
    }
  }
}
