package io.tallow.model.batch;

import java.util.List;

/** How a field's values are stored. A column keeps one kind for life. */
public enum FieldKind {
  DOUBLE(0),
  /** Any 64 bits: signed, unsigned, a time, or a boolean as 0 or 1. */
  INTEGER(1),
  TEXT(2);

  private static final List<FieldKind> BY_CODE = List.of(DOUBLE, INTEGER, TEXT);
  private static final int BITS = 2;

  private final int code;

  FieldKind(int code) {
    this.code = code;
  }

  /** Packs a column id and this kind into a field code. Codes sort as their ids do. */
  public int field(int columnId) {
    return columnId << BITS | code;
  }

  public static FieldKind of(int field) {
    return BY_CODE.get(field & ((1 << BITS) - 1));
  }

  public static int columnId(int field) {
    return field >>> BITS;
  }
}
