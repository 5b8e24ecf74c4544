package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.api.Settings;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names in sight at one place of a statement: its own FROM, then those of the queries around
 * it.
 *
 * @param tables null where no subquery may stand
 * @param whole the statement's or view's query
 * @param with a query that a WITH clause names from here inwards
 */
record Scope(
    Context context,
    @Nullable Tables tables,
    ColumnIds ids,
    @Nullable Query whole,
    @Nullable Scope outer,
    Relation relation,
    @Nullable WithQuery with) {

  /** Within it, the columns of a relation hide others of the same name. */
  Scope inner(Relation rows) {
    return new Scope(context, tables, ids, whole, this, rows, null);
  }

  Scope inner(WithQuery query) {
    return new Scope(context, tables, ids, whole, this, Relation.oneRow(), query);
  }

  @Nullable WithQuery withQuery(TableName table) {
    if (table.qualifier() != null) {
      return null;
    }
    if (with != null && with.name().text().equals(table.name().text())) {
      return with;
    }
    return outer == null ? null : outer.withQuery(table);
  }

  Relation.Named resolve(Syntax.ColumnName reference) {
    Name name = reference.column();
    Relation.Named found =
        reference.table() == null ? find(name) : Relation.find(name, columnsOf(reference.table()));
    if (found == null && reference.table() == null && name.equals(new Name("user", false))) {
      // Not a reserved word here, since line protocol makes columns of this name.
      return new Relation.Named(
          "user", Expression.Constant.of(context.session().settings().get(Settings.USER)));
    }
    if (found == null) {
      String hint =
          name.quoted()
              ? "; double quotes mean a name in exact case, and text takes single ones"
              : "";
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "column " + name + " does not exist" + hint);
    }
    return found;
  }

  private Relation.@Nullable Named find(Name name) {
    Relation.Named found = Relation.find(name, relation.columns());
    if (outer == null) {
      return found;
    }
    if (found == null) {
      return outer.find(name);
    }
    if (found.name().equals(name.text()) || !outer.hasColumn(name.text())) {
      return found;
    }
    // PostgreSQL takes the outer one, which is surely meant only if the inner one gets quotes.
    if (NamesUsed.has(whole, new Name(found.name(), true))) {
      return outer.find(new Name(name.text(), true));
    }
    // Only an earlier release can have stored such a view, and it keeps its meaning.
    if (isInStoredView()) {
      return found;
    }
    throw new TallowException(
        ErrorCode.AMBIGUOUS_COLUMN,
        "column reference %s could mean \"%s\" or an outer query's column; qualify it"
            .formatted(name, found.name()));
  }

  boolean isInStoredView() {
    ViewBinder view = context.view();
    return view != null && view.isStored();
  }

  private boolean hasColumn(String exact) {
    return relation.names().contains(exact) || (outer != null && outer.hasColumn(exact));
  }

  List<Relation.Named> columnsOf(TableName table) {
    // An alias without quotes has lost its case, so even a quoted name may match in another.
    for (boolean exact : List.of(true, false)) {
      for (Scope each = this; each != null; each = each.outer) {
        List<Relation.Named> columns = each.relation.columnsOf(table, exact);
        if (columns != null) {
          return columns;
        }
      }
    }
    throw new TallowException(
        ErrorCode.UNKNOWN_COLUMN, "missing FROM-clause entry for table " + table.name());
  }

  /** Whether a column belongs to a query around this one. */
  boolean isOuter(Column column) {
    return outer != null
        && (Nodes.provides(outer.relation.node(), column) || outer.isOuter(column));
  }
}
