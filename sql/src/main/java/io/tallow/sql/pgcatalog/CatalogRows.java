package io.tallow.sql.pgcatalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Database;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Settings;
import io.tallow.sql.parse.Keywords;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the rows of the catalog's tables for one statement. */
public final class CatalogRows {
  private final Session session;
  private final Supplier<Snapshot> snapshot;
  private final Supplier<Collection<Database>> databases;
  private final String user;
  private final AtomicLong held = new AtomicLong();

  /** The suppliers are asked only where they are needed, since they need the coordinators. */
  public CatalogRows(
      Session session, Supplier<Snapshot> snapshot, Supplier<Collection<Database>> databases) {
    this.session = session;
    this.snapshot = snapshot;
    this.databases = databases;
    this.user = session.settings().get(Settings.USER);
  }

  public CompletableFuture<Page> read(CatalogTable table) {
    Cells<?> ofSession = ofSession(table.name());
    if (ofSession != null) {
      return completedFuture(ofSession.toPage(table));
    }
    Function<Snapshot, Cells<?>> rows =
        table.schema().equals("pg_catalog")
            ? PgCatalog.rowsOf(table.name(), user)
            : InformationSchema.rowsOf(table.name(), user);
    if (rows == null) {
      return completedFuture(Cells.of(List.of()).toPage(table));
    }
    Snapshot seen = snapshot.get();
    Backend backend = session.backend();
    // No table has more rows than there are columns.
    backend.hold(held.get() + seen.tables().stream().mapToLong(PgRelation.Table::width).sum());
    return backend.compute(() -> {
      Cells<?> cells = rows.apply(seen);
      backend.hold(held.addAndGet(cells.size()));
      return cells.toPage(table);
    });
  }

  /** The tables that say nothing of users' tables. Drivers read some as they connect. */
  private @Nullable Cells<?> ofSession(String table) {
    Settings settings = session.settings();
    return switch (table) {
      case "pg_type" -> PgCatalog.types();
      case "pg_namespace" -> named(Oids.NAMESPACES, "nspname");
      case "pg_proc" -> named(PgProc.OIDS, "proname prosrc");
      case "character_sets" ->
          Cells.of(List.of("UTF8")).with("character_set_name form_of_use", name -> name);
      case "pg_am" ->
          named(Map.of("heap", Oids.HEAP, "btree", Oids.BTREE), "amname")
              .with("amtype", each -> each.getValue() == Oids.HEAP ? "t" : "i");
      case "pg_collation" ->
          named(Map.of("default", Oids.DEFAULT_COLLATION, "C", 950L, "POSIX", 951L), "collname");
      case "pg_roles", "pg_user", "pg_tablespace" ->
          Cells.of(List.of(user)).with("rolname usename", name -> name);
      case "pg_get_keywords()" -> Cells.of(Keywords.reserved()).with("word", word -> word);
      case "pg_settings" ->
          Cells.of(Settings.names())
              .with("name", name -> name)
              .with("setting", settings::get)
              .with("boot_val reset_val", settings::initial);
      case "pg_database" ->
          Cells.of(databases.get())
              .with("oid", each -> Oids.of(each.id()))
              .with("datname", Database::name);
      default -> null;
    };
  }

  private static Cells<Map.Entry<String, Long>> named(Map<String, Long> oids, String column) {
    return Cells.of(new TreeMap<>(oids).entrySet())
        .with("oid", Map.Entry::getValue)
        .with(column, Map.Entry::getKey);
  }
}
