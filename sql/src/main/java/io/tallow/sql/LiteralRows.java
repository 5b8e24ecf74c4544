package io.tallow.sql;

import io.tallow.model.Column;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/** Tells whether an INSERT stores the same rows whenever it runs. */
final class LiteralRows {

  private static final Pattern MOVING_TIME =
      Pattern.compile("\\b(now|today|tomorrow|yesterday)\\b", Pattern.CASE_INSENSITIVE);

  private final Statement statement;
  private final boolean literal;

  /** The positions that have a word such as "today". Only as text does it stay the same. */
  private final BitSet mustBeText = new BitSet();

  LiteralRows(Statement statement) {
    this.statement = statement;
    literal =
        statement instanceof Statement.Insert insert
            && insert.rows().stream().allMatch(this::isLiteral);
  }

  private boolean isLiteral(List<Syntax> row) {
    for (int position = 0; position < row.size(); position++) {
      Syntax value = row.get(position);
      boolean staysText = true;
      while (value instanceof Syntax.Cast cast) {
        staysText &= List.of("text", "varchar").contains(cast.type().name());
        value = cast.value();
      }
      if (value instanceof Syntax.Untyped(String text)) {
        if (text != null && MOVING_TIME.matcher(text).find()) {
          mustBeText.set(position);
          if (!staysText) {
            return false;
          }
        }
      } else if (!(value instanceof Syntax.Numeral) && !value.equals(Syntax.useDefault())) {
        return false;
      }
    }
    return true;
  }

  boolean isLiteral() {
    return literal;
  }

  boolean isRepeatableInAnyTable() {
    return literal && mustBeText.isEmpty();
  }

  /** Judges by the table as the session's catalog has it now. */
  boolean isRepeatable(Session session) {
    if (!literal || !(statement instanceof Statement.Insert insert)) {
      return literal;
    }
    Catalog catalog = new Catalog(session);
    TableName name = insert.table();
    TableSchema table = catalog.find(catalog.databaseName(name.qualifier()), name.name());
    if (table == null) {
      // The gateway may lag, and the table may have no key.
      return false;
    }
    List<Column> columns = mustBeText.isEmpty() ? List.of() : table.visibleColumns();
    return !table.generatesValues()
        && mustBeText.stream()
            .allMatch(position -> isText(columns, insert.into().columns(), position));
  }

  private static boolean isText(List<Column> all, List<Name> named, int position) {
    if (position >= (named.isEmpty() ? all : named).size()) {
      return false;
    }
    Column column =
        named.isEmpty() ? all.get(position) : named.get(position).find(all, Column::name);
    return column != null && column.type() == ColumnType.TEXT;
  }
}
