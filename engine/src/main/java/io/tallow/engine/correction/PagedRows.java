package io.tallow.engine.correction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.bytes.TextReader;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the keys and some fields of a scan's rows, a page at a time. */
final class PagedRows {
  private static final int PAGE_ROWS = 32 << 10;

  /** The columns of some rows, under their ids. */
  record Page(ScanResult.Page scanned, Map<Integer, Integer> positions) implements Rows {
    @Override
    public int size() {
      return scanned.size();
    }

    @Override
    public Vector column(int id) {
      return scanned.columns().get(requireNonNull(positions.get(id)));
    }

    long heapBytes() {
      long bytes = (long) Long.BYTES * size() * positions.size();
      Set<String> counted = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Vector column : scanned.columns()) {
        if (column instanceof Vector.Texts texts) {
          for (int row = 0; row < size(); row++) {
            if (!texts.isNull(row) && counted.add(texts.get(row))) {
              bytes += TextReader.heapBytesOf(texts.get(row));
            }
          }
        }
      }
      return bytes;
    }
  }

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

  /** Hands on one page, and gives whether there are more. */
  CompletableFuture<Boolean> next(Consumer<? super Page> use) {
    return reader.read(
        left.pop(),
        page -> {
          page.unfinished().reversed().forEach(resume -> left.push(plan.resuming(resume)));
          if (page.size() > 0) {
            use.accept(new Page(page, positions));
          }
          return hasMore();
        });
  }

  boolean hasMore() {
    return !left.isEmpty();
  }

  CompletableFuture<Boolean> forEach(Consumer<Rows> use) {
    return next(use).thenCompose(more -> more ? forEach(use) : completedFuture(false));
  }
}
