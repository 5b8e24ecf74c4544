package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys and aggregates of one query. While its clauses are bound, each aggregate stands in as a
 * column. {@link #over} then rewrites the clauses in terms of the groups.
 */
final class Grouping {
  private static final int MOST_AGGREGATES = 8192;
  private static final int MOST_GROUPING_ARGUMENTS = 31;

  /**
   * A call of time_bucket_gapfill.
   *
   * @param stated its own bounds, or null if WHERE gives them
   */
  record GapFill(
      Expression key,
      Expression time,
      Expression bucketOfTime,
      long step,
      @Nullable TimeRange stated) {}

  private final Scope scope;
  private final Map<Expression, Column> keys = new LinkedHashMap<>();
  private final List<Set<Column>> sets = new ArrayList<>();
  private final Map<Reduction, Column> reductions = new LinkedHashMap<>();
  private final Map<List<Expression>, Column> setCalls = new LinkedHashMap<>();
  private final Map<Expression, Expression> keysHidingInputs = new HashMap<>();
  private final GapFilling gaps;
  private final RandomCalls randomCalls;

  /** What stands for a column above the groups, where that is not the column itself. */
  private final Map<Column, Expression> replacements = new HashMap<>();

  Grouping(Scope scope, RandomCalls randomCalls) {
    this.randomCalls = randomCalls;
    this.scope = scope;
    this.gaps = new GapFilling(scope);
  }

  /** Whether the query has GROUP BY, or any clause has used an aggregate or gap filling. */
  boolean isUsed() {
    return !sets.isEmpty() || !reductions.isEmpty() || !setCalls.isEmpty() || gaps.isUsed();
  }

  Expression reduced(Reduction reduction) {
    if (reductions.size() == MOST_AGGREGATES) {
      throw Errors.pastLimit("a query can have at most " + MOST_AGGREGATES + " aggregates");
    }
    return reductions.computeIfAbsent(reduction, _ -> scope.ids().next(reduction.type()));
  }

  Map<Reduction, Column> reductions() {
    return reductions;
  }

  Expression filled(Plan.Fill fill, Expression value) {
    return gaps.filled(fill, value);
  }

  void fillGaps(GapFill call) {
    gaps.setBuckets(call);
  }

  /** {@code GROUPING(...)}, which has a bit for each key that a row's set lacks. */
  Expression setOf(List<Expression> asked) {
    if (asked.isEmpty() || asked.size() > MOST_GROUPING_ARGUMENTS) {
      throw Errors.syntax("GROUPING takes 1 to " + MOST_GROUPING_ARGUMENTS + " arguments");
    }
    return setCalls.computeIfAbsent(asked, _ -> scope.ids().next(ValueType.INTEGER));
  }

  void addSet(List<Expression> written) {
    Set<Column> set = new HashSet<>();
    for (Expression key : written) {
      if (Expressions.reads(key, this::isOfGroups)) {
        throw error("aggregate functions are not allowed in GROUP BY");
      }
      Expression value = Calendar.asKey(key);
      set.add(keys.computeIfAbsent(value, _ -> scope.ids().next(value.type())));
    }
    sets.add(set);
  }

  /**
   * Groups by the expression's columns too, where a table's whole key decides their values.
   *
   * @param readFor gives what the window or subquery behind a column reads
   */
  void addDependentKeys(Expression expression, Function<Column, List<Expression>> readFor) {
    if (keys.containsKey(expression) || randomCalls.isCallForRows(expression)) {
      return;
    }
    Node rows = scope.relation().node();
    if (expression instanceof Column column
        && Nodes.provides(rows, column)
        && (wasChecked()
            || Nodes.any(
                rows,
                node ->
                    node instanceof Node.Table table
                        && Nodes.provides(table, column)
                        && hasKeyOf(table)))) {
      Column key = scope.ids().next(column.type());
      keys.put(column, key);
      sets.forEach(set -> set.add(key));
    }
    List<Expression> parts =
        expression instanceof Column column ? readFor.apply(column) : expression.children();
    parts.forEach(each -> addDependentKeys(each, readFor));
  }

  /** A view passed this test when it was made, and must go on working if its table gains a tag. */
  private boolean wasChecked() {
    ViewBinder view = scope.context().view();
    return view != null && view.isStored() && view.typesAsDeclared;
  }

  private boolean hasKeyOf(Node.Table table) {
    ViewBinder view = scope.context().view();
    return (view == null || view.typesAsDeclared)
        && !sets.isEmpty()
        && !table.schema().isKeyless()
        && table.schema().key().stream()
            .map(column -> keys.get(DeclaredValues.shown(table.schema(), column, table::column)))
            .allMatch(key -> key != null && sets.stream().allMatch(set -> set.contains(key)));
  }

  boolean asksForSets() {
    return !setCalls.isEmpty();
  }

  /**
   * A name that GROUP BY takes for an output means that key in GROUPING too, and not these inputs.
   */
  void noteHidden(List<Expression> inputs, Expression key) {
    inputs.forEach(input -> keysHidingInputs.put(input, key));
  }

  boolean hasKey(Expression value) {
    return keys.containsKey(Calendar.asKey(value));
  }

  private boolean isOfGroups(Column column) {
    return reductions.containsValue(column)
        || setCalls.containsValue(column)
        || gaps.defines(column);
  }

  /** What is computed from each row. */
  List<Expression> inputs() {
    List<Expression> inputs = new ArrayList<>(keys.keySet());
    reductions.keySet().forEach(reduction -> inputs.addAll(reduction.inputs()));
    return inputs;
  }

  /** The groups of some rows, which are known to pass the conditions. */
  Node plan(Node rows, List<Expression> conditions, Subqueries subqueries) {
    Map<Column, Expression> keyValues = new LinkedHashMap<>();
    keys.forEach((value, column) -> keyValues.put(column, value));
    List<Expression> keysOfEverySet =
        keys.keySet().stream()
            .filter(key -> sets.stream().allMatch(set -> set.contains(keys.get(key))))
            .toList();
    Map<Column, Reduction> reduced = new LinkedHashMap<>();
    reductions.forEach((reduction, column) -> {
      Set<Column> read = subqueries.readBy(reduction.inputs());
      if (read.stream().anyMatch(scope::isOuter)
          && read.stream().noneMatch(each -> Nodes.provides(scope.relation().node(), each))) {
        throw Errors.unsupported("an aggregate over only the columns of an outer query");
      }
      reduced.put(
          column,
          reduction instanceof Reduction.TimeWeighted weighted && gaps.isUsed()
              ? weighted.fillingGaps()
              : new MicrosecondKeys(scope, rows).within(keysOfEverySet, reduction));
    });
    var group = new Node.Group(gaps.restrict(rows, conditions), keyValues, reduced);
    GroupingSets all = sets.size() > 1 ? new GroupingSets(scope, sets) : null;
    if (all != null && gaps.isUsed()) {
      throw Errors.unsupported("time_bucket_gapfill() with grouping sets");
    }
    setCalls.forEach((asked, column) -> {
      List<Column> columns = asked.stream().map(this::keyOf).toList();
      replacements.put(column, all == null ? Constant.of(column.type(), 0) : all.bitsOf(columns));
    });
    if (all != null) {
      return all.plan(group, replacements);
    }
    // These two take their time only in buckets, and must find it among the keys.
    return gaps.isUsed() || !Nodes.timeWeightedAt(group).isEmpty()
        ? group
        : new MicrosecondKeys(scope, group.input()).grouped(keyValues, reduced);
  }

  private Column keyOf(Expression asked) {
    Column key =
        keys.get(
            Calendar.asKey(hasKey(asked) ? asked : keysHidingInputs.getOrDefault(asked, asked)));
    if (key == null) {
      throw error("arguments to GROUPING must be grouping expressions of the query");
    }
    return key;
  }

  List<Expression> filledValues() {
    return gaps.values();
  }

  /** The groups with rows for their gaps, if the query asks for those. */
  Node filled(Node groups) {
    return gaps.plan(groups, keys, this::over);
  }

  /** Rewrites an expression over the input as one over the groups. */
  Expression over(Expression expression) {
    // A constant that a grouping set can turn to null has been spelled differently.
    Column key = expression instanceof Constant ? null : keys.get(expression);
    if (key != null) {
      return key;
    }
    if (randomCalls.isCallForRows(expression)) {
      return Calls.call(
          Operation.RANDOM,
          ValueType.DOUBLE,
          Expressions.concat(expression.children().subList(0, 1), keys.values()));
    }
    if (!(expression instanceof Column column)) {
      return expression.mapChildren(this::over);
    }
    if (Nodes.provides(scope.relation().node(), column)) {
      throw error(
          nameOf(column)
              + " must appear in the GROUP BY clause or be used in an aggregate function");
    }
    return replacements.getOrDefault(column, column);
  }

  private String nameOf(Column column) {
    return scope.relation().columns().stream()
        .filter(named -> named.value().columnIds().contains(column.id()))
        .map(named -> "column \"" + named.name() + "\"")
        .findFirst()
        .orElse("a column");
  }

  static TallowException error(String message) {
    return new TallowException(ErrorCode.GROUPING_ERROR, message);
  }
}
