package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Plans groups over work on whole series that names every tag but the first, as {@code PARTITION BY
 * turbine} does where the key is {@code (farm, turbine)}.
 *
 * <p>It first asks which names occur in more than one series. The others are worked on where they
 * are stored, and only those on the gateway. It asks again afterwards, since a write may have
 * repeated another name meanwhile.
 */
final class NamedSeries {
  private final Planner planner;
  private final ColumnIds ids;
  private final Node input;
  private final Node source;
  private final Node.Table table;
  private final List<Expression> keys;
  private final List<Reduction> reductions;

  /** The tags that make a name. */
  private final List<Column> tags;

  NamedSeries(
      Planner planner,
      ColumnIds ids,
      Node input,
      Node source,
      List<Expression> keys,
      List<Reduction> reductions) {
    this.planner = planner;
    this.ids = ids;
    this.input = input;
    this.source = source;
    this.keys = keys;
    this.reductions = reductions;
    table = requireNonNull(Nodes.tableOf(source));
    int firstTag = table.firstId() + table.schema().firstTagId();
    tags = table.tags().stream().filter(tag -> tag.id() != firstTag).toList();
  }

  Plan plan() {
    Plan outline = onOwners(input);
    List<ValueType> types = outline.types();
    Plan repeated = repeatedNames();
    return new Plan.Staged(
        repeated,
        types,
        before ->
            new Plan.Staged(
                before.size() == 0 ? outline : inTwoPlaces(before),
                types,
                groups ->
                    new Plan.Staged(
                        repeated,
                        types,
                        after ->
                            after.size() == before.size() ? new Plan.Values(types, groups) : plan(),
                        () -> outline),
                () -> outline),
        () -> outline);
  }

  /** In ascending order. Conditions on fields are left out, so that it reads only last values. */
  private Plan repeatedNames() {
    List<Expression> cheap =
        Nodes.conditionsOf(source).stream()
            .filter(
                each -> table.isOfSeries(each) || TimeRange.statedBy(each, table.time()) != null)
            .toList();
    Node series = Node.Group.distinct(Nodes.where(table, cheap), table.tags());
    Column count = ids.next(ValueType.BIGINT);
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

  private Plan inTwoPlaces(Page names) {
    int[] complete =
        IntStream.range(0, names.size())
            .filter(row -> names.columns().stream().noneMatch(tag -> tag.isNull(row)))
            .toArray();
    List<Expression> tests = new ArrayList<>();
    tests.add(
        Expressions.isPresent(
            new Expression.Lookup(
                List.copyOf(tags),
                names.take(complete).columns(),
                Operation.EQUAL,
                Constant.TRUE.repeat(complete.length),
                ValueType.BOOLEAN)));
    if (complete.length < names.size()) {
      tags.forEach(tag -> tests.add(Expressions.test(Operation.IS_NULL, tag)));
    }
    Expression isRepeated = new Expression.Call(Operation.OR, tests, ValueType.BOOLEAN);
    return new Plan.GroupWithScan(
        planner.groupOnGateway(only(isRepeated), keys, reductions),
        (Plan.Scan) onOwners(only(Expressions.test(Operation.NOT, isRepeated))));
  }

  private Node only(Expression condition) {
    Node some = Nodes.where(source, List.of(condition));
    return Nodes.upwards(input, step -> step.equals(source) ? some : step);
  }

  private Plan onOwners(Node rows) {
    return requireNonNull(
        requireNonNull(WholeSeriesPlanner.ofNames(rows))
            .groups(keys, reductions, planner.limits()));
  }
}
