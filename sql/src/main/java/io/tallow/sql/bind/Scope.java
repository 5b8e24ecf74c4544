package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.api.Settings;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names in sight at one place of a statement: its own FROM, then those of the queries around
 * it.
 *
 * @param tables null where no subquery may stand
 * @param with a query that a WITH clause names from here inwards
 */
record Scope(
    Context context,
    @Nullable Tables tables,
    ColumnIds ids,
    @Nullable Scope outer,
    Relation relation,
    @Nullable WithQuery with) {

  /** Within it, the columns of a relation hide others of the same name. */
  Scope inner(Relation rows) {
    return new Scope(context, tables, ids, this, rows, null);
  }

  Scope inner(WithQuery query) {
    return new Scope(context, tables, ids, this, Relation.oneRow(), query);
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

  /** The WITH queries in sight whose rows are shared among their uses, the outermost first. */
  List<Node.Let> sharedQueries() {
    List<Node.Let> around = outer == null ? List.of() : outer.sharedQueries();
    Node.Let let = with == null ? null : with.asShared();
    return let != null ? Expressions.concat(around, List.of(let)) : around;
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
    if (!found.name().equals(name.text())) {
      context.noteResolved(name, found.name());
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
    ViewBinder view = context.view();
    if (!context
        .caseRule()
        .takesOuterColumn(name, found.name(), view == null ? null : view.query)) {
      return found;
    }
    context.noteResolved(name, name.text());
    return outer.find(new Name(name.text(), true));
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
    List<Relation.Named> exact = columnsOf(table, true);
    List<Relation.Named> columns =
        exact != null
                && (relation.columnsOf(table, true) != null
                    || context.caseRule().prefersExactName())
            ? exact
            : columnsOf(table, false);
    if (columns == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "missing FROM-clause entry for table " + table.name());
    }
    return columns;
  }

  private @Nullable List<Relation.Named> columnsOf(TableName table, boolean inExactCase) {
    List<Relation.Named> columns = relation.columnsOf(table, inExactCase);
    return columns != null || outer == null ? columns : outer.columnsOf(table, inExactCase);
  }

  /** Whether a column belongs to a query around this one. */
  boolean isOuter(Column column) {
    return outer != null
        && (Nodes.provides(outer.relation.node(), column) || outer.isOuter(column));
  }
}
