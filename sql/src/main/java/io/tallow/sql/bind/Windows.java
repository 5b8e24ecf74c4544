package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.WindowCall;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Window;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The window functions of one SELECT, gathered by partition and order. */
final class Windows {
  private static final Map<String, WindowFunction.Kind> FUNCTIONS =
      EnumSet.complementOf(
              EnumSet.of(WindowFunction.Kind.AGGREGATE, WindowFunction.Kind.PERCENTILE))
          .stream()
          .collect(Collectors.toMap(kind -> kind.name().toLowerCase(Locale.ROOT), kind -> kind));

  private static final int MOST_SORTINGS = 64;

  private record Sorting(List<Expression> partition, List<RowOrder> order) {}

  private final Scope scope;
  private final Map<String, Window.Spelled> named = new HashMap<>();
  private final Map<Sorting, Map<WindowCall, Column>> calls = new LinkedHashMap<>();

  Windows(Scope scope, Map<String, Window.Spelled> definitions) {
    this.scope = scope;
    definitions.forEach((name, window) -> named.put(name, spelledOut(window)));
  }

  static boolean needsWindow(String function) {
    return FUNCTIONS.containsKey(function);
  }

  boolean defines(Column column) {
    return calls.values().stream().anyMatch(each -> each.containsValue(column));
  }

