package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.LookupColumn;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans work on whole series that names only some tags, as {@code PARTITION BY turbine} does where
 * the key is {@code (farm, turbine)}.
 *
 * <p>It first asks which names occur in more than one series. The others are worked on where they
 * are stored, and only those on the gateway. It asks again afterwards, since a write may have
 * repeated another name meanwhile.
 */
final class NamedSeries {
  /** A larger answer is not held while the names are asked for again. */
  private static final long MOST_ROWS = 1 << 20;

  private final Planner planner;

  private final Node input;
  private final Node source;
  private final Node.Table table;

  /** The tags that make a name. */
  private final List<Column> tags;

  NamedSeries(Planner planner, Node input, SeriesChain chain) {
    this.planner = planner;
    this.input = input;
    source = chain.source;
    table = chain.table;
    tags = table.tags().stream().filter(tag -> !chain.implied.contains(tag)).toList();
  }

  /** The keys and then the reductions, which must be mergeable. */
  Plan groups(List<Expression> keys, List<Reduction> reductions) {
    Function<Node, Plan.Scan> onOwners =
        rows -> WholeSeriesPlanner.groups(planner, chainOf(rows), keys, reductions);
    return checked(
        onOwners.apply(input),
        isRepeated ->
            new Plan.GroupWithScan(
                planner.groupOnGateway(only(isRepeated), keys, reductions),
                onOwners.apply(without(isRepeated))),
        null);
  }

  /** The rows that a scan of the chain gives, and perhaps others of the chain's. */
  Plan rows(List<Column> columns, Function<SeriesChain, Plan> scan) {
    Plan whole = scan.apply(chainOf(input));
    return checked(
        whole,
        isRepeated ->
            new Plan.Concatenate(
                whole.types(),
                List.of(
                    () -> planner.exactly(only(isRepeated), columns).plan(),
                    () -> scan.apply(chainOf(without(isRepeated))))),
        new Plan.Trial(MOST_ROWS, () -> planner.exactly(input, columns).plan()));
  }

  /** For an answer that cannot be merged from two places. */
  Plan unlessRepeated(Function<SeriesChain, Plan> onOwners, Supplier<Plan> onGateway) {
    return checked(onOwners.apply(chainOf(input)), _ -> onGateway.get(), null);
  }

  /** {@code inTwoPlaces} gets the condition that a series' name is repeated, if any is. */
  private Plan checked(
      Plan onOwners, Function<Expression, Plan> inTwoPlaces, Plan.@Nullable Trial trial) {
    List<ValueType> types = onOwners.types();
    Plan repeated = repeatedNames();
    BiFunction<Page, Page, Plan> askingAgain =
        (before, answer) ->
            new Plan.Staged(
                repeated,
                types,
                after ->
                    areSame(before, after)
                        ? new Plan.Values(types, answer)
                        : checked(onOwners, inTwoPlaces, trial),
                () -> onOwners);
    return new Plan.Staged(
        repeated,
        types,
        before ->
            new Plan.Staged(
                before.size() == 0 ? onOwners : inTwoPlaces.apply(isAmong(before)),
                types,
                answer -> askingAgain.apply(before, answer),
                () -> onOwners,
                trial),
        () -> onOwners);
  }

  /** Their number does not tell, since a DELETE can free one name while a write repeats another. */
  private boolean areSame(Page before, Page after) {
    return IntStream.range(0, tags.size())
        .allMatch(tag ->
            Arrays.equals(
                ((Vector.Texts) before.column(tag)).values(),
                0,
                before.size(),
                ((Vector.Texts) after.column(tag)).values(),
                0,
                after.size()));
  }

  /** In ascending order. Conditions on fields are left out, so that it reads only last values. */
  private Plan repeatedNames() {
    List<Expression> cheap =
        Nodes.conditionsOf(source).stream()
            .filter(
                each -> table.isOfSeries(each) || TimeRange.statedBy(each, table.time()) != null)
            .toList();
    Node series = Node.Group.distinct(Nodes.where(table, cheap), table.tags());
    Column count = planner.ids().next(ValueType.BIGINT);
    Node names =
        new Node.Group(
            series,
            Node.Group.distinct(series, tags).keys(),
            Map.of(count, Reductions.of(Aggregate.Function.COUNT)));
    Node repeated =
        Nodes.where(
            names,
            List.of(Expressions.test(Operation.GREATER, count, Constant.of(ValueType.BIGINT, 1))));
    return planner
        .exactly(new Node.Top(repeated, Expressions.ascending(tags), 0, 0, Node.NO_LIMIT), tags)
        .plan();
  }

  private Expression isAmong(Page names) {
    int[] complete =
        IntStream.range(0, names.size())
            .filter(row -> names.columns().stream().noneMatch(tag -> tag.isNull(row)))
            .toArray();
    List<Expression> tests = new ArrayList<>();
    tests.add(
        Expressions.isPresent(
            new Expression.Lookup(
                List.copyOf(tags),
                names.take(complete).columns().stream().map(LookupColumn::of).toList(),
                Operation.EQUAL,
                null,
                ValueType.BOOLEAN,
                planner.ids().next(ValueType.BOOLEAN).id())));
    if (complete.length < names.size()) {
      tags.forEach(tag -> tests.add(Expressions.test(Operation.IS_NULL, tag)));
    }
    return new Expression.Call(Operation.OR, tests, ValueType.BOOLEAN);
  }

  private Node without(Expression condition) {
    return only(Expressions.test(Operation.NOT, condition));
  }

  private Node only(Expression condition) {
    Node some = Nodes.where(source, List.of(condition));
    return Nodes.upwards(input, step -> step.equals(source) ? some : step);
  }

  private static SeriesChain chainOf(Node rows) {
    return requireNonNull(SeriesChain.ofNames(rows));
  }
}
