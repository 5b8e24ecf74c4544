package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads a view from before cluster version 5, whose names and constants follow older rules. Its
 * text is restated, and the new text shown only if it binds to the very same query today.
 */
public final class OlderViews {
  /** No such function exists, so a view cannot be made from this text by mistake. */
  private static final String NOT_RESTATED =
      "SELECT old.* FROM (SELECT rewrite_this_view('its text has another meaning since cluster version 5')) stop, (%s\n) old";

  private final Tables tables;

  /** Readings are compared, so they share one {@code now()}. None runs a subquery. */
  private final Context describing;

  public OlderViews(Session session, Tables tables) {
    this.tables = tables;
    this.describing = Context.describing(session, List.of());
  }

  static void restateAll(Context context, Tables tables) {
    tables.restateViews(new OlderViews(context.session(), tables)::restated);
  }

  /** Whether this may be one of the catalog's tables that show views' texts. */
  static boolean areShownBy(TableName table) {
    String name = table.name().text();
    return name.equals("pg_views") || (name.equals("views") && table.isIn("information_schema"));
  }

  /**
   * The rule for the names of an older view. The view does not say which release stored it, so a
   * rule fits if the view then uses just the columns that it has on record. It is refused if
   * several fit and give it different meanings.
   */
  CaseRule ruleOf(Tables.Viewed viewed, int depth) {
    Map<List<Object>, CaseRule> fitting = new HashMap<>();
    for (CaseRule rule : CaseRule.OF_OLDER_VIEWS) {
      ViewBinder.Using reading = ViewBinder.stored(depth, viewed, rule);
      try {
        List<Object> meaning = meaningOf(reading);
        if (reading.usesRecordedColumns()) {
          fitting.putIfAbsent(meaning, rule);
        }
      } catch (TallowException unfit) {
        // Any other error rules this reading out. If all are, the statement's binding reports it.
        if (unfit.code() == ErrorCode.LIMIT_EXCEEDED) {
          throw unfit;
        }
      }
      if (!reading.neededCaseRule) {
        return rule;
      }
    }
    if (fitting.size() > 1) {
      throw new TallowException(
          ErrorCode.AMBIGUOUS_COLUMN,
          "view \"%s\" has a name that releases 0.3.0 and 0.4.0 read differently, and does not say which of them made it; take its text from SHOW CREATE VIEW, quote the names, and run CREATE OR REPLACE VIEW"
              .formatted(viewed.schema().name()));
    }
    return fitting.values().stream().findAny().orElse(CaseRule.OF_0_4);
  }

  public View restated(TableSchema schema) {
    View view = requireNonNull(schema.view());
    if (view.typesAsDeclared()) {
      return view;
    }
    try {
      var viewed = new Tables.Viewed(schema, view);
      tables.forgetViewUses();
      ViewBinder older = ViewBinder.stored(0, viewed, ruleOf(viewed, 0));
      List<Object> stored = meaningOf(older);
      View restated = withQuery(view, older.resolved.text());
      tables.forgetViewUses();
      ViewBinder today =
          ViewBinder.stored(0, new Tables.Viewed(schema, restated), CaseRule.CURRENT);
      return stored.equals(meaningOf(today))
          ? restated
          : withQuery(view, NOT_RESTATED.formatted(view.query()));
    } catch (TallowException refused) {
      return withQuery(view, NOT_RESTATED.formatted(view.query()));
    }
  }

  /** Pages are equal only to themselves, so their values are listed beside the tree. */
  private List<Object> meaningOf(ViewBinder reading) {
    Relation rows = reading.bind(describing.again(), tables, new ColumnIds());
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
