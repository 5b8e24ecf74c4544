package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.BoundView;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.parse.ResolvedQuery;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the tables in a view's query: by their names when it is made, and as they were then ever
 * after.
 */
public abstract sealed class ViewBinder {
  private static final int DEEPEST = 16;

  /** How many views lie around this one. */
  final int depth;

  final ZoneId zone;
  final Query query;
  private final CaseRule caseRule;
  boolean neededCaseRule;

  /** See {@link View#typesAsDeclared}. */
  final boolean typesAsDeclared;

  /** The columns that the query names. */
  final Set<Expression> named = new HashSet<>();

  /** How each constant was written, in a view from before cluster version 5. */
  final IdentityHashMap<Expression, Syntax.Numeral> numerals = new IdentityHashMap<>();

  final ResolvedQuery resolved;

  private ViewBinder(
      int depth, ZoneId zone, ResolvedQuery resolved, CaseRule caseRule, boolean typesAsDeclared) {
    this.depth = depth;
    this.zone = zone;
    this.resolved = resolved;
    this.query = resolved.query();
    this.caseRule = caseRule;
    this.typesAsDeclared = typesAsDeclared;
  }

  abstract Relation source(Scope scope, TableName name);

  final CaseRule caseRule() {
    neededCaseRule = true;
    return caseRule;
  }

  /** Whether the name can stand for a table here. */
  boolean knows(TableName name) {
    return true;
  }

  /** A binder for another statement that reads the same view. */
  ViewBinder again() {
    throw new IllegalStateException("a view that is being made is bound only once");
  }

  /** Whether the view was made earlier, rather than by this statement. */
  boolean isStored() {
    return this instanceof Using;
  }

  /** Whether it is stored and not materialized, and so runs in its reader's zone and precision. */
  final boolean isPlain() {
    return this instanceof Using using && !using.viewed.view().materialized();
  }

  /** Called if the query finds a table by a name in a text. */
  void noteRegclass() {}

  /** Called with each column that the query names. */
  final void note(Expression.Column column) {
    named.add(column);
  }

  /** See {@link Context#noteResolved}. */
  final void noteResolved(Name written, String exact) {
    resolved.resolve(written, exact);
  }

  final List<Expression> withUnsignedConstants(List<Expression> values) {
    List<Expression> typed = Types.withUnsignedConstants(values);
    for (int i = 0; i < values.size(); i++) {
      Syntax.Numeral numeral = numerals.get(values.get(i));
      if (numeral != null && typed.get(i).type() != values.get(i).type()) {
        resolved.makeUnsigned(numeral);
      }
    }
    return typed;
  }

  public static BoundView define(Context context, Tables tables, Definition.CreateView create) {
    String zone =
        create.materialized() == null ? null : create.materialized().options().get("zone");
    Supplier<Defining> binders =
        () ->
            new Defining(
                tables.homeOf(create.name()).id(),
                zone == null ? context.zone() : Timestamps.zone(zone),
                new ResolvedQuery(create.text()));
    BoundView view = define(context, tables, create, binders.get());
    return create.materialized() == null
        ? view
        : RollupBinder.define(
            view, context, each -> binders.get().bind(each, tables, new ColumnIds()).node());
  }

