package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Operator;
import io.tallow.influxql.syntax.Statement;
import io.tallow.influxql.syntax.Statement.Listing;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans SHOW. What the catalog does not say comes from a scan for the distinct tags of series. */
final class Listings {
  private static final Expr EVERY_NAME = new Expr.Regex("");

  /** Sorts before every other character. */
  private static final String LEAST = "\0";

  private final Statement.Show show;
  private final Measurements measurements;
  private final Scope scope;
  private final Times.Split where;

  Listings(Statement.Show show, Measurements measurements) {
    this.show = show;
    this.measurements = measurements;
    this.scope = measurements.scope();
    this.where = new Times(scope.now(), ZoneOffset.UTC).split(show.condition());
  }

  Translation translate() {
    Listing listing = show.listing();
    if (listing == Listing.RETENTION_POLICIES) {
      return policies();
    }
    List<String> columns =
        switch (listing) {
          case TAG_KEYS -> List.of("tagKey");
          case TAG_VALUES -> List.of("key", "value");
          case FIELD_KEYS -> List.of("fieldKey", "fieldType");
          case SERIES -> List.of("key");
          default -> List.of("name");
        };
    boolean isOneSeries = listing == Listing.MEASUREMENTS || listing == Listing.SERIES;
    List<ValueType> types =
        Collections.nCopies(columns.size() + (isOneSeries ? 0 : 1), ValueType.TEXT);
    List<Supplier<Plan>> parts = new ArrayList<>();
    found()
        .forEach((name, tables) ->
            parts.add(() -> isOneSeries ? plan(name, tables) : sliced(plan(name, tables))));
    Plan all = new Plan.Concatenate(types, parts);
    String name = listing == Listing.MEASUREMENTS ? "measurements" : null;
    return new Translation(
        isOneSeries ? sliced(all) : all,
        null,
        new Shape(name, !isOneSeries, List.of(), columns, ZoneOffset.UTC));
  }

  private boolean readsRows() {
    return show.condition() != null
        || show.listing() == Listing.TAG_VALUES
        || show.listing() == Listing.SERIES;
  }

  private SortedMap<String, List<Measurement>> found() {
    List<Statement.Measurements> sources =
        show.sources().isEmpty()
            ? List.of(new Statement.Measurements(null, null, EVERY_NAME))
            : show.sources();
    SortedMap<String, List<Measurement>> found = new TreeMap<>(Resolver.BY_NAME);
    Set<Long> seen = new HashSet<>();
    for (Statement.Measurements source : sources) {
      String database = source.database() == null ? show.database() : source.database();
      var named = new Statement.Measurements(database, source.policy(), source.name());
      List<TableSchema> tables =
          show.listing() == Listing.FIELD_KEYS
              ? measurements.find(named)
              : measurements.findInAnyPolicy(named);
      for (TableSchema table : tables) {
        if (!seen.add(table.id())) {
          continue;
        }
        // The coordinator has confirmed the tables that a pattern finds, so no region need.
        boolean isConfirmed = !readsRows() && source.name() instanceof Expr.Regex;
        found
            .computeIfAbsent(table.name(), _ -> new ArrayList<>())
            .add(isConfirmed ? new Measurement(table, 0) : measurements.read(table));
      }
    }
    return found;
  }

  private Plan sliced(Plan rows) {
    Statement.Slice slice = show.rows();
    return slice.equals(Statement.Slice.ALL)
        ? rows
        : new Plan.Limit(
            rows, slice.offset(), slice.limit() == 0 ? Node.NO_LIMIT : slice.limit(), List.of());
  }

