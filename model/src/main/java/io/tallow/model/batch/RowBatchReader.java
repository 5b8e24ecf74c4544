package io.tallow.model.batch;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import java.util.Arrays;

/** Steps through the rows of a batch. Offsets refer to the batch's own array. */
public final class RowBatchReader {
  private final ByteSource batch;
  private final int firstTagId;
  private int[] shapeOffsets = new int[4];
  private int[] shapeLengths = new int[4];
  private int[] fieldCounts = new int[4];
  private int shapeCount;

  private int tagsOffset;
  private int tagsLength;
  private boolean repeatsTags;
  private long time;
  private int shape;
  private int cellsOffset;

  public RowBatchReader(byte[] bytes) {
    batch = new ByteSource(bytes, 0);
    int version = batch.getByte();
    if (version < RowBatchWriter.VERSION || version > RowBatchWriter.VERSION_WITH_FLOAT_CELLS) {
      throw new TallowException(ErrorCode.CORRUPT, "unknown row batch version " + version);
    }
    firstTagId = (int) batch.getSigned();
  }

  /** Returns a finished batch's {@link RowBatchWriter#weight}. */
  public static long weightOf(byte[] bytes) {
    long weight = bytes.length;
    for (RowBatchReader rows = new RowBatchReader(bytes); rows.next(); ) {
      weight += RowBatchWriter.MOST_OVERHEAD_PER_ROW;
    }
    return weight;
  }

  /** Decodes a shape's bytes into its field codes, in the order of the cells. */
  public static int[] fieldsOfShape(byte[] bytes, int offset) {
    ByteSource source = new ByteSource(bytes, offset);
    int[] fields = new int[source.getCount()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = source.getCount();
    }
    return fields;
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    if (batch.position() == batch.array().length) {
      return false;
    }
    int length = batch.getCount();
    repeatsTags = length == RowBatchWriter.SAME_TAGS;
    if (!repeatsTags) {
      tagsLength = length;
      tagsOffset = batch.skip(length);
    }
    time += batch.getSigned();
    shape = batch.getCount();
    if (shape == shapeCount) {
      readShape();
    }
    int tailLength = batch.getCount();
    cellsOffset = batch.skip(fieldCounts[shape] * Cells.BYTES + tailLength);
    return true;
  }

  private void readShape() {
    if (shapeCount == fieldCounts.length) {
      shapeOffsets = Arrays.copyOf(shapeOffsets, shapeCount * 2);
      shapeLengths = Arrays.copyOf(shapeLengths, shapeCount * 2);
      fieldCounts = Arrays.copyOf(fieldCounts, shapeCount * 2);
    }
    shapeLengths[shapeCount] = batch.getCount();
    shapeOffsets[shapeCount] = batch.position();
    fieldCounts[shapeCount] = batch.getCount();
    batch.moveTo(shapeOffsets[shapeCount] + shapeLengths[shapeCount]);
    shapeCount++;
  }

  /**
   * Makes a builder hold this row, ready to be appended to another batch. It must hold the row
   * before, if there is one.
   */
  public void copyTo(RowBuilder row) {
    byte[] bytes = batch.array();
    if (repeatsTags) {
      row.clearFields();
    } else {
      row.clear();
      row.tags.put(bytes, tagsOffset, tagsLength);
    }
    row.mayHaveFloatCells = bytes[0] == RowBatchWriter.VERSION_WITH_FLOAT_CELLS;
    int[] fields = fieldsOfShape(bytes, shapeOffset());
    for (int i = 0; i < fields.length; i++) {
      row.add(fields[i], Bytes.getInt(bytes, cellsOffset + i * Cells.BYTES));
    }
    int tail = cellsOffset + fields.length * Cells.BYTES;
    row.tail.put(bytes, tail, batch.position() - tail);
  }

  public int firstTagId() {
    return firstTagId;
  }

  /** Returns true only if the row is of the same series as the one before. */
  public boolean repeatsTags() {
    return repeatsTags;
  }

  public int tagsOffset() {
    return tagsOffset;
  }

  public int tagsLength() {
    return tagsLength;
  }

  public long time() {
    return time;
  }

  /** Returns the number of the row's shape. Shapes are numbered from 0 as they first appear. */
  public int shape() {
    return shape;
  }

  public int shapeOffset() {
    return shapeOffsets[shape];
  }

  public int shapeLength() {
    return shapeLengths[shape];
  }

  public int fieldCount() {
    return fieldCounts[shape];
  }

  public int cellsOffset() {
    return cellsOffset;
  }

  /** Returns the length of the cells and their tail. */
  public int cellsLength() {
    return batch.position() - cellsOffset;
  }
}
