package io.tallow.sql.modify;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Works on the conditions of corrections that their regions evaluate. */
final class Rules {
  private Rules() {}

  /** Columns are named by their ids in the table. */
  static Expression conditionOf(Correction.Where where, TableSchema table) {
    List<Expression> all = new ArrayList<>();
    for (ScanPlan.TagFilter filter : where.tagFilters()) {
      all.add(
          Expressions.in(
              new Expression.Column(filter.columnId(), ValueType.TEXT),
              filter.values().stream().sorted().map(Constant::of).toList()));
    }
    if (table.hasTime()) {
      var time = new Expression.Column(table.timeColumn().id(), ValueType.of(table.timeColumn()));
      all.add(
          Expressions.test(
              Operation.GREATER_OR_EQUAL, time, Constant.of(time.type(), where.minTime())));
      all.add(
          Expressions.test(
              Operation.LESS_OR_EQUAL, time, Constant.of(time.type(), where.maxTime())));
    }
    Stream.ofNullable(where.seriesFilter()).forEach(all::add);
    Stream.ofNullable(where.rowFilter()).forEach(all::add);
    return requireNonNullElse(Expressions.all(all), Constant.TRUE);
  }

  /** A scan that evaluates all of a rule on the rows before a time, and gives only counts. */
  static ScanPlan trialBefore(long time, Correction.ByRule rule, TableSchema table) {
    List<Aggregate> counts = new ArrayList<>();
    counts.add(new Aggregate(Aggregate.Function.COUNT, null, null));
    rule.assignments()
        .forEach(each -> counts.add(new Aggregate(Aggregate.Function.COUNT, each.value(), null)));
    Correction.Where where = rule.where();
    return where
        .scanOf(table)
        .within(where.minTime(), Math.min(where.maxTime(), time - 1))
        .giving(new ScanPlan.Groups(List.of(), counts, 1));
  }

  static Correction.ByRule from(long time, Correction.ByRule rule) {
    Correction.Where where = rule.where();
    return new Correction.ByRule(
        new Correction.Where(
            Math.max(time, where.minTime()),
            where.maxTime(),
            where.tagFilters(),
            where.seriesFilter(),
            where.rowFilter()),
        rule.assignments());
  }

  /**
   * The late rule, except that a row before the time must also meet the early one, and gets its
   * values.
   */
  static Correction.ByRule joinedAt(
      long time, Correction.ByRule early, Correction.ByRule late, TableSchema table) {
    if (early.equals(late)) {
      return late;
    }
    var column = new Expression.Column(table.timeColumn().id(), ValueType.of(table.timeColumn()));
    Expression isEarly = Expressions.test(Operation.LESS, column, Constant.of(column.type(), time));
    List<Correction.Assignment> assignments = new ArrayList<>();
    for (Correction.Assignment each : late.assignments()) {
      Expression earlyValue = early.assignments().get(assignments.size()).value();
      assignments.add(
          new Correction.Assignment(
              each.columnId(),
              Expression.Call.of(
                  Operation.CASE, earlyValue.type(), isEarly, earlyValue, each.value())));
    }
    Correction.Where where = late.where();
    if (early.where().equals(where)) {
      return new Correction.ByRule(where, assignments);
    }
    Expression passes =
        Expressions.test(
            Operation.OR,
            Expressions.test(Operation.NOT, isEarly),
            conditionOf(early.where(), table));
    return new Correction.ByRule(
        new Correction.Where(
            where.minTime(),
            where.maxTime(),
            where.tagFilters(),
            where.seriesFilter(),
            Expressions.all(
                Stream.concat(Stream.ofNullable(where.rowFilter()), Stream.of(passes)).toList())),
        assignments);
  }
}
