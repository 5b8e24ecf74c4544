package io.tallow.sql.syntax;

import java.util.ArrayList;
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
  public record OnConflict(List<Name> key, @Nullable Name constraint, List<Update> updates) {
    /** The same clause, for a statement that reads the rows which it changes. */
    public Modification.Conflict spelledOut(Name table) {
      List<Modification.Assignment> assignments = new ArrayList<>();
      for (Update update : updates) {
        Syntax given =
            new Syntax.ColumnName(
                new TableName(null, new Name("excluded", false)), update.column());
        Syntax stored = new Syntax.ColumnName(new TableName(null, table), update.column());
        assignments.add(
            new Modification.Assignment(
                update.column(),
                update.unlessNull() ? Syntax.Call.of("coalesce", List.of(given, stored)) : given));
      }
      return new Modification.Conflict(key, constraint, assignments, null);
    }
  }

  /** A column that is set to its new value, in one case only unless that is NULL. */
  public record Update(Name column, boolean unlessNull) {}
}
