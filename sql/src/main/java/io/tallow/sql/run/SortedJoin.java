package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A join on equal keys whose held side does not fit in memory. It sorts both sides by those keys,
 * on disk, and then joins one stretch of keys after another in memory.
 */
final class SortedJoin {
  private final Execution execution;
  private final Plan.Join join;
  private final int streamedWidth;
  private final List<Expression> streamedKeys = new ArrayList<>();
  private final List<Expression> heldKeys = new ArrayList<>();

  /**
   * The same join, where each side's keys come before its columns, and a streamed row's number
   * after them.
   */
  private final Plan.Join keyed;

  private final List<Plan.SortKey> byKeys = new ArrayList<>();
  private long rowsNumbered;

  /** The streamed rows that have been read, and belong to later stretches. */
  private Page ahead;

  SortedJoin(Execution execution, Plan.Join join) {
    this.execution = execution;
    this.join = join;
    streamedWidth = join.streamed().types().size();
    Plan.Match match = join.match();
    List<ValueType> keyTypes = new ArrayList<>();
    List<Comparison> equalities = new ArrayList<>();
    for (Comparison equality : match.equalities()) {
      Column key = new Column(keyTypes.size(), equality.left().type());
      keyTypes.add(key.type());
      byKeys.add(Plan.SortKey.ascending(key.id(), key.type()));
      equalities.add(new Comparison(key, equality.operation(), key));
      heldKeys.add(equality.left());
      // The key of a row that looks for no partner need not be computable.
      streamedKeys.add(
          match.onStreamed() == null
              ? equality.right()
              : Expressions.onlyIf(match.onStreamed(), equality.right()));
    }
    List<ValueType> streamedTypes = Expressions.concat(keyTypes, join.streamed().types());
    streamedTypes.add(ValueType.BIGINT);
    keyed =
        new Plan.Join(
            new Plan.Earlier(streamedTypes),
            new Plan.Earlier(Expressions.concat(keyTypes, join.held().types())),
            afterKeys(match, equalities),
            join.partners(),
            join.keepsStreamed(),
            join.keepsHeld());
    ahead = HeldRows.none(streamedTypes).range(0, 0, false);
  }

  private Plan.Match afterKeys(Plan.Match match, List<Comparison> equalities) {
    IntUnaryOperator inSide = position -> byKeys.size() + position;
    return new Plan.Match(
        equalities,
        match.order().stream()
            .map(key ->
                new Plan.SortKey(
                    inSide.applyAsInt(key.column()),
                    key.type(),
                    key.descending(),
                    key.nullsFirst()))
            .toList(),
        match.bounds().stream()
            .map(bound ->
                new Comparison(
                    moved(bound.left(), inSide), bound.operation(), moved(bound.right(), inSide)))
            .toList(),
        match.onStreamed() == null ? null : moved(match.onStreamed(), inSide),
        match.onPairs() == null ? null : moved(match.onPairs(), this::inPair));
  }

  /** Where a column of the join is in a pair of keyed rows. */
  private int inPair(int position) {
    return byKeys.size() + position + (position < streamedWidth ? 0 : 1 + byKeys.size());
  }

  private static Expression moved(Expression value, IntUnaryOperator positions) {
    return value instanceof Column column
        ? new Column(positions.applyAsInt(column.id()), column.type())
        : value.mapChildren(child -> moved(child, positions));
  }

  Pages of(Pages streamed, Pages held) {
    Pages stretches =
        PartitionPages.of(
            execution,
            Steps.map(
                execution, held, keyed.held().types().size(), page -> withKeys(heldKeys, page)),
            keyed.held().types(),
            byKeys,
            List.of());
    Pages numbered =
        Steps.map(
            execution,
            streamed,
            keyed.streamed().types().size(),
            page -> numbered(withKeys(streamedKeys, page)));
    Pages pairs =
        pairs(ExternalSort.of(execution, numbered, keyed.streamed().types(), byKeys), stretches);
    if (join.partners() != Plan.Partners.ALL) {
      // Plans rely on such a join to keep the order of its streamed rows.
      var number = Plan.SortKey.ascending(byKeys.size() + streamedWidth, ValueType.BIGINT);
      pairs = ExternalSort.of(execution, pairs, keyed.types(), List.of(number));
    }
    int width = join.types().size();
    return Steps.map(
        execution,
        pairs,
        width,
        page ->
            new Page(
                IntStream.range(0, width).map(this::inPair).mapToObj(page::column).toList(),
                page.size(),
                page.last()));
  }

  private static Page withKeys(List<Expression> keys, Page page) {
    List<Vector> values = keys.stream().map(key -> Evaluator.evaluate(key, page)).toList();
    return new Page(Expressions.concat(values, page.columns()), page.size(), page.last());
  }

  private Page numbered(Page page) {
    long[] numbers = LongStream.range(rowsNumbered, rowsNumbered + page.size()).toArray();
    rowsNumbered += page.size();
    Vector column = new Vector.Longs(numbers, null, page.size());
    return new Page(Expressions.concat(page.columns(), List.of(column)), page.size(), page.last());
  }

  private Pages pairs(Pages streamed, Pages stretches) {
    return new Stages.Chain() {
      private boolean inLastStretch;

      @Override
      CompletableFuture<Pages> nextPart() {
        return stretches
            .next()
            .thenApply(stretch -> {
              inLastStretch = stretch.last();
              Boundary end =
                  inLastStretch ? null : new Boundary(stretch, stretch.size() - 1, byKeys);
              Page whole = stretch.range(0, stretch.size(), true);
              return new JoinPages(
                  execution, keyed, () -> upTo(end, streamed), () -> completedFuture(whole), false);
            });
      }

      @Override
      boolean ends(Page page) {
        return page.last() && inLastStretch;
      }
    };
  }

  private CompletableFuture<Page> upTo(@Nullable Boundary end, Pages streamed) {
    return (ahead.size() > 0 || ahead.last() ? completedFuture(ahead) : streamed.next())
        .thenApply(page -> {
          int cut = end == null ? page.size() : end.endIn(page, 0, true);
          ahead = page.range(cut, page.size(), page.last());
          return page.range(0, cut, page.last() || cut < page.size());
        });
  }
}
