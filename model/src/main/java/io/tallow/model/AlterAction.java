package io.tallow.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import java.util.List;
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

  /** Gives a column a type that holds all of its old one's values. */
  @Since(5)
  record WidenColumn(ColumnDefinition column) implements AlterAction {}

  @Since(5)
  record SetDefault(String column, Declaration.@Nullable Default byDefault)
      implements AlterAction {}

  @Since(5)
  record SetNotNull(String column, boolean notNull) implements AlterAction {}

  /** Gives the next value of the serial column, which must be past all that it has had. */
  @Since(6)
  record RestartSerial(String column, long next) implements AlterAction {}

  /**
   * See {@link TableDeclaration.Index}. Without a name, it gets the one that PostgreSQL would
   * choose.
   */
  @Since(5)
  record AddIndex(@Nullable String name, List<String> columns, boolean unique, boolean constraint)
      implements AlterAction {}

  @Since(5)
  record DropIndex(String name, boolean ifExists) implements AlterAction {}

  /** Only for a table that its block has made, and not yet filled. */
  @Since(5)
  record AddPrimaryKey(List<String> columns) implements AlterAction {}

  @Since(5)
  record NameKey(String name) implements AlterAction {}

  /** Without a column, it is the table's comment. */
  @Since(5)
  record SetComment(@Nullable String column, @Nullable String comment) implements AlterAction {}

  record SetTtl(long ttlNanos, @Since(value = 6, hint = true) @Nullable TtlOrigin origin)
      implements AlterAction {
    public SetTtl(long ttlNanos) {
      this(ttlNanos, TtlOrigin.TABLE);
    }
  }

  /**
   * Opens the times before {@link TableSchema#expiredBefore} to writes, once every region has
   * deleted its rows there. It does nothing if the table has since had more than columns added.
   *
   * @param newLimit if given, it replaces a refuted {@link ProvisionalExpiry}, whose rows show
   *     again
   */
  record ForgetExpired(
      long tableId, long additiveSince, @Since(value = 5, hint = true) @Nullable Long newLimit)
      implements AlterAction {}
}
