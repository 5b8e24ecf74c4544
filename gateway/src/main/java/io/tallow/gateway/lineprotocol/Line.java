package io.tallow.gateway.lineprotocol;

import io.tallow.model.ColumnType;
import io.tallow.model.batch.Cells;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest line of one table. The parser fills the same object again for that table's next line,
 * and expects the same names in the same order: its tags, then its fields.
 */
public final class Line {
  private static final int INITIAL_SLOTS = 4;

  private final Name table;
  private final int tableNumber;
  private final byte[] body;
  private final Unescaped unescaped;

  Name[] names = new Name[0];
  ColumnType[] types = new ColumnType[0];

  /** A field's plain cell, as a batch holds it. With {@link Cells#NONE}, it is among the values. */
  int[] cells = new int[0];

  long[] values = new long[0];
  boolean hasOnlyCells;

  /** The table whose line followed this table's last time. */
  @Nullable Line successor;

  int repeatedTags;
  private int tagCount;
  private int count;
  private long time;
  private boolean reshaped = true;

  /** The tags in this many first slots are known to differ. */
  private int distinctTags;

  Line(Name table, int tableNumber, Body body, Unescaped unescaped, @Nullable LineShape expected) {
    this.table = table;
    this.tableNumber = tableNumber;
    this.body = body.bytes();
    this.unescaped = unescaped;
    if (expected == null) {
      grow();
    } else {
      count = expected.names.length;
      tagCount = expected.tagCount;
      distinctTags = tagCount;
      names = expected.names.clone();
      types = expected.types.clone();
      values = new long[count];
      cells = new int[count];
      reshaped = false;
    }
  }

  public Name table() {
    return table;
  }

  /** Numbers the request's tables from 0, in the order of their first lines. */
  public int tableNumber() {
    return tableNumber;
  }

  /**
   * False if the names and types are those of this table's last accepted line, or at first of its
   * expected shape.
   */
  public boolean isReshaped() {
    return reshaped;
  }

  /** The slots below this hold tags. */
  public int tagCount() {
    return tagCount;
  }

  /** So many first tags are the same as in the line that the sink took just before this one. */
  public int repeatedTags() {
    return repeatedTags;
  }

  /** The number of tags and fields. */
  public int count() {
    return count;
  }

  public long time() {
    return time;
  }

  public Name name(int slot) {
    return names[slot];
  }

  public ColumnType type(int slot) {
    return types[slot];
  }

  /** By slot, each field's plain cell, or {@link Cells#NONE}. The caller must not change them. */
  public int[] cells() {
    return cells;
  }

  /** Whether every field has a cell. */
  public boolean hasOnlyCells() {
    return hasOnlyCells;
  }

  public double real(int slot) {
    return Double.longBitsToDouble(
        cells[slot] == Cells.NONE ? values[slot] : Cells.doubleBits(cells[slot]));
  }

  /** An integer, or a boolean as 0 or 1. */
  public long bits(int slot) {
    return cells[slot] == Cells.NONE ? values[slot] : Cells.plainMantissa(cells[slot]);
  }

  public byte[] textBytes(int slot) {
    return values[slot] < 0 ? unescaped.bytes() : body;
  }

  public int textOffset(int slot) {
    return (int) (values[slot] >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  public int textLength(int slot) {
    return (int) values[slot];
  }

  /** Packs the place of a text, which is in the body unless it had escapes. */
  static long text(boolean isUnescaped, int offset, int length) {
    return (isUnescaped ? Long.MIN_VALUE : 0) | ((long) offset << Integer.SIZE) | length;
  }

  void grow() {
    int old = names.length;
    int slots = Math.clamp(2L * old, INITIAL_SLOTS, LineParser.MAX_VALUES_IN_LINE);
    names = Arrays.copyOf(names, slots);
    types = Arrays.copyOf(types, slots);
    values = Arrays.copyOf(values, slots);
    cells = Arrays.copyOf(cells, slots);
    Arrays.fill(names, old, slots, Name.UNSEEN);
    Arrays.fill(types, old, slots, ColumnType.DOUBLE);
  }

  void rename(int slot, Name name) {
    names[slot] = name;
    distinctTags = Math.min(distinctTags, slot);
    reshaped = true;
  }

  void setType(int slot, ColumnType type) {
    if (types[slot] != type) {
      types[slot] = type;
      reshaped = true;
    }
  }

  void finish(int newTagCount, int newCount, long newTime) {
    reshaped |= newTagCount != tagCount || newCount != count;
    tagCount = newTagCount;
    count = newCount;
    time = newTime;
    if (tagCount > Math.max(1, distinctTags)) {
      requireDistinctTags();
      distinctTags = tagCount;
    }
  }

  void accepted() {
    reshaped = false;
  }

  private void requireDistinctTags() {
    Set<String> seen = new HashSet<>();
    for (int slot = 0; slot < tagCount; slot++) {
      if (!seen.add(names[slot].text())) {
        throw new BadLine("tag '" + names[slot].text() + "' appears twice");
      }
    }
  }
}
