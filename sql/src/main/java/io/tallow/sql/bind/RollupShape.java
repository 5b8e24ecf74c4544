package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupParts;
import io.tallow.model.scan.RollupQuery;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.weighted.StaleMarkers;
import io.tallow.sql.weighted.StoredMarkers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grouping at the bottom of a materialized view's query. It tells what the rollup must store,
 * and how to read the same groups from the stored buckets. Whatever lies above it runs at each use.
 */
final class RollupShape {
  private static final long SHORTEST_BUCKET = Timestamps.SECOND;

  private final Node whole;
  private final Node.Group group;
  private final Node.Table table;
  private final Map<Column, Expression> computed = new HashMap<>();
  private final List<Expression> conditions = new ArrayList<>();

  /** Refuses a query that cannot be a rollup. */
  RollupShape(Node whole) {
    this.whole = whole;
    Deque<Node> steps = new ArrayDeque<>(List.of(whole));
    while (Nodes.inputs(steps.getFirst()).size() == 1) {
      steps.push(Nodes.inputs(steps.getFirst()).getFirst());
    }
    if (!(steps.pop() instanceof Node.Table source) || !source.schema().hasTime()) {
      throw refusal(
          "must read one table that has a time column, with no join, subquery or UNION. A plain view of it can have those");
    }
    table = source;
    for (;
        steps.peek() instanceof Node.Filter || steps.peek() instanceof Node.Compute;
        steps.pop()) {
      if (steps.peek() instanceof Node.Filter filter) {
        conditions.addAll(Expressions.map(filter.conditions(), this::inlined));
      } else {
        computed.putAll(Nodes.mapValues(((Node.Compute) steps.getFirst()).values(), this::inlined));
      }
    }
    if (!(steps.peek() instanceof Node.Group lowest)) {
      throw needsBucket();
    }
    group = lowest;
  }

  private Expression inlined(Expression expression) {
    return Expressions.replace(expression, computed);
  }

  private Expression stored(Expression expression) {
    return table.inSchema(inlined(StaleMarkers.unlabelled(expression)));
  }

  /** Null if no stale markers reach the buckets. */
  private @Nullable StoredMarkers markers(Expression.Bucket bucket) {
    return ColumnIds.apart().markersOf(table).stream()
        .map(value -> new StoredMarkers(table, value, each -> isEvenIn(bucket, each)))
        .filter(markers -> conditions.stream().noneMatch(markers::dropsAll))
        .findAny()
        .orElse(null);
  }

  private boolean isEvenIn(Expression.Bucket bucket, Expression value) {
    if (Expressions.reads(value, each -> !table.isOfSeries(each) && !each.equals(table.time()))) {
      return false;
    }
    Expression.Bucket grain = TimeGrain.of(List.of(value), table.time());
    return grain == null
        || (grain.width() % bucket.width() == 0
            && (grain.origin() - bucket.origin()) % bucket.width() == 0);
  }

  /** Gives each part that a stale marker can leave null, with its aggregate's input. */
  private void forEachNullablePart(BiConsumer<Aggregate, Expression> action) {
    for (Reduction reduction : group.reductions().values()) {
      nullablePartsOf(reduction).forEach(part -> action.accept(part, inputOf(reduction)));
    }
  }

  private List<Aggregate> nullablePartsOf(Reduction reduction) {
    List<Aggregate> parts = partsOf(reduction);
    return parts.stream()
        .filter(part ->
            part.function() != Aggregate.Function.COUNT
                && part.input() != null
                && part.input().equals(parts.getFirst().input()))
        .toList();
  }

  private Expression inputOf(Reduction reduction) {
    return inlined(reduction.inputs().getFirst());
  }

  TableSchema table() {
    return table.schema();
  }

  /** With {@code flagsMarkers}, the flags of {@link StoredMarkers} follow the query's own parts. */
  RollupQuery query(boolean flagsMarkers) {
    List<Expression> periods =
        group.keys().values().stream()
            .map(this::inlined)
            .filter(key -> !table.isOfSeries(key))
            .toList();
    if (!Set.of(table.time()).containsAll(Expressions.columns(periods))) {
      throw refusal(
          "can group only by tags and time. To count by a field's value, use count(*) FILTER (WHERE ...)");
    }
    Expression.Bucket grain = TimeGrain.of(periods, table.time());
    if (grain == null
        || periods.size() > 1
        || grain.width() < SHORTEST_BUCKET
        || !isStartOfPeriod(periods.getFirst())) {
      throw needsBucket();
    }
    Set<Aggregate> parts = new LinkedHashSet<>(parts());
    StoredMarkers markers = markers(grain);
    if (flagsMarkers && markers != null) {
      forEachNullablePart(
          (_, input) -> Stream.ofNullable(markers.flagOf(input)).forEach(parts::add));
    }
    return new RollupQuery(
        new Expression.Bucket(stored(table.time()), grain.width(), grain.origin()),
        table.inSchema(periods.getFirst()),
        Expressions.all(Expressions.map(conditions, table::inSchema)),
        List.copyOf(parts));
  }