  private Plan plan(String name, List<Measurement> tables) {
    SortedMap<String, Type> fields = new TreeMap<>(Resolver.BY_NAME);
    SortedSet<String> tags = new TreeSet<>(Resolver.BY_NAME);
    tables.forEach(table -> table.addColumns(fields, tags));
    Costs.parts(4L * (fields.size() + tags.size()));
    if (!readsRows()) {
      List<List<String>> rows = new ArrayList<>();
      switch (show.listing()) {
        case TAG_KEYS -> tags.forEach(tag -> rows.add(List.of(name, tag)));
        case FIELD_KEYS ->
            fields.forEach((field, type) ->
                rows.add(List.of(name, field, type.name().toLowerCase(Locale.ROOT))));
        default -> rows.add(List.of(name));
      }
      int width =
          show.listing() == Listing.FIELD_KEYS ? 3 : show.listing() == Listing.TAG_KEYS ? 2 : 1;
      return values(Collections.nCopies(width, ValueType.TEXT), rows);
    }
    List<String> keys = List.copyOf(show.listing() == Listing.TAG_VALUES ? chosen(tags) : tags);
    return switch (show.listing()) {
      case MEASUREMENTS -> nameIfPassing(name, tables);
      case SERIES ->
          distinct(
              tables,
              keys,
              values -> List.of(seriesOrder(keys, values), seriesKey(name, keys, values)));
      default -> eachKey(name, tables, keys);
    };
  }

  private Plan nameIfPassing(String name, List<Measurement> tables) {
    ColumnIds ids = new ColumnIds();
    var tests =
        new MeasurementTests(ids, tables, (table, test) -> rows(table, table.read(ids), test));
    Projection passing = new Projection(tests.passing(where.rest()), List.of(Constant.of(name)));
    return new Staging(scope.limits(), true, ids).planRewritten(passing);
  }

  private Node rows(Measurement measurement, Measurement.Reading table, @Nullable Expr test) {
    return table.where(
        where.range(), test == null ? null : lenient(measurement.typed(test, _ -> {})));
  }

  private Plan eachKey(String name, List<Measurement> tables, List<String> keys) {
    boolean showsValues = show.listing() == Listing.TAG_VALUES;
    List<Supplier<Plan>> parts = new ArrayList<>();
    for (String key : keys) {
      parts.add(() -> {
        Plan values = distinct(tables, List.of(key), tags -> tags);
        Column value = new Column(0, ValueType.TEXT);
        Plan present =
            new Plan.Filter(values, Build.test(Operation.NOT_EQUAL, value, Constant.of("")));
        return showsValues
            ? new Plan.Project(present, List.of(Constant.of(name), Constant.of(key), value))
            : new Plan.Project(
                new Plan.Limit(present, 0, 1, List.of()),
                List.of(Constant.of(name), Constant.of(key)));
      });
    }
    return new Plan.Concatenate(Collections.nCopies(showsValues ? 3 : 2, ValueType.TEXT), parts);
  }

  private SortedSet<String> chosen(SortedSet<String> tags) {
    SortedSet<String> matching = new TreeSet<>(Resolver.BY_NAME);
    for (Expr key : show.keys()) {
      matching.addAll(
          key instanceof Expr.Regex regex
              ? Regexes.among(tags, regex)
              : List.of(((Expr.Ref) key).name()));
    }
    SortedSet<String> chosen = new TreeSet<>(tags);
    chosen.removeIf(tag -> matching.contains(tag) == show.negated());
    return chosen;
  }

  /**
   * One text for each distinct value of some tags among the rows that WHERE leaves. It is the last
   * of those that the function gives, all of which sort it.
   */
  private Plan distinct(
      List<Measurement> tables,
      List<String> tags,
      Function<List<Expression>, List<Expression>> text) {
    ColumnIds ids = new ColumnIds();
    List<Projection> branches = new ArrayList<>();
    for (Measurement measurement : tables) {
      Costs.columns(1L + tags.size());
      Measurement.Reading table = measurement.read(ids);
      Node rows = rows(measurement, table, where.rest());
      Rows all = new Rows(rows, Map.of(), Constant.TRUE, Map.of(), List.of());
      Grouping groups = new Grouping(ids, all, Constant.TRUE);
      List<Expression> keys = new ArrayList<>();
      tags.forEach(tag -> keys.add(groups.key(table.column(new Expr.Ref(tag, Type.TAG)))));
      Node found =
          keys.stream().allMatch(Constant.class::isInstance)
              ? Node.Top.limit(rows, 1)
              : groups.rows(Map.of(), List.of()).node();
      branches.add(new Projection(found, text.apply(keys)));
    }
    Projection one = branches.getFirst();
    if (branches.size() > 1) {
      List<Column> columns = ids.like(one.outputs());
      one =
          new Projection(
              Node.Group.distinct(new Node.Union(columns, branches), columns),
              List.copyOf(columns));
    }
    Node sorted = new Node.Top(one.input(), Build.by(one.outputs(), false), 0, 0, Node.NO_LIMIT);
    return new Staging(scope.limits(), true, ids)
        .planRewritten(new Projection(sorted, List.of(one.outputs().getLast())));
  }

