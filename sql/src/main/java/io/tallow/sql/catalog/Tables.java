package io.tallow.sql.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.syntax.TableName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The tables that one attempt at a statement has named, in the gateway's copy of the catalog. */
public final class Tables {

  /** What a name in FROM stands for. */
  public sealed interface Found {}

  public record Stored(TableSchema schema, int regions) implements Found {}

  public record Listed(SystemTable rows) implements Found {}

  /** Binding cannot wait, so it stops, and begins again once the future has completed. */
  static final class Pending extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> awaited;

    Pending(CompletableFuture<?> awaited) {
      super(null, null, false, false);
      this.awaited = awaited;
    }
  }

  private final Session session;
  private final Backend backend;
  private final Catalog catalog;
  private final Map<TableName, SystemTable> listed = new HashMap<>();
  private final Map<Long, TableSchema> named = new LinkedHashMap<>();
  private boolean refreshed;

  Tables(Session session) {
    this.session = session;
    this.backend = session.backend();
    this.catalog = new Catalog(session);
  }

  /** Rows to read. */
  public Found find(TableName name) {
    SystemTable rows = listed.get(name);
    if (rows != null) {
      return new Listed(rows);
    }
    CompletableFuture<SystemTable> listing = new Listings(session).systemTable(name);
    if (listing != null) {
      throw new Pending(listing.thenAccept(table -> listed.put(name, table)));
    }
    TableSchema table = stored(name, Backend.Access.READ);
    return new Stored(table, backend.regionCount(table));
  }

  public TableSchema stored(TableName name, Backend.Access access) {
    String database = catalog.authorize(name, access);
    TableSchema table = catalog.find(database, name.name());
    if (table == null) {
      throw refreshed ? catalog.missing(database, name.name()) : refresh(backend.refreshCatalog());
    }
    // No region can know of another table that the name now matches better.
    if (!refreshed
        && !(table.name().equals(name.name().text()) && catalog.hasExactDatabase(name))) {
      throw refresh(
          backend
              .refreshCatalog()
              .exceptionallyCompose(failure -> failedFuture(unconfirmed(failure))));
    }
    TableSchema earlier = named.putIfAbsent(table.id(), table);
    if (earlier != null && earlier.version() != table.version()) {
      throw new StaleSchemaException();
    }
    return table;
  }

  /**
   * The versions that the statement rests on. Each was committed before any is confirmed, so once a
   * region has confirmed each, all were current at the first confirmation (S5).
   */
  public List<TableSchema> named() {
    return List.copyOf(named.values());
  }

  /** Gives an answer that needs no rows, once regions have confirmed every table's version. */
  public <T> CompletableFuture<T> confirm(T answer) {
    CompletableFuture<T> confirmed = completedFuture(answer);
    for (TableSchema table : named()) {
      confirmed = confirmed.thenCompose(_ -> Replanning.confirmed(session, table, answer).get());
    }
    return confirmed;
  }

  void startBinding() {
    named.clear();
  }

  private Pending refresh(CompletableFuture<?> refreshing) {
    return new Pending(refreshing.thenRun(() -> refreshed = true));
  }

  private static TallowException unconfirmed(Throwable failure) {
    return new TallowException(
        ErrorCode.UNAVAILABLE,
        "a name that matches only by ignoring case needs the coordinators; write it in double"
            + " quotes, in its exact case ("
            + TallowException.of(failure).getMessage()
            + ")");
  }
}