  /** The start may be an instant, or a date or a reading of the clock in some zone. */
  private boolean isStartOfPeriod(Expression key) {
    for (Expression inner = key; !inner.children().isEmpty(); inner = inner.children().getFirst()) {
      if (inner instanceof Expression.Call call
          && call.operation() == Operation.TO_LOCAL
          && TimeGrain.isStartOfBucket(
              Expression.Call.of(Operation.FROM_LOCAL, ValueType.TIMESTAMP, key, call.argument(1)),
              table.time())) {
        return true;
      }
    }
    return TimeGrain.isStartOfBucket(key, table.time());
  }

  /** The count of rows comes first, so that a bucket is never without a value. */
  private List<Aggregate> parts() {
    Set<Aggregate> parts =
        new LinkedHashSet<>(List.of(new Aggregate(Aggregate.Function.COUNT, null, null)));
    group.reductions().values().forEach(each -> parts.addAll(partsOf(each)));
    return List.copyOf(parts);
  }

  private List<Aggregate> partsOf(Reduction reduction) {
    List<Aggregate> plain = Reduction.mergeable(List.of(Expressions.map(reduction, this::stored)));
    List<Aggregate> parts = plain == null ? null : RollupParts.of(plain.getFirst());
    if (parts == null) {
      throw refusal(
          "can use only count, sum, avg, min, max, first, last, stddev, variance and the bool_ and bit_ aggregates, with no DISTINCT, and not of intervals or arrays");
    }
    return parts;
  }

  private static TallowException needsBucket() {
    return refusal(
        "must group by one bucket of time of a second or more, such as date_bin('10 minutes', time) or date_trunc('month', time)");
  }

  static TallowException refusal(String rule) {
    return new TallowException(ErrorCode.NOT_SUPPORTED, "a materialized view " + rule);
  }

  /** Returns the whole query, with its groups read from the rollup of this name. */
  Node reading(String name, ColumnIds ids) {
    Rollup rollup = table.schema().rollup(name);
    if (rollup == null) {
      throw new StaleSchemaException();
    }
    Node groups = new Reading(rollup, ids).groups();
    return Nodes.upwards(whole, node -> node.equals(group) ? groups : node);
  }

  private final class Reading {
    private final ColumnIds ids;
    private final Node.Table buckets;
    private final Map<Aggregate, Column> columns = new HashMap<>();
    private final Map<Column, Expression> keys;
    private final @Nullable StoredMarkers markers;
    private final Map<Reduction, Column> totals = new LinkedHashMap<>();

    /** Parts of two aggregates that count different markers, as a FILTER and its CASE do. */
    private final Set<Aggregate> disputed = new HashSet<>();

    Reading(Rollup rollup, ColumnIds ids) {
      this.ids = ids;
      buckets =
          new Node.Table(
              RollupQuery.tableOf(table.schema(), rollup), table.regions(), table.firstId());
      RollupQuery query = RollupQuery.of(rollup.contents());
      // Parts are matched by position, since a later release may bind their inputs in another form.
      List<Aggregate> parts = parts();
      if (!parts.stream()
          .map(Aggregate::function)
          .toList()
          .equals(
              query.aggregates().stream().limit(parts.size()).map(Aggregate::function).toList())) {
        throw new TallowException(
            ErrorCode.CORRUPT,
            "materialized view \"" + rollup.name() + "\" does not store what its query needs");
      }
      for (int i = 0; i < query.aggregates().size(); i++) {
        Column stored = query.column(rollup.contents(), i);
        columns.putIfAbsent(
            (i < parts.size() ? parts : query.aggregates()).get(i), table.column(stored));
      }
      markers = markers(query.bucket());
      if (markers != null) {
        noteMarkers(markers);
      }
      keys =
          Nodes.mapValues(
              group.keys(),
              key -> stored(key).equals(query.bucket()) ? table.time() : inlined(key));
    }

    private void noteMarkers(StoredMarkers markers) {
      Map<Column, Expression> tests = new LinkedHashMap<>();
      forEachNullablePart((part, input) -> {
        Column column = requireNonNull(columns.get(part));
        Expression test = markers.testOf(column, input, columns::get);
        if (!tests.computeIfAbsent(column, _ -> test).equals(test)) {
          disputed.add(part);
          tests.put(column, Expressions.test(Operation.IS_NULL, column));
        }
      });
      tests.values().removeIf(Expression.Constant.FALSE::equals);
      tests.forEach(ids::noteMarkers);
    }

