package io.tallow.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/** One part of an ALTER TABLE statement. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface AlterAction {
  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements AlterAction {}

  /** To cascade is to drop the views that use the column too. */
  record DropColumn(String column, boolean ifExists, boolean cascade) implements AlterAction {
    public DropColumn(String column, boolean ifExists) {
      this(column, ifExists, false);
    }
  }

  record RenameColumn(String column, String newName) implements AlterAction {}

  record RenameTable(String newName) implements AlterAction {}

  /** Gives a column a type that holds all of its old one's values, and stores them alike. */
  @Since(5)
  record WidenColumn(ColumnDefinition column) implements AlterAction {}

  @Since(5)
  record SetComment(String column, @Nullable String comment) implements AlterAction {}

  record SetTtl(long ttlNanos) implements AlterAction {}

  /**
   * Opens the times before {@link TableSchema#expiredBefore} to writes, once every region has
   * deleted its rows there. It does nothing if the table has since had more than columns added.
   */
  record ForgetExpired(long tableId, long additiveSince) implements AlterAction {}
}
