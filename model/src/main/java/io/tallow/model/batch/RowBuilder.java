package io.tallow.model.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.expression.NullMark;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One row on its way into a batch. A parser keeps one and fills it again for each line, so a line
 * that turns out bad leaves nothing behind.
 *
 * <p>Tags and fields may come in any order. A null is simply not given. A row may have no fields.
 * If a field is given twice, the later value wins. Text must be valid UTF-8.
 */
public final class RowBuilder {
  private static final int ROUND_TRIP_SCALE = 3;

  final ByteSink tags = new ByteSink(128);
  final ByteSink tail = new ByteSink(64);
  int[] fields = new int[32];
  int[] cells = new int[32];
  int fieldCount;

  /** Whether a field may be in a float cell. */
  boolean mayHaveFloatCells;

  private final boolean makesFloatCells;
  private final SeriesKey seriesKey = new SeriesKey();
  private int[] tagIds = new int[8];
  private int[] tagStarts = new int[8];
  private int tagCount;
  private boolean keyed;
  private int keyedByTag;
  private long key;
  private boolean knowsRange;
  private int rangeByTag;
  private long rangeStart;

  /** The batch whose last row came from this builder, if the tags are still those of that row. */
  @Nullable RowBatchWriter sameTagsAs;

  /** Makes rows that every release can read. */
  public RowBuilder() {
    this(false);
  }

  /** Takes whether all who will read its rows know float {@link Cells}. */
  public RowBuilder(boolean makesFloatCells) {
    this.makesFloatCells = makesFloatCells;
  }

  public void clear() {
    tags.clear();
    tagCount = 0;
    knowsRange = false;
    tagsChanged();
    clearFields();
  }

  /**
   * Starts a row whose first tags have these columns, and the values that they had in the last row.
   * Gives how many of those it has kept. The others must be added again.
   */
  public int clearAllBut(int[] columnIds, int count) {
    int kept = 0;
    while (kept < count && kept < tagCount && tagIds[kept] == columnIds[kept]) {
      kept++;
    }
    if (kept < tagCount) {
      knowsRange &= rangeByTag < tagIds[kept];
      tags.resize(tagStarts[kept]);
      tagCount = kept;
      tagsChanged();
    }
    clearFields();
    return kept;
  }

  /** Returns about the bytes that the row takes in a batch. */
  public int size() {
    return tags.size() + fieldCount * Cells.BYTES + tail.size();
  }

  /** Starts another row of the same series. */
  public void clearFields() {
    tail.clear();
    fieldCount = 0;
    mayHaveFloatCells = false;
  }

  /** Adds a tag. Returns false, and changes nothing, if the row has that tag already. */
  public boolean tag(int columnId, byte[] value, int offset, int length) {
    int rank = tagCount;
    while (rank > 0 && tagIds[rank - 1] > columnId) {
      rank--;
    }
    if (rank > 0 && tagIds[rank - 1] == columnId) {
      return false;
    }
    if (tagCount == tagIds.length) {
      tagIds = Arrays.copyOf(tagIds, tagCount * 2);
      tagStarts = Arrays.copyOf(tagStarts, tagCount * 2);
    }
    tagIds[tagCount] = columnId;
    tagStarts[tagCount] = tags.size();
    tags.putNumberAndSized(columnId, value, offset, length);
    if (rank < tagCount) {
      moveLastTagTo(rank);
    }
    tagCount++;
    knowsRange &= columnId != rangeByTag;
    tagsChanged();
    return true;
  }

  public boolean tag(int columnId, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return tag(columnId, bytes, 0, bytes.length);
  }

  private void tagsChanged() {
    keyed = false;
    sameTagsAs = null;
  }

  private void moveLastTagTo(int rank) {
    int columnId = tagIds[tagCount];
    int length = tags.size() - tagStarts[tagCount];
    int target = tagStarts[rank];
    byte[] bytes = tags.reserve(length);
    System.arraycopy(bytes, target, bytes, target + length, tags.size() - target);
    System.arraycopy(bytes, tags.size(), bytes, target, length);
    for (int i = tagCount; i > rank; i--) {
      tagIds[i] = tagIds[i - 1];
      tagStarts[i] = tagStarts[i - 1] + length;
    }
    tagIds[rank] = columnId;
  }

  /** Returns the tags given so far, encoded as regions store them. */
  public byte[] tagSet() {
    return tags.toArray();
  }

  /** Returns the {@link SeriesKey} of the tags given so far. */
  public long key(int firstTagId) {
    if (!keyed || keyedByTag != firstTagId) {
      key = seriesKey.of(tags.array(), 0, tags.size(), firstTagId);
      keyedByTag = firstTagId;
      keyed = true;
    }
    return key;
  }

