package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement. */
public sealed interface Statement
    permits Query, Definition, SessionCommand, Statement.Insert, Statement.Explain, Statement.Show {
  /** With no columns named, the values go to the table's columns in order. */
  record Insert(TableName table, List<Name> columns, List<List<Syntax>> rows)
      implements Statement {}

  record Explain(Query query, boolean analyze) implements Statement {}

  /** A statement that lists part of the catalog. */
  sealed interface Show extends Statement {}

  record ShowDatabases() implements Show {}

  record ShowTables(@Nullable Name database) implements Show {}

  record ShowColumns(TableName table) implements Show {}

  record ShowCreateTable(TableName table) implements Show {}
}
