package io.tallow.engine;

import static io.tallow.engine.Turbines.ALARM;
import static io.tallow.engine.Turbines.BLADE;
import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.STATUS;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Draws plans that between them take every path of a scan. */
final class RandomPlans {
  private static final Expression NEXT_STATUS =
      Expression.Call.of(
          Operation.ADD, ValueType.BIGINT, STATUS, Expression.Constant.of(ValueType.BIGINT, 1));

  private final Random random;

  RandomPlans(Random random) {
    this.random = random;
  }

  ScanPlan next(List<Expression.Column> columns, long now, long tick) {
    long minTime = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong(-10, now + 1);
    long maxTime = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(-10, now + 1);
    List<ScanPlan.TagFilter> filters = new ArrayList<>();
    if (random.nextInt(4) == 0) {
      filters.add(new ScanPlan.TagFilter(FARM.id(), some(List.of("f0", "f1", "f2", "absent"))));
    }
    if (random.nextInt(4) == 0) {
      filters.add(new ScanPlan.TagFilter(TURBINE.id(), some(List.of("t0", "t1", "t17"))));
    }
    if (random.nextInt(8) == 0) {
      // With the others, these may name whole series.
      filters.add(new ScanPlan.TagFilter(BLADE.id(), List.of("b1")));
      filters.add(new ScanPlan.TagFilter(FARM.id(), some(List.of("f0", "f1", "f2"))));
      filters.add(new ScanPlan.TagFilter(TURBINE.id(), List.of("t1")));
    }
    Expression seriesFilter =
        random.nextInt(6) == 0 ? greater(TURBINE, Expression.Constant.of("t0")) : null;
    Expression rowFilter =
        random.nextInt(4) == 0
            ? greater(STATUS, Expression.Constant.of(ValueType.BIGINT, 1))
            : random.nextInt(4) == 0 && columns.contains(Turbines.PITCH) ? rareValues() : null;
    ScanPlan.Output output =
        switch (random.nextInt(5)) {
          case 0 -> rawRows(columns);
          case 2 -> wholeSeries(now, tick);
          case 1 -> lastValues(columns);
          default -> groups(columns, now, tick);
        };
    return ScanPlan.of(Turbines.SCHEMA, minTime, maxTime, filters, seriesFilter, rowFilter, output);
  }

  /** None stands for a delete. */
  List<Correction.Assignment> assignments() {
    Expression power =
        random.nextBoolean()
            ? Expression.Constant.nullOf(ValueType.DOUBLE)
            : Expression.Constant.of(0.25);
    Expression alarm = random.nextBoolean() ? Expression.Constant.nullOf(ValueType.TEXT) : BLADE;
    return random.nextInt(3) == 0
        ? List.of()
        : some(
            List.of(
                new Correction.Assignment(STATUS.id(), NEXT_STATUS),
                new Correction.Assignment(Turbines.POWER.id(), power),
                new Correction.Assignment(ALARM.id(), alarm)));
  }

  ScanPlan latest(long now) {
    List<Aggregate> aggregates =
        List.of(
            Turbines.aggregate(Function.MAX, TIME),
            Turbines.aggregate(Function.LAST, Turbines.POWER),
            Turbines.aggregate(Function.LAST, ALARM));
    var groups = new ScanPlan.Groups(some(List.of(FARM, TURBINE, BLADE)), aggregates, 1 << 20);
    return Turbines.plan(groups)
        .within(random.nextLong(now + 1), random.nextInt(4) == 0 ? now / 2 : now);
  }

  ScanPlan dashboard(long now) {
    long maxTime = random.nextBoolean() ? Long.MAX_VALUE : now - random.nextLong(now / 4 + 1);
    return dashboard(random.nextLong(now / 4 + 1), maxTime);
  }

  ScanPlan dashboard(long minTime, long maxTime) {
    long minute = TimeUnit.MINUTES.toNanos(1);
    int width = random.nextInt(1, 4);
    List<Expression> keys =
        some(
            List.of(
                TURBINE,
                new Expression.Bucket(TIME, width * minute, random.nextInt(width) * minute)));
    List<Aggregate> aggregates =
        List.of(
            new Aggregate(Function.COUNT, null, null),
            Turbines.aggregate(Function.AVG, Turbines.POWER),
            Turbines.aggregate(Function.MAX, STATUS),
            Turbines.aggregate(Function.FIRST, Turbines.POWER),
            Turbines.aggregate(Function.MAX, TIME));
    return ScanPlan.of(
        Turbines.SCHEMA,
        minTime,
        maxTime,
        List.of(),
        null,
        null,
        new ScanPlan.Groups(keys, aggregates, 1 << 20));
  }

  private ScanPlan.RawRows rawRows(List<Expression.Column> columns) {
    List<Expression.Column> wanted =
        new ArrayList<>(List.of(random.nextBoolean() ? TIME : one(columns), one(columns)));
    List<ScanPlan.RowOrder> order =
        wanted.stream()
            .limit(random.nextInt(3))
            .map(key -> new ScanPlan.RowOrder(key, random.nextBoolean(), random.nextBoolean()))
            .toList();
    wanted.addAll(some(columns));
    long limit = random.nextBoolean() ? ScanPlan.RawRows.NO_LIMIT : random.nextInt(40);
    if (order.size() == 2 && order.getFirst().key().equals(TIME) && limit % 2 == 0) {
      // The second key then decides between several times, as it does for a PostgreSQL client.
      var bucket = new Expression.Bucket(TIME, (limit + 1) * Timestamps.SECOND, 0);
      order =
          List.of(
              new ScanPlan.RowOrder(bucket, order.getFirst().descending(), false), order.getLast());
    }
    return new ScanPlan.RawRows(wanted, order, limit, one(List.of(30, 700, 100_000)));
  }

