package io.tallow.influxql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.influxql.syntax.Statement;
import io.tallow.model.TableSchema;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** What each name in a SELECT's FROM, and in those of its subqueries, stands for. */
final class FoundMeasurements {
  private final Scope scope;
  private final IdentityHashMap<TableSchema, Measurement> byTable = new IdentityHashMap<>();
  private final Map<Statement.Measurements, List<Measurement>> byName = new HashMap<>();

  FoundMeasurements(Statement.Select select, Measurements catalog) {
    scope = catalog.scope();
    find(select, catalog);
  }

  private void find(Statement.Select select, Measurements catalog) {
    for (Statement.Source source : select.sources()) {
      switch (source) {
        case Statement.Select inner -> find(inner, catalog);
        case Statement.Measurements named ->
            byName.computeIfAbsent(named, _ -> read(catalog.find(named), catalog));
      }
    }
  }

  private List<Measurement> read(List<TableSchema> tables, Measurements catalog) {
    Costs.parts(tables.size() / 4);
    return tables.stream().map(table -> byTable.computeIfAbsent(table, catalog::read)).toList();
  }

  Scope scope() {
    return scope;
  }

  List<Measurement> of(Statement.Measurements named) {
    return requireNonNull(byName.get(named));
  }
}