    /** If the keys tell all series and buckets apart, each stored row is one of the view's. */
    Node groups() {
      boolean isOneToOne =
          keys.containsValue(table.time()) && keys.values().containsAll(table.tags());
      Map<Column, Expression> values = new LinkedHashMap<>();
      group
          .reductions()
          .forEach((column, reduction) -> {
            Aggregate aggregate = ((Reduction.Plain) reduction).toAggregate();
            List<Expression> parts =
                partsOf(reduction).stream()
                    .<Expression>map(part -> requireNonNull(columns.get(part)))
                    .toList();
            Expression value =
                isOneToOne
                    ? ofOneBucket(aggregate, parts)
                    : ofTotals(
                        aggregate,
                        RollupParts.totalsOf(aggregate, parts).stream().map(this::total).toList());
            values.put(column, marked(value, reduction, parts, isOneToOne));
          });
      if (isOneToOne) {
        values.putAll(keys);
        values.entrySet().removeIf(each -> each.getKey().equals(each.getValue()));
        return Nodes.compute(buckets, values);
      }
      Map<Column, Reduction> reductions = new LinkedHashMap<>();
      totals.forEach((reduction, column) -> reductions.put(column, reduction));
      return Nodes.compute(new Node.Group(buckets, keys, reductions), values);
    }

    /** Gives an aggregate a test of its own, where its parts do not say if it is a marker. */
    private Expression marked(
        Expression value, Reduction reduction, List<Expression> parts, boolean isOneToOne) {
      if (markers == null) {
        return value;
      }
      UnaryOperator<Expression> inAnyBucket =
          test ->
              isOneToOne || test instanceof Expression.Constant
                  ? test
                  : total(new Aggregate(Aggregate.Function.MAX, test, null));
      if (((Reduction.Plain) reduction).function() == Aggregate.Function.VAR_SAMP) {
        return markers.sampleVariance(
            value, inputOf(reduction), parts.get(1), columns::get, inAnyBucket);
      }
      return nullablePartsOf(reduction).stream()
          .filter(disputed::contains)
          .findFirst()
          .map(part ->
              markers.testOf(requireNonNull(columns.get(part)), inputOf(reduction), columns::get))
          .map(test -> StoredMarkers.withOwnMarkers(value, inAnyBucket.apply(test)))
          .orElse(value);
    }

    private Expression total(Aggregate total) {
      List<Expression> inputs =
          Stream.of(total.input(), total.order()).filter(Objects::nonNull).toList();
      return totals.computeIfAbsent(
          new Reduction.Plain(total.function(), inputs, false), each -> ids.next(each.type()));
    }
  }

  private static Expression ofOneBucket(Aggregate aggregate, List<Expression> parts) {
    return switch (aggregate.function()) {
      case AVG -> ofTotals(aggregate, parts);
      case VAR_SAMP ->
          variance(
              aggregate, arithmetic(Operation.MULTIPLY, parts.get(0), parts.get(1)), parts.get(1));
      default -> parts.getFirst();
    };
  }

  private static Expression ofTotals(Aggregate aggregate, List<Expression> totals) {
    Expression first = converted(totals.getFirst(), aggregate.resultType());
    return switch (aggregate.function()) {
      // As any average does, it starts from 0, which a sum of -0 does not change.
      case AVG ->
          arithmetic(Operation.DIVIDE, arithmetic(Operation.ADD, first, integer(0)), totals.get(1));
      case VAR_SAMP, VAR_POP ->
          variance(aggregate, arithmetic(Operation.ADD, first, totals.get(2)), totals.get(1));
      default -> first;
    };
  }

  private static Expression variance(Aggregate aggregate, Expression squares, Expression count) {
    Expression freedom =
        arithmetic(
            Operation.SUBTRACT,
            converted(count, ValueType.BIGINT),
            integer(aggregate.function() == Aggregate.Function.VAR_SAMP ? 1 : 0));
    // A test of the count alone would hide that the null comes from a stale marker.
    return Expressions.onlyIf(
        Expressions.isPresent(squares),
        Expressions.onlyIf(
            Expressions.test(Operation.GREATER, freedom, integer(0)),
            arithmetic(Operation.DIVIDE, squares, freedom)));
  }

  private static Expression arithmetic(Operation operation, Expression left, Expression right) {
    return Expression.Call.of(operation, left.type(), left, converted(right, left.type()));
  }

  private static Expression converted(Expression number, ValueType type) {
    Expression cast =
        number.type() == type ? number : Expression.Call.of(Operation.CAST, type, number);
    return number instanceof Expression.Constant ? Evaluator.fold(cast) : cast;
  }

  private static Expression integer(long value) {
    return Expression.Constant.of(ValueType.BIGINT, value);
  }
}