  private ScanPlan.Groups lastValues(List<Expression.Column> columns) {
    List<Aggregate> aggregates = new ArrayList<>(List.of(Turbines.aggregate(Function.MAX, TIME)));
    some(columns).stream()
        .filter(column -> !Turbines.TAGS.contains(column))
        .forEach(column -> {
          Expression isNull = Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, column);
          for (Expression input : some(List.of(column, isNull))) {
            aggregates.add(Turbines.aggregate(Function.LAST, input));
          }
        });
    return new ScanPlan.Groups(some(List.of(FARM, TURBINE, BLADE)), aggregates, 1 << 20);
  }

  /** The first output has a time, the tags and a power, and a neighbour's power follows those. */
  private ScanPlan.WholeSeries wholeSeries(long now, long tick) {
    long width =
        random.nextBoolean()
            ? TimeUnit.MINUTES.toNanos(1)
            : random.nextLong(1, 20 * tick + now / 50);
    List<Expression> keys = List.of(new Expression.Bucket(TIME, width, 0), FARM, TURBINE, BLADE);
    ScanPlan.Output first =
        random.nextBoolean()
            ? ScanPlan.RawRows.inOnePage(List.of(TIME, FARM, TURBINE, BLADE, Turbines.POWER))
            : new ScanPlan.Groups(
                keys,
                List.of(
                    Turbines.aggregate(one(List.of(Function.MAX, Function.LAST)), Turbines.POWER)),
                1 << 20);
    var time = new Expression.Column(0, ValueType.TIMESTAMP);
    List<Expression> tags =
        IntStream.rangeClosed(1, 3)
            .<Expression>mapToObj(i -> new Expression.Column(i, ValueType.TEXT))
            .toList();
    var power = new Expression.Column(4, ValueType.DOUBLE);
    var other = new Expression.Column(5, ValueType.DOUBLE);
    var neighbour =
        new ScanPlan.Neighbour(
            power, one(List.of(-3, -1, 1, 2)), random.nextBoolean(), Expression.Constant.of(0.5));
    ScanPlan.Output then =
        random.nextBoolean()
            ? ScanPlan.RawRows.inOnePage(List.of(time, other))
            : new ScanPlan.Groups(
                some(List.of(time, tags.getFirst())),
                List.of(
                    new Aggregate(Function.COUNT, other, null),
                    new Aggregate(Function.SUM, other, null)),
                1 << 20);
    return new ScanPlan.WholeSeries(
        first,
        tags,
        time,
        List.of(neighbour),
        random.nextBoolean() ? null : greater(other, power),
        then);
  }

  private ScanPlan.Groups groups(List<Expression.Column> columns, long now, long tick) {
    long width = random.nextLong(1, random.nextBoolean() ? 20 * tick : now + 2);
    var bucket = new Expression.Bucket(TIME, width, random.nextLong(width));
    List<Expression> keys = some(List.of(FARM, bucket, TURBINE, BLADE));
    if (random.nextInt(5) == 0) {
      keys.add(one(List.of(ALARM, NEXT_STATUS)));
    }
    List<Aggregate> aggregates =
        new ArrayList<>(some(List.of(new Aggregate(Function.COUNT, null, null))));
    for (int i = random.nextInt(4); i > 0; i--) {
      Expression input = random.nextInt(6) == 0 ? NEXT_STATUS : one(columns);
      Function function =
          input.type().isNumber() && random.nextBoolean()
              ? one(List.of(Function.SUM, Function.AVG))
              : one(
                  List.of(
                      Function.COUNT, Function.MIN, Function.MAX, Function.FIRST, Function.LAST));
      aggregates.add(Turbines.aggregate(function, input));
    }
    ScanPlan.FirstBuckets first =
        keys.contains(bucket) && random.nextInt(3) == 0
            ? new ScanPlan.FirstBuckets(bucket, random.nextBoolean(), random.nextInt(1, 9))
            : null;
    return new ScanPlan.Groups(keys, aggregates, 1 << 20, first);
  }

  /** Filters that the bounds of many blocks rule out. */
  private Expression rareValues() {
    List<Expression> tests =
        List.of(
            greater(Turbines.POWER, Expression.Constant.of(random.nextInt(360, 400) / 4.0)),
            greater(Expression.Constant.of(random.nextInt(12) / 4.0), Turbines.PITCH),
            greater(STATUS, Expression.Constant.of(ValueType.BIGINT, 3)));
    return random.nextBoolean()
        ? one(tests)
        : Expression.Call.of(Operation.AND, ValueType.BOOLEAN, one(tests), one(tests));
  }

  private static Expression greater(Expression left, Expression right) {
    return Expression.Call.of(Operation.GREATER, ValueType.BOOLEAN, left, right);
  }

  private <T> T one(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private <T> List<T> some(List<? extends T> choices) {
    List<T> chosen = new ArrayList<>(choices);
    chosen.removeIf(_ -> random.nextBoolean());
    return chosen;
  }
}
