package io.tallow.engine;

import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupParts;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * What a region's rollups must hold: their queries over every row that was ever written and not
 * deleted. It answers a scan of a rollup by way of a plain table of its buckets.
 */
final class RollupModel {
  private static final List<Aggregate> WANTED =
      List.of(
          new Aggregate(Aggregate.Function.COUNT, null, null),
          Turbines.aggregate(Aggregate.Function.AVG, Turbines.POWER),
          Turbines.aggregate(Aggregate.Function.AVG, Turbines.STATUS),
          Turbines.aggregate(Aggregate.Function.MAX, Turbines.STATUS),
          Turbines.aggregate(Aggregate.Function.FIRST, Turbines.POWER),
          Turbines.aggregate(Aggregate.Function.LAST, Turbines.ALARM));

  private final Random random;
  private final List<Rollup> rollups = new ArrayList<>();
  private int nextId = Turbines.ALL.size();

  RollupModel(Random random) {
    this.random = random;
  }

  TableSchema addedTo(TableSchema table) {
    return table.redefined(table.name(), table.columns(), nextId).withRollups(rollups);
  }

  /**
   * Makes a rollup, and drops the oldest if there are three. Buckets are 50, 100 or 200 ticks long.
   */
  void create(long tick, long firstTime) {
    var bucket = new Expression.Bucket(Turbines.TIME, (50 * tick) << random.nextInt(3), 7 * tick);
    Expression filter =
        Expression.Call.of(
            Operation.GREATER,
            ValueType.BOOLEAN,
            Turbines.STATUS,
            Expression.Constant.of(ValueType.BIGINT, 1));
    List<Aggregate> parts = WANTED.stream().flatMap(each -> RollupParts.of(each).stream()).toList();
    var query = new RollupQuery(bucket, bucket, random.nextInt(4) == 0 ? filter : null, parts);
    rollups.add(
        new Rollup(
            "r" + nextId,
            null,
            new Rollup.Contents(nextId, query.encode(), firstTime),
            random.nextInt(3) == 0 ? 3000 * tick : 0,
            Long.MIN_VALUE,
            null));
    nextId += parts.size();
    if (rollups.size() > 2) {
      rollups.removeFirst();
    }
  }

  /** Moves a delete's times to edges that all rollups share, where they reach expired rows. */
  static ScanPlan inWholeBuckets(ScanPlan plan, long tick, long oldestLive) {
    LongUnaryOperator edge =
        time -> Math.floorDiv(time - 7 * tick, 200 * tick) * 200 * tick + 7 * tick;
    LongPredicate isNear = time -> time > Long.MIN_VALUE && time - 200 * tick < oldestLive;
    return plan.within(
        isNear.test(plan.minTime()) ? edge.applyAsLong(plan.minTime()) : plan.minTime(),
        isNear.test(plan.maxTime()) ? edge.applyAsLong(plan.maxTime()) - 1 : plan.maxTime());
  }

  /** Draws a scan of raw rows that a rollup could answer. */
  ScanPlan rawGroups(ScanPlan conditions, long tick) {
    List<Expression> keys =
        new ArrayList<>(
            List.of(
                Turbines.FARM,
                new Expression.Bucket(Turbines.TIME, (100 * tick) << random.nextInt(3), 7 * tick)));
    keys.removeIf(_ -> random.nextBoolean());
    return conditions.giving(new ScanPlan.Groups(keys, WANTED, 1 << 20));
  }

  /**
   * Turns a scan of raw rows into one of a rollup, with an aggregate of its type in place of each
   * field.
   */
  ScanPlan overRollup(ScanPlan conditions) {
    Rollup.Contents contents = rollups.get(random.nextInt(rollups.size())).contents();
    RollupQuery query = RollupQuery.of(contents);
    List<Expression.Column> columns =
        new ArrayList<>(List.of(Turbines.TIME, Turbines.FARM, Turbines.TURBINE, Turbines.BLADE));
    Expression.Column power = query.column(contents, 1);
    columns.add(power);
    ScanPlan.Output output =
        switch (conditions.output()) {
          case ScanPlan.WholeSeries steps ->
              new ScanPlan.WholeSeries(
                  ScanPlan.RawRows.inOnePage(columns),
                  steps.series(),
                  steps.time(),
                  steps.neighbours(),
                  steps.filter(),
                  steps.then());
          case ScanPlan.Groups groups when random.nextBoolean() ->
              new ScanPlan.Groups(
                  groups.keys().stream()
                      .filter(
                          key -> key instanceof Expression.Bucket || Turbines.TAGS.contains(key))
                      .toList(),
                  List.of(
                      Turbines.aggregate(
                          random.nextBoolean() ? Aggregate.Function.LAST : Aggregate.Function.SUM,
                          power)),
                  1 << 20,
                  groups.firstBuckets());
          default -> {
            IntStream.range(0, query.aggregates().size())
                .forEach(i -> columns.add(query.column(contents, i)));
            yield random.nextInt(4) == 0
                ? new ScanPlan.RawRows(
                    columns,
                    List.of(new ScanPlan.RowOrder(Turbines.TIME, random.nextBoolean(), false)),
                    5,
                    100)
                : new ScanPlan.RawRows(
                    columns,
                    List.of(),
                    ScanPlan.RawRows.NO_LIMIT,
                    random.nextBoolean() ? 300 : 100_000);
          }
        };
    return conditions.withRowFilter(null).giving(output).reading(contents);
  }

  static ReferenceTable bucketsOf(Rollup.Contents contents, ReferenceTable rows) {
    RollupQuery query = RollupQuery.of(contents);
    List<Expression> keys =
        List.of(query.bucket(), Turbines.FARM, Turbines.TURBINE, Turbines.BLADE);
    ScanPlan plan =
        Turbines.plan(new ScanPlan.Groups(keys, query.aggregates(), 1 << 20))
            .withRowFilter(query.filter())
            .notBefore(contents.firstTime());
    ReferenceTable buckets = new ReferenceTable();
    for (List<Object> group : rows.query(plan)) {
      Object[] row = new Object[contents.id() + query.aggregates().size()];
      row[Turbines.TIME.id()] = group.getFirst();
      for (int i = 1; i < group.size(); i++) {
        row[i < keys.size() ? Turbines.TAGS.get(i - 1).id() : contents.id() + i - keys.size()] =
            group.get(i);
      }
      buckets.write(row);
    }
    return buckets;
  }
}
