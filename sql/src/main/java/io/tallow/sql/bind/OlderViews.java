package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.parse.ResolvedQuery;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Restates a view from before cluster version 5, whose names and constants follow older rules. The
 * new text is shown only if it binds to the very same query under today's rules.
 */
public record OlderViews(Session session, Tables tables) {
  /** No such function exists, so a view cannot be made from this text by mistake. */
  private static final String NOT_RESTATED =
      "SELECT old.* FROM (SELECT rewrite_this_view('its text has another meaning since cluster version 5')) stop, (%s\n) old";

  static void restateAll(Context context, Tables tables) {
    tables.restateViews(new OlderViews(context.session(), tables)::restated);
  }

  /** Whether this may be one of the catalog's tables that show views' texts. */
  static boolean areShownBy(TableName table) {
    String name = table.name().text();
    return name.equals("pg_views") || (name.equals("views") && table.isIn("information_schema"));
  }

  private record Reading(ResolvedQuery query, ColumnIds firstIds) {}

  public View restated(TableSchema schema) {
    View view = Objects.requireNonNull(schema.view());
    if (view.typesAsDeclared()) {
      return view;
    }
    Context context = Context.describing(session, List.of());
    List<Reading> readings = new ArrayList<>();
    try {
      var ids = new ColumnIds();
      List<Object> stored =
          meaningOf(
              context,
              ids,
              new Tables.Viewed(schema, view),
              query -> readings.add(new Reading(query, ids.copy())));
      Reading chosen = readings.getLast();
      View restated = withQuery(view, chosen.query().text());
      if (stored.equals(
          meaningOf(
              context.again(), chosen.firstIds(), new Tables.Viewed(schema, restated), _ -> {}))) {
        return restated;
      }
      return withQuery(view, NOT_RESTATED.formatted(view.query()));
    } catch (TallowException refused) {
      return withQuery(view, NOT_RESTATED.formatted(view.query()));
    }
  }

  /** Pages are equal only to themselves, so their values are listed beside the tree. */
  private List<Object> meaningOf(
      Context context, ColumnIds ids, Tables.Viewed viewed, Consumer<ResolvedQuery> onReading) {
    tables.forgetViewUses();
    var scope = new Scope(context, tables, ids, null, Relation.oneRow(), null);
    Relation rows = ViewBinder.bindStored(scope, viewed, 0, onReading);
    List<Object> meaning = new ArrayList<>(rows.values());
    meaning.add(
        Nodes.upwards(
            rows.node(),
            node -> {
              if (!(node instanceof Node.Values(var columns, var page))) {
                return node;
              }
              for (int row = 0; row < page.size(); row++) {
                for (int index = 0; index < columns.size(); index++) {
                  meaning.add(Constant.at(columns.get(index).type(), page.column(index), row));
                }
              }
              return new Node.Shared(page.size(), columns);
            }));
    return meaning;
  }

  private static View withQuery(View view, String query) {
    return new View(query, view.zone(), view.outputs(), view.sources(), true);
  }
}
