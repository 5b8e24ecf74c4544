package io.tallow.model.batch;

import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds the rows that one request brings for one region.
 *
 * <p>A batch is a version byte, the first tag's column id, and rows. A row is its tag set, its time
 * as a difference from the row before, the number of its shape, and its {@link Cells}. A shape is a
 * list of field codes, spelled out after its number the first time that the batch uses it.
 */
public final class RowBatchWriter {
  static final int VERSION = 1;

  /** The version of a batch that uses {@link #SAME_TAGS}. */
  static final int VERSION_WITH_REPEATS = 2;

  /** The version of a batch that may also have float {@link Cells}. */
  static final int VERSION_WITH_FLOAT_CELLS = 3;

  /** In place of a tag set's length: those of the row before. No tag set is one byte long. */
  static final int SAME_TAGS = 1;

  /** What a memtable adds to a row that begins a series: many times a narrow row's own size. */
  static final int MOST_OVERHEAD_PER_ROW = 128;

  private final ByteSink batch;
  private final ByteInterner shapes = new ByteInterner(0);
  private final ByteSink shape = new ByteSink(64);
  private int[] previousFields = new int[32];
  private int previousFieldCount = -1;
  private @Nullable RowBuilder previousRow;
  private int previousShape;
  private long previousTime;
  private int rowCount;
  private long sampleCount;

  /** Starts a batch, with room for the expected bytes. */
  public RowBatchWriter(int firstTagId, int expectedBytes) {
    this(firstTagId, new ByteSink(expectedBytes));
  }

  /** Starts a batch in an empty sink, which is free again after {@link #toBytes}. */
  public RowBatchWriter(int firstTagId, ByteSink sink) {
    batch = sink;
    batch.putByte(VERSION);
    batch.putSigned(firstTagId);
  }

  /** Copies a row in. Later rows win over earlier ones of the same series and time. */
  public void append(RowBuilder row, long time) {
    if (row.mayHaveFloatCells) {
      raiseVersionTo(VERSION_WITH_FLOAT_CELLS);
    }
    appendTags(row);
    batch.putSigned(time - previousTime);
    previousTime = time;
    int count = row.fieldCount;
    if (count == previousFieldCount && hasPreviousFields(row.fields, count)) {
      batch.putUnsigned(previousShape);
    } else {
      appendOtherShape(row.fields, count);
    }
    batch.putUnsigned(row.tail.size());
    byte[] bytes = batch.reserve(count * Cells.BYTES);
    int start = batch.size();
    for (int i = 0; i < count; i++) {
      Bytes.putInt(bytes, start + i * Cells.BYTES, row.cells[i]);
    }
    batch.resize(start + count * Cells.BYTES);
    if (row.tail.size() > 0) {
      batch.put(row.tail);
    }
    rowCount++;
    sampleCount += count;
  }

  @SuppressWarnings("ReferenceEquality")
  private void appendTags(RowBuilder row) {
    if (row.sameTagsAs == this && row == previousRow) {
      raiseVersionTo(VERSION_WITH_REPEATS);
      batch.putUnsigned(SAME_TAGS);
    } else {
      batch.putSized(row.tags);
      row.sameTagsAs = this;
      previousRow = row;
    }
  }

  private void raiseVersionTo(int version) {
    batch.array()[0] = (byte) Math.max(batch.array()[0], version);
  }

  private boolean hasPreviousFields(int[] fields, int count) {
    return count == 1
        ? fields[0] == previousFields[0]
        : Arrays.equals(fields, 0, count, previousFields, 0, count);
  }

  private void appendOtherShape(int[] fields, int count) {
    shape.clear();
    shape.putUnsigned(count);
    for (int i = 0; i < count; i++) {
      shape.putUnsigned(fields[i]);
    }
    int known = shapes.size();
    previousShape = shapes.intern(shape.array(), 0, shape.size());
    batch.putUnsigned(previousShape);
    if (previousShape == known) {
      batch.putSized(shape);
    }
    if (count > previousFields.length) {
      previousFields = new int[fields.length];
    }
    System.arraycopy(fields, 0, previousFields, 0, count);
    previousFieldCount = count;
  }

  /** Returns the bytes of the batch so far. */
  public int size() {
    return batch.size();
  }

  /** Returns about the most memory that the rows so far can take in a region. */
  public long weight() {
    return batch.size() + (long) MOST_OVERHEAD_PER_ROW * rowCount;
  }

  public int rowCount() {
    return rowCount;
  }

  public long sampleCount() {
    return sampleCount;
  }

  public byte[] toBytes() {
    return batch.toArray();
  }
}
