package io.tallow.sql.api;

import io.tallow.model.Column;
import java.util.List;
import java.util.Set;

/** The rows of an INSERT, with other values in the same columns. */
public interface ChangedValues extends InsertedRows {
  InsertedRows rows();

  @Override
  default int size() {
    return rows().size();
  }

  @Override
  default Set<Column> columnsUsed() {
    return rows().columnsUsed();
  }

  @Override
  default long rowsBefore() {
    return rows().rowsBefore();
  }

  @Override
  default boolean areFromTables() {
    return rows().areFromTables();
  }

  @Override
  default List<Column> columnsOf(int row) {
    return rows().columnsOf(row);
  }
}
