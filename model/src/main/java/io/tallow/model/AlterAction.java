package io.tallow.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One part of an ALTER TABLE statement. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface AlterAction {
  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements AlterAction {}

  record DropColumn(String column, boolean ifExists) implements AlterAction {}

  record RenameColumn(String column, String newName) implements AlterAction {}

  record RenameTable(String newName) implements AlterAction {}

  record SetTtl(long ttlNanos) implements AlterAction {}
}
