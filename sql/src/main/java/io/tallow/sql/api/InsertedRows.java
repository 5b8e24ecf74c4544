package io.tallow.sql.api;

import io.tallow.model.Column;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.draft.CarriedRows;
import io.tallow.model.expression.Expression;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of an INSERT. */
public interface InsertedRows {
  int size();

  /** The columns that the statement's meaning rests on. A change to other fields spares it (S6). */
  Set<Column> columnsUsed();

  /** How many rows the same statement has stored already. */
  default long rowsBefore() {
    return 0;
  }

  /** False for Tallow's own copy of stored rows, which no quota may refuse. */
  default boolean areMetered() {
    return true;
  }

  /** Whether they were read from tables, which a truncation may since have emptied. */
  default boolean areFromTables() {
    return false;
  }

  /**
   * Whether their times have not been matched with the stored ones. The write then fails as stale,
   * and stores nothing, unless one region takes them all and finds no time to match.
   */
  default boolean hasUnmatchedTimes() {
    return false;
  }

  /**
   * The ids of the fields that a row clears by lacking them, or null. A write cannot clear, so it
   * gives {@link #takeBack} the rows of each region that may have such a value.
   */
  default int @Nullable [] clearedIds() {
    return null;
  }

  /** See {@link io.tallow.model.ColumnUse#nulledIds}. */
  default int @Nullable [] nulledIds() {
    return null;
  }

  /** Takes a row batch that the write leaves unstored. */
  default void takeBack(byte[] batch) {}

  /** Clears the builder, fills it with one row's tags and fields, and returns that row's time. */
  default long fill(int row, RowBuilder builder) {
    return CarriedRows.fill(columnsOf(row), valuesOf(row), builder);
  }

  /** The columns that a row has values for. */
  List<Column> columnsOf(int row);

  /** A row's values, by their position among those columns. */
  IntFunction<Expression.Constant> valuesOf(int row);
}
