package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement puts rows. With no columns named, values go to the table's columns in order.
 */
public record Into(TableName table, List<Name> columns, @Nullable OnConflict onConflict) {
  /**
   * What the statement expects of a row whose key exists. With no updates it is DO NOTHING.
   *
   * @param key the columns in its parentheses, if it has any
   */
  public record OnConflict(List<Name> key, @Nullable Name constraint, List<Update> updates) {}

  /** A column that is set to its new value, in one case only unless that is NULL. */
  public record Update(Name column, boolean unlessNull) {}
}
