package io.tallow.engine;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * A seeded history of three series that fill whole chunks, with late, repeated, partial, corrected
 * and expired rows. Every region that it is given gets the same.
 */
final class LongSeries {
  static final long TICK = TimeUnit.MINUTES.toNanos(10);

  private final Random random;
  private final List<TestRegion> regions;
  private final DoubleSupplier doubles;
  private final LongSupplier integers;
  private long now;
  private long ttl;

  LongSeries(
      Random random, List<TestRegion> regions, DoubleSupplier doubles, LongSupplier integers) {
    this.random = random;
    this.regions = regions;
    this.doubles = doubles;
    this.integers = integers;
  }

  void change() {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> regions.forEach(region -> region.flush(schema(), now));
      case 3 -> regions.forEach(region -> region.compact(schema(), now, true));
      case 4 -> correct();
      case 5 -> write(anyTime(), random.nextInt(1, 30));
      case 6 -> ttl = ttl == 0 && now > 4000 * TICK ? now * 3 / 4 : ttl;
      default -> now = write(now, random.nextInt(2500));
    }
  }

  private TableSchema schema() {
    return Turbines.schema(Turbines.ALL, ttl);
  }

  private long anyTime() {
    return TICK * random.nextLong(now / TICK + 1);
  }

  private long write(long from, int ticks) {
    int lacking = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 50);
    List<Object[]> rows = new ArrayList<>();
    for (int i = 0; i < ticks * 3; i++) {
      long time = from + i / 3 * TICK;
      Object[] row = new Object[Turbines.ALL.size()];
      row[Turbines.TIME.id()] = time;
      row[Turbines.FARM.id()] = "f" + i % 3 / 2;
      row[Turbines.TURBINE.id()] = "t" + i % 3;
      row[Turbines.POWER.id()] = random.nextInt(lacking) == 0 ? null : doubles.getAsDouble();
      row[Turbines.STATUS.id()] = random.nextInt(lacking) == 0 ? null : integers.getAsLong();
      row[Turbines.ALARM.id()] = random.nextInt(lacking) == 0 ? null : "a" + i % 5;
      row[Turbines.PITCH.id()] = i % 3 == 0 ? null : Math.floorDiv(i, 400) / 4.0;
      if (random.nextInt(lacking) > 0 && time >= regions.getFirst().store.sealedBefore()) {
        rows.add(row);
      }
    }
    byte[] batch = Turbines.batch(rows);
    regions.forEach(region -> region.apply(batch));
    return from + ticks * TICK;
  }

  private void correct() {
    long from = anyTime();
    ScanPlan rows =
        ScanPlan.of(
            Turbines.SCHEMA,
            from,
            from + random.nextInt(40) * TICK,
            List.of(new ScanPlan.TagFilter(Turbines.TURBINE.id(), List.of("t" + from / TICK % 3))),
            null,
            null,
            Turbines.rows(Turbines.TIME).output());
    Expression power =
        random.nextBoolean()
            ? Expression.Constant.nullOf(ValueType.DOUBLE)
            : Expression.Constant.of(0.25);
    var correction =
        new Correction.ByRule(
            Correction.Where.of(rows),
            random.nextBoolean()
                ? List.of()
                : List.of(new Correction.Assignment(Turbines.POWER.id(), power)));
    regions.forEach(region -> region.correct(correction, schema(), now));
  }

  /** Draws a range of time for a plan. */
  Plans anyRange() {
    long from = random.nextBoolean() ? Long.MIN_VALUE : anyTime();
    long to = random.nextBoolean() ? Long.MAX_VALUE : anyTime();
    return (filter, output) ->
        ScanPlan.of(Turbines.SCHEMA, from, to, List.of(), null, filter, output)
            .notBefore(schema().oldestLiveTime(now));
  }

  interface Plans {
    ScanPlan of(Expression filter, ScanPlan.Output output);
  }

  /** Means the same as a filter, but no shortcut sees through it. */
  static Expression disguised(Expression filter) {
    return Expression.Call.of(Operation.OR, ValueType.BOOLEAN, filter, Expression.Constant.FALSE);
  }
}
