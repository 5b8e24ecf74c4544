package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Source;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows with named columns: what FROM offers, and what a query gives.
 *
 * @param alias what qualifies the column names, if anything does
 */
public record Relation(Source source, List<Named> columns, @Nullable Name alias) {
  /** A column, as an expression over the source. */
  public record Named(String name, Expression value) {}

  public static Relation of(TableSchema table, int regions) {
    List<Named> columns = new ArrayList<>(table.columns().size());
    for (Column column : table.visibleColumns()) {
      var value = new Expression.Column(column.id(), ValueType.of(column.type()));
      columns.add(new Named(column.name(), value));
    }
    return new Relation(new Source(new Source.Stored(table, regions), List.of()), columns, null);
  }

  public static Relation of(SystemTable table) {
    List<ValueType> types = table.columns().stream().map(ResultColumn::type).toList();
    List<String> names = table.columns().stream().map(ResultColumn::name).toList();
    return of(new Plan.Values(types, table.toPage()), names);
  }

  /** The source of a query without FROM. */
  public static Relation oneRow() {
    return of(new Plan.Values(List.of(), new Page(List.of(), 1, true)), List.of());
  }

  /** Names the first columns of a plan, and hides the rest. */
  static Relation of(Plan plan, List<String> names) {
    return of(Source.of(plan), names, Planner.columnsOf(plan));
  }

  static Relation of(Source source, List<String> names, List<Expression> values) {
    List<Named> columns = new ArrayList<>(names.size());
    for (String name : names) {
      columns.add(new Named(name, values.get(columns.size())));
    }
    return new Relation(source, columns, null);
  }

  public List<Expression> values() {
    return columns.stream().map(Named::value).toList();
  }

  public List<ResultColumn> resultColumns() {
    return columns.stream().map(each -> new ResultColumn(each.name, each.value.type())).toList();
  }

  Relation as(@Nullable Name newAlias, List<Name> columnAliases) {
    if (columnAliases.size() > columns.size()) {
      throw Errors.syntax("more column names are given than the subquery has columns");
    }
    List<Named> renamed = new ArrayList<>(columns);
    for (int i = 0; i < columnAliases.size(); i++) {
      renamed.set(i, new Named(columnAliases.get(i).text(), columns.get(i).value));
    }
    return new Relation(source, renamed, newAlias);
  }

  Named resolve(Syntax.ColumnName reference) {
    checkQualifier(reference.table());
    List<Named> found = reference.column().matches(columns, Named::name);
    if (found.isEmpty()) {
      String hint =
          reference.column().quoted()
              ? "; double quotes mean a name in exact case, and text takes single ones"
              : "";
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "column " + reference.column() + " does not exist" + hint);
    }
    if (found.size() > 1) {
      throw ambiguous(reference.column());
    }
    return found.getFirst();
  }

  static TallowException ambiguous(Name column) {
    return new TallowException(
        ErrorCode.AMBIGUOUS_COLUMN, "column reference " + column + " is ambiguous");
  }

  void checkQualifier(@Nullable TableName table) {
    if (table != null && (alias == null || !alias.text().equalsIgnoreCase(table.name().text()))) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "missing FROM-clause entry for table " + table.name());
    }
  }
}
