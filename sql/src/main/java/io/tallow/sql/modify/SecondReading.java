package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps an UPDATE or a DELETE from judging a row by what a subquery or a join read before that row
 * was written. It fixes the rows to change, and then reads the others again (S20).
 *
 * <p>A row that only the second reading would change is left alone, as if it had come to match
 * after the statement. So a subquery that keeps growing does not keep the statement from ending.
 */
final class SecondReading {
  /** After that the rows are listed, since a list can be amended and a staged rule cannot. */
  private static final int MOST_FAILED_CHECKS = 2;

  /** After that it changes the rows on which the last two lists agree. */
  private static final int MOST_DIFFERING_LISTS = 8;

  private int checks;
  private int differingLists;
  private boolean isTooLargeToList;

  CompletableFuture<Effect> effectOf(Updates first) {
    if (!first.readsOtherRows()) {
      return first.effect();
    }
    return firstEffect(first)
        .thenCompose(effect ->
            effect.correction() instanceof Correction.ByRule rule
                ? completedFuture(
                    effect.checkedBy(() -> again(first, second -> check(first, rule, second))))
                : confirmed(first, effect));
  }

  private CompletableFuture<Effect> firstEffect(Updates first) {
    if (checks < MOST_FAILED_CHECKS || isTooLargeToList) {
      return first.effect();
    }
    return first
        .listed()
        .exceptionallyCompose(failure -> {
          isTooLargeToList =
              !Replanning.isStale(failure)
                  && TallowException.of(failure).code() == ErrorCode.LIMIT_EXCEEDED;
          return isTooLargeToList ? first.effect() : CompletableFuture.failedFuture(failure);
        });
  }

  private static <T> CompletableFuture<T> again(
      Updates first, Function<Updates, CompletableFuture<T>> read) {
    return Replanning.run(
        first.context().session(),
        tables -> {
          Updates second =
              Updates.bind(first.context().again(), first.limits(), tables, first.update());
          return () -> {
            if (second.bound().table().id() != first.bound().table().id()) {
              throw overtaken();
            }
            return read.apply(second);
          };
        });
  }

  private static TallowException overtaken() {
    return new TallowException(
        ErrorCode.SERIALIZATION_FAILURE, "rows that the statement had read changed while it ran");
  }

  private CompletableFuture<Effect> confirmed(Updates first, Effect found) {
    if (!(found.correction() instanceof Correction.Listed fixed) || fixed.edits().isEmpty()) {
      return completedFuture(found);
    }
    Set<Correction.Edit> rows = rowsOf(fixed);
    return again(
        first,
        second ->
            second
                .listed()
                .thenCompose(listed -> {
                  Effect effect = listed.followedBy(found.afterwards());
                  if (!(effect.correction() instanceof Correction.Listed now)
                      || !effect.table().uniqueIndexes().equals(found.table().uniqueIndexes())) {
                    throw overtaken();
                  }
                  Set<Correction.Edit> rowsNow = rowsOf(now);
                  if (!rowsNow.containsAll(rows) && ++differingLists <= MOST_DIFFERING_LISTS) {
                    return confirmed(second, effect);
                  }
                  if (rowsNow.equals(rows)) {
                    return completedFuture(effect);
                  }
                  // Rows that were chosen before a block must not get values from after it,
                  // and the edits that move rows to other keys cannot be parted.
                  return versionsOf(first).equals(versionsOf(second)) && !second.changesKey()
                      ? completedFuture(only(rows, now.withExpired(fixed.expired()), effect))
                      : confirmed(second, effect);
                }));
  }

  private static Set<List<Long>> versionsOf(Updates reading) {
    return reading.tables().named().stream()
        .map(table -> List.of(table.id(), table.version()))
        .collect(Collectors.toSet());
  }

  private static Set<Correction.Edit> rowsOf(Correction.Listed listed) {
    return listed.edits().stream().map(SecondReading::asRead).collect(Collectors.toSet());
  }

  private static Correction.Edit asRead(Correction.Edit edit) {
    return new Correction.Edit(edit.tags(), edit.time(), edit.before(), null);
  }

  private static Effect only(Set<Correction.Edit> rows, Correction.Listed all, Effect effect) {
    List<ValueType> types = effect.columns().stream().map(ResultColumn::type).toList();
    List<Correction.Edit> edits = new ArrayList<>();
    List<List<Constant>> returned = new ArrayList<>();
    for (int i = 0; i < all.edits().size(); i++) {
      if (rows.contains(asRead(all.edits().get(i)))) {
        edits.add(all.edits().get(i));
        returned.add(Edits.rowOf(types, effect.returned(), i));
      }
    }
    var some =
        new Correction.Listed(all.tagIds(), all.compared(), all.assigned(), edits, all.expired());
    return new Effect(effect.table(), some, 0, effect.columns(), Edits.pageOf(types, returned))
        .followedBy(effect.afterwards());
  }

  /** Fails unless the second reading would do the same to each row that the staged rule changes. */
  private CompletableFuture<Boolean> check(
      Updates first, Correction.ByRule staged, Updates second) {
    checks++;
    if (!(second.asRule() instanceof Correction.ByRule now)
        || !now.assignments().equals(staged.assignments())) {
      throw overtaken();
    }
    TableSchema table = first.bound().table();
    List<Expression> changed = conditionsOf(now.where(), table);
    changed.removeAll(conditionsOf(staged.where(), table));
    CompletableFuture<Boolean> passed = completedFuture(true);
    // One at a time, so that a condition on tags or time reads only the rows that fail it.
    for (Expression condition : changed) {
      passed = passed.thenCompose(_ -> requireOfAll(first, condition));
    }
    return passed;
  }

  private static CompletableFuture<Boolean> requireOfAll(Updates first, Expression condition) {
    BoundUpdate bound = first.bound();
    Expression holds = overRows(bound, condition);
    Expression key = bound.valueOf(bound.table().rowKey().getLast());
    Expression fails = Expressions.test(Operation.NOT, Expressions.orElse(holds, Constant.FALSE));
    Node spared = Node.Top.limit(Nodes.where(bound.rows(), List.of(fails)), 1);
    return Edits.rowsOf(
            first.context().session(),
            first.planOf(new Projection(spared, List.of(key))),
            first.tables().named())
        .handle((rows, failure) -> {
          if (failure != null && !Replanning.isStale(failure)) {
            throw TallowException.of(failure);
          }
          if (failure != null || !rows.isEmpty()) {
            throw overtaken();
          }
          return true;
        });
  }

  /** Columns are named by their ids in the table. */
  private static List<Expression> conditionsOf(Correction.Where where, TableSchema table) {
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
    return all;
  }

  private static Expression overRows(BoundUpdate bound, Expression value) {
    return value instanceof Expression.Column column
        ? bound.valueOf(bound.table().column(column.id()))
        : value.mapChildren(child -> overRows(bound, child));
  }
}
