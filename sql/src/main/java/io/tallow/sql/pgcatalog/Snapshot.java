package io.tallow.sql.pgcatalog;

import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.sql.api.Backend;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  public Snapshot withViews(Function<TableSchema, View> change) {
    List<PgRelation.Table> changed = new ArrayList<>();
    for (PgRelation.Table table : tables) {
      TableSchema old = table.schema();
      View view = old.isView() ? change.apply(old) : null;
      changed.add(
          view == null || view.equals(old.view())
              ? table
              : new PgRelation.Table(
                  table.database(),
                  TableSchema.ofView(old.id(), old.databaseId(), old.name(), old.version(), view),
                  table.regions(),
                  table.others()));
    }
    return new Snapshot(databases, changed);
  }

  public List<PgRelation.Table> stored() {
    return tables.stream().filter(table -> !table.schema().isView()).toList();
  }

  /** The column counts from 1, and is 0 for a comment on the table itself. */
  public record Comment(long oid, int column, String text) {}

  public List<Comment> comments() {
    List<Comment> all = new ArrayList<>();
    for (PgRelation.Table table : tables) {
      List<@Nullable String> texts = new ArrayList<>();
      texts.add(table.schema().declaration().comment());
      table.schema().visibleColumns().forEach(column -> texts.add(column.declaration().comment()));
      for (int column = 0; column < texts.size(); column++) {
        String text = texts.get(column);
        if (text != null) {
          all.add(new Comment(table.oid(), column, text));
        }
      }
    }
    return all;
  }

  public List<PgIndex> indexes() {
    return tables.stream().flatMap(table -> PgIndex.of(table).stream()).toList();
  }

  public List<PgIndex> constraints() {
    return indexes().stream().filter(PgIndex::isConstraint).toList();
  }

  public List<PgRelation.Table> views() {
    return tables.stream().filter(table -> table.schema().isView()).toList();
  }
}
