package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.sql.api.Backend;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with FOR UPDATE or FOR SHARE.
 *
 * @param source the step that reads the table whose rows it locks
 * @param rows what the query gives
 */
public record BoundLocking(Node.Table source, Relation rows) {
  public static BoundLocking bind(Context context, Tables tables, ColumnIds ids, Query query) {
    if (!(query.body() instanceof Body.Select select)
        || select.distinct()
        || !select.distinctOn().isEmpty()
        || !select.groupingSets().isEmpty()
        || !(unaliased(select.from()) instanceof From.Table from)) {
      throw Errors.unsupported(
          "FOR UPDATE or FOR SHARE in a query that is not a plain SELECT from one table");
    }
    TableSchema table = tables.stored(from.name(), Backend.Access.ADMIN);
    if (table.hasTime()) {
      throw Errors.unsupported(
          "FOR UPDATE or FOR SHARE of a table with a time in its key, to which collectors write without waiting,");
    }
    List<Body.Item> items =
        Expressions.concat(select.items(), List.of(new Body.Item(new Syntax.Star(null), null)));
    Relation found =
        QueryBinder.bind(context, tables, ids, query.withBody(select.withItems(items)));
    int width = found.values().size() - table.visibleColumns().size();
    return new BoundLocking(
        BoundUpdate.sourceOf(found.node(), found.values().getLast()),
        Relation.of(
            found.node(), found.names().subList(0, width), found.values().subList(0, width)));
  }

  private static @Nullable From unaliased(@Nullable From from) {
    return from instanceof From.Aliased aliased ? aliased.from() : from;
  }
}
