package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Statement;
import io.tallow.model.ColumnUse;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.template.Planned;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement that is ready to run, and how its rows form series. */
public record Translation(Planned planned, Shape shape) {

  Translation(Plan plan, @Nullable ColumnUse use, Shape shape) {
    this(new Planned(plan, columnsOf(plan), use), shape);
  }

  /** Finds the tables, and gives the rest of the work, which any thread may do. */
  public static Supplier<Translation> of(
      Statement.Select select, Tables tables, Scope scope, KeptSelects kept) {
    var found = new FoundMeasurements(select, new Measurements(tables, scope));
    return () -> Selects.translate(select, found, kept);
  }

  public static Supplier<Translation> of(Statement.Show show, Tables tables, Scope scope) {
    Translation listing = new Listings(show, new Measurements(tables, scope)).translate();
    return () -> listing;
  }

  private static List<ResultColumn> columnsOf(Plan plan) {
    List<ResultColumn> columns = new ArrayList<>();
    for (ValueType type : plan.types()) {
      columns.add(new ResultColumn("", type));
    }
    return columns;
  }
}
