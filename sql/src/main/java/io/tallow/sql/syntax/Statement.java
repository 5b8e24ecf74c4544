package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement. */
public sealed interface Statement
    permits Query,
        Definition,
        Modification,
        SessionCommand,
        Statement.Insert,
        Statement.InsertQuery,
        Statement.CopyIn,
        Statement.CopyOut,
        Statement.Explain,
        Statement.LockingQuery,
        Statement.Upkeep,
        Statement.Show {
  record Insert(Into into, List<List<Syntax>> rows) implements Statement {
    public TableName table() {
      return into.table();
    }
  }

  record InsertQuery(Into into, Query query) implements Statement {
    /** Whether it only lists values, some of which may come from subqueries. */
    public boolean listsValues() {
      return query.body() instanceof Body.Select select && select.from() == null;
    }

    /** Whether it lists values, and no clause can leave their row out. */
    public boolean listsValuesAlways() {
      return query.body() instanceof Body.Select select
          && select.from() == null
          && select.where() == null
          && select.having() == null
          && query.limit() == null
          && query.offset() == null;
    }
  }

  record CopyIn(Into into, CopyFormat format) implements Statement {}

  record CopyOut(Query query, CopyFormat format) implements Statement {}

  /** A query with FOR UPDATE or FOR SHARE. It does not wait under NOWAIT. */
  record LockingQuery(Query query, boolean exclusive, boolean waits) implements Statement {}

  record Explain(Query query, boolean analyze) implements Statement {}

  /**
   * ANALYZE or VACUUM. There are no statistics and compaction is automatic, so only names are
   * checked.
   */
  record Upkeep(String command, List<TableName> tables) implements Statement {}

  /** A statement that lists part of the catalog. */
  sealed interface Show extends Statement {}

  record ShowDatabases() implements Show {}

  record ShowTables(@Nullable Name database) implements Show {}

  record ShowColumns(TableName table) implements Show {}

  record ShowCreateTable(TableName table) implements Show {}

  record ShowAlerts(@Nullable Name database) implements Show {}

  record ShowCreateAlert(TableName alert) implements Show {}
}
