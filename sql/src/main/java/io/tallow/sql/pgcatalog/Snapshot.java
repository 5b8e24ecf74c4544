package io.tallow.sql.pgcatalog;

import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.Backend;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one client may see of the catalog, at one moment. Any thread may read it. */
public record Snapshot(List<String> databases, List<PgRelation.Table> tables) {
  /** For the session's database, or else for all that the client may read. */
  public static Snapshot of(Backend backend, Collection<Database> databases) {
    List<PgRelation.Table> tables = new ArrayList<>();
    for (Database database : databases) {
      Map<String, TableSchema> byName = new HashMap<>();
      for (TableSchema table : backend.tables(database)) {
        byName.put(table.name(), table);
        tables.add(
            new PgRelation.Table(database.name(), table, backend.regionCount(table), byName::get));
      }
    }
    return new Snapshot(databases.stream().map(Database::name).toList(), tables);
  }

  /** Those of users come first, as their names do. */
  public List<PgRelation> relations() {
    return Stream.concat(
            tables.stream().flatMap(PgRelation::of),
            CatalogTable.ALL.stream()
                .filter(table -> !table.name().endsWith("()"))
                .map(PgRelation::of))
        .toList();
  }

  public List<PgRelation.Table> keyed() {
    return tables.stream().filter(table -> !table.schema().isView()).toList();
  }

  public List<PgRelation.Table> views() {
    return tables.stream().filter(table -> table.schema().isView()).toList();
  }
}