  Expression bind(Binder binder, Syntax.Windowed written) {
    Syntax.Call call = withBoundInputs(binder, written.call());
    Window.Spelled window = spelledOut(written.window());
    Sorting sorting =
        new Sorting(
            new MicrosecondKeys(scope, scope.relation().node())
                .partition(window.partitionBy().stream().map(binder::bind).toList()),
            window.orderBy().stream()
                .map(key ->
                    new RowOrder(binder.bind(key.value()), key.descending(), key.nullsFirst()))
                .toList());
    Frame frame =
        new Frames(binder, sorting.order)
            .bind(Objects.requireNonNullElse(window.frame(), Window.Frame.DEFAULT));
    WindowFunction.Kind kind = FUNCTIONS.get(call.name());
    if (written.ignoreNulls() && (kind == null || !kind.picksAValue())) {
      throw Errors.windowing(call.name() + "() does not take IGNORE NULLS");
    }
    if (kind == null) {
      return aggregate(call, sorting, frame);
    }
    if (call.hasAggregateClause()) {
      throw Errors.unsupported("DISTINCT, ORDER BY or FILTER in " + call.name() + "()");
    }
    List<Expression> arguments = arguments(kind, new Arguments(binder, call));
    ValueType type =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK -> ValueType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> ValueType.DOUBLE;
          case NTILE -> ValueType.INTEGER;
          default -> arguments.getFirst().type();
        };
    var bound = new WindowCall(kind, arguments, written.ignoreNulls(), null, frame);
    Column result = add(sorting, bound, type);
    return kind.picksAValue() ? Label.carry(bound.values(), result) : result;
  }

  /** They come first: they may hold aggregates of the query itself, or give parameters types. */
  private static Syntax.Call withBoundInputs(Binder binder, Syntax.Call call) {
    UnaryOperator<Syntax> bound =
        each ->
            switch (each) {
              case Syntax.Star _ -> each;
              case Syntax.NamedArgument(String name, Syntax value) ->
                  new Syntax.NamedArgument(name, binder.boundIfTyped(value));
              default -> binder.boundIfTyped(each);
            };
    return new Syntax.Call(
        call.name(),
        call.arguments().stream().map(bound).toList(),
        call.distinct(),
        call.orderBy(),
        call.filter() == null ? null : bound.apply(call.filter()),
        call.withinGroup());
  }

  private static List<Expression> arguments(WindowFunction.Kind kind, Arguments arguments) {
    return switch (kind) {
      case NTILE -> List.of(arguments.expect(1, 1).get(0, ValueType.BIGINT));
      case FIRST_VALUE, LAST_VALUE -> List.of(arguments.expect(1, 1).get(0));
      case NTH_VALUE -> List.of(arguments.expect(2, 2).get(0), arguments.get(1, ValueType.BIGINT));
      case LAG, LEAD -> {
        Syntax.Call call = arguments.expect(1, 3).call();
        Syntax fallback = arguments.count() == 3 ? call.argument(2) : Syntax.Untyped.NULL;
        List<Expression> values =
            arguments.binder().unify(List.of(call.argument(0), fallback), arguments.function());
        Expression distance =
            arguments.count() > 1
                ? arguments.get(1, ValueType.BIGINT)
                : Constant.of(ValueType.BIGINT, 1);
        yield List.of(values.getFirst(), distance, values.getLast());
      }
      default -> {
        arguments.expect(0, 0);
        yield List.of();
      }
    };
  }

  /** Binds it as an ordinary aggregate of a grouping of its own, and takes over its reductions. */
  private Expression aggregate(Syntax.Call call, Sorting sorting, Frame frame) {
    if (call.distinct() || !call.orderBy().isEmpty() || call.withinGroup() != null) {
      throw Errors.unsupported("DISTINCT, ORDER BY or WITHIN GROUP in a window function");
    }
    Grouping own = new Grouping(scope, new RandomCalls(scope));
    Expression value = new Binder(new Clause(scope), own, "a window function").bind(call);
    if (own.reductions().isEmpty()) {
      throw Errors.windowing(call.name() + "() is neither a window function nor an aggregate");
    }
    Map<Column, Expression> results = new HashMap<>();
    own.reductions()
        .forEach((reduction, column) -> {
          var each =
              new WindowCall(WindowFunction.Kind.AGGREGATE, List.of(), false, reduction, frame);
          results.put(column, add(sorting, each, column.type()));
        });
    return Expressions.replace(value, results);
  }

  private Column add(Sorting sorting, WindowCall call, ValueType type) {
    Node step =
        new Node.Window(
            Node.ONE_ROW, sorting.partition, sorting.order, Map.of(new Column(-1, type), call));
    if (Nodes.readBy(step).stream().anyMatch(this::defines)) {
      throw Errors.windowing("window function calls cannot be nested");
    }
    if (!calls.containsKey(sorting)) {
      if (calls.size() == MOST_SORTINGS) {
        throw Errors.pastLimit("a SELECT can have at most " + MOST_SORTINGS + " different windows");
      }
      scope.context().countStep();
    }
    return calls
        .computeIfAbsent(sorting, _ -> new LinkedHashMap<>())
        .computeIfAbsent(call, _ -> scope.ids().next(type));
  }

  /** {@code prepare} adds the subqueries that the calls need. */
  Node addTo(
      Node rows, BiFunction<Node, List<Expression>, Node> prepare, UnaryOperator<Expression> over) {
    Node result = rows;
    for (var each : calls.entrySet()) {
      Map<Column, WindowCall> byColumn = new LinkedHashMap<>();
      each.getValue().forEach((call, column) -> byColumn.put(column, call));
      Node window = new Node.Window(result, each.getKey().partition, each.getKey().order, byColumn);
      List<Expression> read = Nodes.expressions(window);
      result = Nodes.map(window, input -> prepare.apply(input, read), over);
    }
    return result;
  }

  /** The expressions of the call that gives a column, if one does. */
  List<Expression> readFor(Column column) {
    List<Expression> read = new ArrayList<>();
    calls.forEach((sorting, sorted) ->
        sorted.forEach((call, result) -> {
          if (result.equals(column)) {
            read.addAll(
                Nodes.expressions(
                    new Node.Window(
                        Node.ONE_ROW, sorting.partition, sorting.order, Map.of(result, call))));
          }
        }));
    return read;
  }

  private Window.Spelled spelledOut(Window window) {
    if (!(window instanceof Window.Spelled own)) {
      return find(((Window.Named) window).name());
    }
    if (own.base() == null) {
      return own;
    }
    Window.Spelled base = find(own.base());
    if (!own.partitionBy().isEmpty()
        || (!own.orderBy().isEmpty() && !base.orderBy().isEmpty())
        || base.frame() != null) {
      throw Errors.windowing(
          "cannot override the partition, order or frame of window " + own.base());
    }
    return new Window.Spelled(
        null, base.partitionBy(), Expressions.concat(base.orderBy(), own.orderBy()), own.frame());
  }

  private Window.Spelled find(Name name) {
    Window.Spelled window = named.get(name.text());
    if (window == null) {
      throw Errors.windowing("window " + name + " does not exist");
    }
    return window;
  }
}