  private static BoundView define(
      Context context, Tables tables, Definition.CreateView create, Defining defining) {
    ColumnIds ids = new ColumnIds();
    Relation rows = defining.bind(context, tables, ids).as(create.name(), create.columns());
    if (create.materialized() == null) {
      Staging.checkView(rows.projection(), ids);
    }
    Set<String> names = new HashSet<>();
    for (String name : rows.names()) {
      if (!names.add(name)) {
        throw new TallowException(
            ErrorCode.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    List<View.Output> outputs =
        rows.resultColumns().stream()
            .map(each -> new View.Output(each.name(), each.type().sqlName()))
            .toList();
    return new BoundView(
        new View(
            defining.resolved.text(),
            defining.zone.getId(),
            outputs,
            defining.sources(),
            defining.typesAsDeclared),
        defining.reads.values().stream().map(read -> read.table().id()).toList(),
        null,
        null,
        TagOutputs.namesIn(rows));
  }

  static Relation use(Scope scope, Tables.Viewed viewed) {
    ViewBinder outer = scope.context().view();
    int depth = outer == null ? 0 : outer.depth + 1;
    if (depth == DEEPEST) {
      throw Errors.pastLimit("views can be built on each other " + DEEPEST + " deep");
    }
    View view = viewed.view();
    Relation rows = bindStored(scope, viewed, depth);
    return Relation.of(
        view.materialized() ? RollupBinder.use(scope, viewed, rows.node()) : rows.node(),
        view.outputs().stream().map(View.Output::name).toList(),
        rows.values());
  }

  private static Relation bindStored(Scope scope, Tables.Viewed viewed, int depth) {
    Context context = scope.context();
    Tables tables = requireNonNull(scope.tables());
    boolean isOlder = !viewed.view().typesAsDeclared();
    Using first = stored(depth, viewed, isOlder ? CaseRule.OF_0_4 : CaseRule.CURRENT);
    Relation rows = null;
    try {
      rows = first.bind(context, tables, scope.ids());
    } catch (TallowException failure) {
      if (!isOlder || !first.neededCaseRule) {
        throw failure;
      }
    }
    if (rows != null && (!isOlder || !first.neededCaseRule)) {
      return rows;
    }
    CaseRule rule = new OlderViews(context.session(), tables).ruleOf(viewed, depth);
    return rows != null && rule == CaseRule.OF_0_4
        ? rows
        : stored(depth, viewed, rule).bind(context, tables, scope.ids());
  }

  static Using stored(int depth, Tables.Viewed viewed, CaseRule rule) {
    return new Using(depth, viewed, new ResolvedQuery(viewed.view().query()), rule);
  }

  final Relation bind(Context context, Tables tables, ColumnIds ids) {
    return context.within(this, () -> QueryBinder.bind(context, tables, ids, query));
  }

  private static final class Defining extends ViewBinder {
    private record Read(TableSchema table, List<Node.Table> steps) {}

    private final long databaseId;
    private final Map<String, Read> reads = new LinkedHashMap<>();

    Defining(long databaseId, ZoneId zone, ResolvedQuery resolved) {
      super(0, zone, resolved, CaseRule.CURRENT, true);
      this.databaseId = databaseId;
    }

    @Override
    Relation source(Scope scope, TableName name) {
      Tables.Found found = requireNonNull(scope.tables()).find(name);
      Relation rows = FromBinder.rowsOf(scope, found);
      TableSchema table =
          switch (found) {
            case Tables.Stored stored -> stored.schema();
            case Tables.Viewed viewed -> viewed.schema();
            case Tables.Listed _ ->
                throw Errors.unsupported("a view or an alert of a system table");
          };
      if (table.databaseId() != databaseId) {
        throw Errors.unsupported("a view or an alert of a table in another database");
      }
      Read read = reads.computeIfAbsent(name.spelling(), _ -> new Read(table, new ArrayList<>()));
      if (!table.isView()) {
        read.steps().add((Node.Table) rows.node());
      }
      return rows;
    }

    @Override
    void noteRegclass() {
      throw Errors.unsupported(
          "a cast of a name to regclass in a view, where it could not follow a rename,");
    }

    List<View.Source> sources() {
      List<View.Source> sources = new ArrayList<>();
      reads.forEach((spelling, read) -> {
        Set<Integer> used = new HashSet<>();
        for (Node.Table step : read.steps()) {
          read.table().columns().stream()
              .filter(column -> named.contains(step.column(column)))
              .forEach(column -> used.add(column.id()));
        }
        TableSchema table = read.table();
        sources.add(
            new View.Source(
                spelling,
                table.name(),
                View.inputsOf(table, id -> table.isView() || used.contains(id))));
      });
      return sources;
    }
  }

  static final class Using extends ViewBinder {
    private final Tables.Viewed viewed;

    /** The values that each stored column has, one for each place that names its table. */
    private final IdentityHashMap<View.Input, List<Expression>> inputs = new IdentityHashMap<>();

    Using(int depth, Tables.Viewed viewed, ResolvedQuery query, CaseRule caseRule) {
      super(
          depth, ZoneId.of(viewed.view().zone()), query, caseRule, viewed.view().typesAsDeclared());
      this.viewed = viewed;
    }

    @Override
    ViewBinder again() {
      return new Using(depth, viewed, resolved, super.caseRule);
    }

    boolean usesRecordedColumns() {
      return inputs.entrySet().stream()
          .allMatch(
              each -> each.getKey().used() == each.getValue().stream().anyMatch(named::contains));
    }

    @Override
    boolean knows(TableName name) {
      return viewed.view().source(name.spelling()) != null;
    }

    @Override
    Relation source(Scope scope, TableName name) {
      View.Source source = requireNonNull(viewed.view().source(name.spelling()));
      TableSchema view = viewed.schema();
      Tables.Found found =
          scope
              .context()
              .lookUp(
                  requireNonNull(scope.tables()), tables -> tables.source(view, source.table()));
      Relation rows = FromBinder.rowsOf(scope, found);
      Map<Integer, Expression> byId = new HashMap<>();
      List<Expression> values = rows.values();
      List<Column> stored =
          found instanceof Tables.Stored table ? table.schema().visibleColumns() : null;
      for (int position = 0; position < values.size(); position++) {
        byId.put(stored == null ? position : stored.get(position).id(), values.get(position));
      }
      List<Expression> offered = new ArrayList<>();
      for (View.Input input : source.columns()) {
        // A column that is gone was not used, but keeps its place for lists of aliases.
        offered.add(byId.getOrDefault(input.id(), Expression.Constant.nullOf(ValueType.TEXT)));
        if (stored != null) {
          inputs.computeIfAbsent(input, _ -> new ArrayList<>()).add(offered.getLast());
        }
      }
      return Relation.of(
          rows.node(), source.columns().stream().map(View.Input::name).toList(), offered);
    }
  }
}
