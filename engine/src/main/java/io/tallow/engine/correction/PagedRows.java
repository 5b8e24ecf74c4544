package io.tallow.engine.correction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the keys and some fields of a scan's rows, a page at a time. */
final class PagedRows {
  private static final int PAGE_ROWS = 32 << 10;

  private final Editor.Reader reader;
  private final ScanPlan plan;
  private final Map<Integer, Integer> positions = new HashMap<>();
  private final Deque<ScanPlan> left = new ArrayDeque<>();

  PagedRows(Editor.Reader reader, ScanPlan scan, List<Expression.Column> fields) {
    this.reader = reader;
    List<Expression.Column> columns = new ArrayList<>(tagsOf(scan));
    columns.add(timeOf(scan));
    columns.addAll(fields);
    columns.forEach(column -> positions.put(column.id(), positions.size()));
    plan =
        scan.giving(new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, PAGE_ROWS));
    left.add(plan);
  }

  static List<Expression.Column> tagsOf(ScanPlan scan) {
    return scan.table().tagIds().stream()
        .map(id -> new Expression.Column(id, ValueType.TEXT))
        .toList();
  }

  static Expression.Column timeOf(ScanPlan scan) {
    return new Expression.Column(scan.table().timeColumnId(), ValueType.TIMESTAMP);
  }

  /** Hands on one page, with its columns under their ids, and gives whether there are more. */
  CompletableFuture<Boolean> next(Consumer<Rows> use) {
    return reader.read(
        left.pop(),
        page -> {
          page.unfinished().reversed().forEach(resume -> left.push(plan.resuming(resume)));
          if (page.size() > 0) {
            use.accept(
                Rows.of(page.size(), id -> page.columns().get(requireNonNull(positions.get(id)))));
          }
          return !left.isEmpty();
        });
  }

  CompletableFuture<Boolean> forEach(Consumer<Rows> use) {
    return next(use).thenCompose(more -> more ? forEach(use) : completedFuture(false));
  }
}
