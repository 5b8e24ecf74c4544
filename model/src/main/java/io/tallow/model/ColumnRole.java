package io.tallow.model;

/** What a column does in its table. Tags and time identify a row. */
public enum ColumnRole {
  TIME,
  TAG,
  FIELD
}