  /**
   * In SHOW, InfluxDB ignores a comparison of a tag with anything but a text, and dashboards'
   * variables rely on that, as with {@code wired = true}.
   */
  private static Expr lenient(Expr expr) {
    Costs.parts(1);
    return expr instanceof Expr.Binary(var operator, Expr left, Expr.Literal(var value), _)
            && (operator == Operator.EQUAL || operator == Operator.NOT_EQUAL)
            && value.type() != ValueType.TEXT
            && Conditions.isTag(left)
        ? new Expr.Literal(Constant.TRUE)
        : expr.mapOperands(Listings::lenient);
  }

  /** Series are sorted tag by tag, by names and values without their escapes. */
  private static Expression seriesOrder(List<String> tags, List<Expression> values) {
    List<Expression> parts = new ArrayList<>(List.of(Constant.of("")));
    for (Expression value : values) {
      Constant start = Constant.of(LEAST + tags.get(parts.size() - 1) + LEAST);
      parts.add(ifTagged(value, joined(List.of(start, value))));
    }
    return joined(parts);
  }

  private static Expression ifTagged(Expression value, Expression text) {
    Constant none = Constant.of("");
    return Build.choose(Build.test(Operation.NOT_EQUAL, value, none), text, none);
  }

  /** The series as line protocol names it. */
  private static Expression seriesKey(String name, List<String> tags, List<Expression> values) {
    List<Expression> parts = new ArrayList<>(List.of(escaped(Constant.of(name), ", ")));
    for (Expression value : values) {
      Expression start = escaped(Constant.of(tags.get(parts.size() - 1)), ", =");
      Expression tag =
          joined(List.of(Constant.of(","), start, Constant.of("="), escaped(value, ", =")));
      parts.add(ifTagged(value, tag));
    }
    return joined(parts);
  }

  private static Expression escaped(Expression text, String special) {
    Expression result = text;
    for (String each : special.split("", 0)) {
      result = Build.apply(Operation.REPLACE, result, Constant.of(each), Constant.of("\\" + each));
    }
    return result;
  }

  private static Expression joined(List<Expression> texts) {
    int half = texts.size() / 2;
    return half == 0
        ? texts.getFirst()
        : Build.apply(
            Operation.CONCATENATE,
            joined(texts.subList(0, half)),
            joined(texts.subList(half, texts.size())));
  }

  private Translation policies() {
    String name = scope.database(show.database());
    List<Database> policies = measurements.policiesOf(name);
    List<List<Object>> rows = new ArrayList<>();
    rows.add(policy("autogen", measurements.tables().readable(name), true));
    policies.forEach(
        each -> rows.add(policy(each.name().substring(name.length() + 1), each, false)));
    List<ValueType> types =
        List.of(
            ValueType.TEXT, ValueType.TEXT, ValueType.TEXT, ValueType.BIGINT, ValueType.BOOLEAN);
    List<String> columns = List.of("name", "duration", "shardGroupDuration", "replicaN", "default");
    return new Translation(
        values(types, rows), null, new Shape(null, false, List.of(), columns, ZoneOffset.UTC));
  }

  /** Tallow has no shard groups, so their length and their copies are InfluxDB's defaults. */
  private static List<Object> policy(String name, Database database, boolean isDefault) {
    Duration ttl = Duration.ofNanos(database.options().ttlNanos());
    String duration =
        ttl.isZero()
            ? "0s"
            : ttl.toHours() + "h" + ttl.toMinutesPart() + "m" + ttl.toSecondsPart() + "s";
    return List.of(name, duration, "168h0m0s", 1, isDefault);
  }

  private static Plan values(List<ValueType> types, List<? extends List<?>> rows) {
    List<ResultColumn> columns = types.stream().map(type -> new ResultColumn("", type)).toList();
    Page page = new SystemTable(columns, rows).toPage();
    return new Plan.Values(types, page);
  }
}
