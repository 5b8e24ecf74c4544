package io.tallow.sql.api;

import io.tallow.model.batch.RowBuilder;

/** The rows of an INSERT. */
public interface InsertedRows {
  int size();

  /** How many rows the same statement has stored already. */
  default long rowsBefore() {
    return 0;
  }

  /** Clears the builder, fills it with one row's tags and fields, and returns that row's time. */
  long fill(int row, RowBuilder builder);
}