  /** Returns the first key of {@link SeriesKey#rangeOf} the row's first tag. It hashes no other. */
  public long rangeStart(int firstTagId) {
    if (!knowsRange || rangeByTag != firstTagId) {
      rangeStart = seriesKey.rangeStartOf(tags.array(), 0, tags.size(), firstTagId);
      rangeByTag = firstTagId;
      knowsRange = true;
    }
    return rangeStart;
  }

  /**
   * Adds the double nearest to mantissa / 10^decimals. Returns false, and adds nothing, if that has
   * too many digits: use {@link #doubleField} then, and for -0.0.
   */
  public boolean decimalField(int columnId, long mantissa, int decimals) {
    int cell = Cells.plainOrNone(mantissa, decimals);
    if (cell != Cells.NONE) {
      add(FieldKind.DOUBLE.field(columnId), cell);
    }
    return cell != Cells.NONE;
  }

  /** Adds a field by its code and its plain cell. That of an integer has no decimals. */
  public void plainField(int field, int cell) {
    add(field, cell);
  }

  /** Adds a range of such fields. */
  public void plainFields(int[] codes, int[] plainCells, int from, int to) {
    int count = fieldCount + to - from;
    if (to - from == 1) {
      add(codes[from], plainCells[from]);
      return;
    } else if (count > fields.length) {
      fields = Arrays.copyOf(fields, count * 2);
      cells = Arrays.copyOf(cells, count * 2);
    }
    System.arraycopy(codes, from, fields, fieldCount, to - from);
    System.arraycopy(plainCells, from, cells, fieldCount, to - from);
    fieldCount = count;
  }

  public void doubleField(int columnId, double value) {
    int cell = Cells.plainOf(value, ROUND_TRIP_SCALE);
    if (cell == Cells.NONE && makesFloatCells) {
      cell = Cells.floatOf(value);
      mayHaveFloatCells |= cell != Cells.NONE;
    }
    if (cell == Cells.NONE) {
      addInTail(FieldKind.DOUBLE.field(columnId));
      tail.putLong(Double.doubleToRawLongBits(value));
    } else {
      add(FieldKind.DOUBLE.field(columnId), cell);
    }
  }

  /** Adds a signed or unsigned integer, a time, or a boolean as 0 or 1. */
  public void integerField(int columnId, long value) {
    if (Cells.fits(value)) {
      add(FieldKind.INTEGER.field(columnId), (int) value << Cells.SCALE_BITS);
    } else {
      addInTail(FieldKind.INTEGER.field(columnId));
      tail.putLong(value);
    }
  }

  public void textField(int columnId, byte[] value, int offset, int length) {
    addInTail(FieldKind.TEXT.field(columnId));
    tail.putInt(length);
    tail.put(value, offset, length);
  }

  public void textField(int columnId, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    textField(columnId, bytes, 0, bytes.length);
  }

  /** Leaves out those of the chosen fields that hold a {@link NullMark}. */
  public void removeNullMarks(IntPredicate isChosen) {
    int kept = 0;
    for (int i = 0; i < fieldCount; i++) {
      if (!isNullMark(fields[i], cells[i]) || !isChosen.test(FieldKind.columnId(fields[i]))) {
        fields[kept] = fields[i];
        cells[kept++] = cells[i];
      }
    }
    fieldCount = kept;
  }

  boolean isNullMark(int field, int cell) {
    if (!Cells.isInTail(cell)) {
      return false;
    }
    byte[] bytes = tail.array();
    int offset = Cells.tailOffset(cell);
    return FieldKind.of(field) == FieldKind.TEXT
        ? new String(bytes, offset + Integer.BYTES, Bytes.getInt(bytes, offset), UTF_8)
            .equals(NullMark.TEXT)
        : Bytes.getLong(bytes, offset) == NullMark.BITS;
  }

  public BitSet fieldIds() {
    BitSet ids = new BitSet();
    for (int i = 0; i < fieldCount; i++) {
      ids.set(FieldKind.columnId(fields[i]));
    }
    return ids;
  }

  public int fieldCount() {
    return fieldCount;
  }

  private void addInTail(int field) {
    if (!Cells.fits(tail.size())) {
      throw new TallowException(ErrorCode.LIMIT_EXCEEDED, "a row is larger than 256 MiB");
    }
    add(field, tail.size() << Cells.SCALE_BITS | Cells.IN_TAIL);
  }

  void add(int field, int cell) {
    int index = fieldCount;
    if (index == fields.length) {
      fields = Arrays.copyOf(fields, index * 2);
      cells = Arrays.copyOf(cells, index * 2);
    }
    fields[index] = field;
    cells[index] = cell;
    fieldCount = index + 1;
  }
}
