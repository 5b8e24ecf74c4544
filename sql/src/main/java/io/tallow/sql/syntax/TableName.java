package io.tallow.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's name.
 *
 * @param qualifier a database, "system" or "information_schema"; null for the session's database
 */
public record TableName(@Nullable Name qualifier, Name name) {
  /** From {@code table}, {@code qualifier.table} or {@code database.public.table}. */
  public static TableName of(List<Name> parts) {
    List<Name> qualifiers = new ArrayList<>(parts.subList(0, parts.size() - 1));
    if (!qualifiers.isEmpty() && qualifiers.getLast().text().equals("public")) {
      qualifiers.removeLast();
    }
    if (qualifiers.size() > 1) {
      throw Errors.syntax("improper qualified name (too many dotted names) for " + parts.getLast());
    }
    return new TableName(qualifiers.isEmpty() ? null : qualifiers.getFirst(), parts.getLast());
  }

  /** How a view knows a table that its query names. */
  public String spelling() {
    return (qualifier == null ? "" : qualifier + ".") + name;
  }

  public boolean isIn(String schema) {
    return qualifier != null && qualifier.text().equals(schema);
  }
}
