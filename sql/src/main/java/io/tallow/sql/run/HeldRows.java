package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pages gathered for a step that needs them all, within the statement's memory limit. */
final class HeldRows {

  /** A vector's own objects, which count when pages are tiny. */
  private static final int VALUES_IN_ANY_VECTOR = 2;

  private final Execution execution;
  private final List<ValueType> types;
  private final List<Page> pages = new ArrayList<>();
  private int rows;
  private long values;

  HeldRows(Execution execution, List<ValueType> types) {
    this.execution = execution;
    this.types = types;
  }

  static Page none(List<ValueType> types) {
    return nulls(types, 0);
  }

  static Page nulls(List<ValueType> types, int rows) {
    return new Page(
        types.stream().map(type -> Constant.nullOf(type).repeat(rows)).toList(), rows, true);
  }

  static long valuesIn(Page page) {
    long values = 0;
    for (int i = 0; i < page.columns().size(); i++) {
      values += page.column(i).weight();
    }
    return Math.max(page.size(), values);
  }

  /** Returns the number of rows now held. */
  int add(Page page) {
    if (page.size() > 0) {
      long more = chargeFor(page);
      execution.keep(more);
      pages.add(page);
      rows += page.size();
      values += more;
    }
    return rows;
  }

  CompletableFuture<?> addAll(Pages input) {
    return Draining.forEach(input, page -> completedFuture(add(page)));
  }

  int rows() {
    return rows;
  }

  long values() {
    return values;
  }

  /** Everything held, as one last page. It counts as held until {@link #clear}. */
  Page all() {
    Page all = concatenate(types, pages);
    pages.clear();
    pages.add(all);
    return all;
  }

  void clear() {
    execution.release(values);
    pages.clear();
    rows = 0;
    values = 0;
  }

  /** Gives back the earliest page that was added. */
  Page removeFirst() {
    Page first = pages.removeFirst();
    execution.release(chargeFor(first));
    values -= chargeFor(first);
    rows -= first.size();
    return first;
  }

  private long chargeFor(Page page) {
    return valuesIn(page) + (long) VALUES_IN_ANY_VECTOR * types.size();
  }

  Page removeAll() {
    Page all = all();
    clear();
    return all;
  }

  /** The rows of some pages, as one last page. */
  static Page concatenate(List<ValueType> types, List<Page> pages) {
    int rows = 0;
    for (Page page : pages) {
      rows += page.size();
    }
    if (pages.size() == 1) {
      return new Page(pages.getFirst().columns(), rows, true);
    }
    List<Vector> columns = new ArrayList<>();
    for (ValueType type : types) {
      VectorBuilder column = new VectorBuilder(type, rows);
      for (Page page : pages) {
        column.addAll(page.columns().get(columns.size()));
      }
      columns.add(column.build());
    }
    return new Page(columns, rows, true);
  }
}
