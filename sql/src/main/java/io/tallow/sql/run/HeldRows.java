package io.tallow.sql.run;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.List;

/** Pages gathered for a step that needs them all, within the statement's memory limit. */
final class HeldRows {

  private final Execution execution;
  private final List<ValueType> types;
  private final List<Page> pages = new ArrayList<>();
  private int rows;
  private long values;

  HeldRows(Execution execution, List<ValueType> types) {
    this.execution = execution;
    this.types = types;
  }

  /** Returns the number of rows now held. */
  int add(Page page) {
    pages.add(page);
    rows += page.size();
    values += Math.max(page.size(), page.columns().stream().mapToLong(Vector::weight).sum());
    execution.hold(values);
    return rows;
  }

  long values() {
    return values;
  }

  /** Everything held, as one last page. */
  Page removeAll() {
    List<Vector> columns = pages.size() == 1 ? pages.getFirst().columns() : concatenate();
    Page all = new Page(columns, rows, true);
    pages.clear();
    rows = 0;
    values = 0;
    return all;
  }

  private List<Vector> concatenate() {
    List<Vector> columns = new ArrayList<>();
    for (ValueType type : types) {
      VectorBuilder column = new VectorBuilder(type, rows);
      for (Page page : pages) {
        column.addAll(page.columns().get(columns.size()));
      }
      columns.add(column.build());
    }
    return columns;
  }
}
