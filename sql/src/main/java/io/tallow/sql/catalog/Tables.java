package io.tallow.sql.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.ListingFilter;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.draft.StagedName;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.version.Feature;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.pgcatalog.CatalogRows;
import io.tallow.sql.pgcatalog.CatalogTable;
import io.tallow.sql.pgcatalog.Snapshot;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tables that one attempt at a statement has named, in the gateway's copy of the catalog. */
public final class Tables {

  /** What a name in FROM stands for. */
  public sealed interface Found {}

  public record Stored(TableSchema schema, int regions) implements Found {}

  public record Viewed(TableSchema schema, View view) implements Found {}

  /** Rows that are made on demand, with their definition if they describe the catalog. */
  public record Listed(List<ResultColumn> columns, Page rows, @Nullable CatalogTable definition)
      implements Found {}

  /** Binding cannot wait, so it stops, and begins again once the future has completed. */
  static final class Pending extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> awaited;

    Pending(CompletableFuture<?> awaited) {
      super(null, null, false, false);
      this.awaited = awaited;
    }
  }

  private record Listing(TableName name, ListingFilter filter) {}

  private static final int MOST_FILTERED_LISTINGS = 4;
  private static final int MOST_VIEW_USES = 256;

  /** A value that was read ahead is held in its page, as a constant, and in a request. */
  private static final int COPIES_OF_A_VALUE = 3;

  private final Session session;
  private final Backend backend;
  private final Catalog catalog;
  private final Map<Listing, Listed> listed = new HashMap<>();
  private final Map<Long, TableSchema> named = new LinkedHashMap<>();
  private final Map<Integer, Supplier<Page>> outcomes = new HashMap<>();
  private final Map<Long, TableSchema> readForValues = new LinkedHashMap<>();
  private final Map<Object, Supplier<?>> computed = new HashMap<>();
  private boolean refreshed;
  private final Set<Long> tablesOfFirstStep = new HashSet<>();
  private @Nullable Function<List<TableSchema>, CompletableFuture<?>> firstStep;
  private boolean hasRestatedViews;
  private int viewUses;
  private long valuesRead;
  private @Nullable Snapshot snapshot;
  private @Nullable CatalogRows catalogRows;

  Tables(Session session) {
    this.session = session;
    this.backend = session.backend();
    this.catalog = new Catalog(session);
  }

  /** Rows to read. */
  public Found find(TableName name) {
    return find(name, ListingFilter.ALL);
  }

  /** The same, but a system table may lack the rows that the filter rejects. */
  public Found find(TableName name, ListingFilter filter) {
    Listed rows = listed(name, filter);
    return rows != null ? rows : found(resolve(name, Backend.Access.READ));
  }

  /**
   * The table or view of exactly this name, or null once the coordinator has confirmed that there
   * is none. The statement rests on its version only after {@link #read}.
   */
  public @Nullable TableSchema exactly(String databaseName, String name) {
    Database database = readable(databaseName);
    TableSchema table = StagedName.is(name) ? null : backend.table(database, name);
    if (table == null || table.isView()) {
      requireFresh();
    }
    return table;
  }

  /** A database's tables and views by name, as the coordinator has confirmed them. */
  public Collection<TableSchema> allIn(String databaseName) {
    Database database = readable(databaseName);
    requireFresh();
    return backend.tables(database);
  }

  /** The database of exactly this name, which the client must be allowed to read. */
  public Database readable(String name) {
    backend.authorize(name, Backend.Access.READ);
    if (backend.database(name) == null) {
      requireFresh();
    }
    return catalog.database(name);
  }

  /** Makes the statement rest on this version of a table. */
  public Stored read(TableSchema table) {
    return new Stored(note(table), backend.regionCount(table));
  }

  /** Null unless the name is that of a system table. */
  @Nullable Listed listed(TableName name) {
    return listed(name, ListingFilter.ALL);
  }

  private @Nullable Listed listed(TableName name, ListingFilter filter) {
    var asked = new Listing(name, filter);
    // Each is fetched in turn, so a statement with many shares one whole listing among the rest.
    Listing wanted =
        listed.size() < MOST_FILTERED_LISTINGS || listed.containsKey(asked)
            ? asked
            : new Listing(name, ListingFilter.ALL);
    Listed known = listed.get(wanted);
    CompletableFuture<Listed> listing = known == null ? list(name, wanted.filter()) : null;
    if (listing != null) {
      throw new Pending(listing.thenAccept(rows -> listed.put(wanted, rows)));
    }
    return known;
  }

  private @Nullable CompletableFuture<Listed> list(TableName name, ListingFilter filter) {
    if (name.isIn("system")) {
      return backend
          .systemTable(name.name().text(), filter)
          .thenApply(table -> new Listed(table.columns(), table.toPage(), null));
    }
    CatalogTable table = catalog.catalogTable(name);
    if (table == null) {
      return null;
    }
    if (catalogRows == null) {
      catalogRows = new CatalogRows(session, this::snapshot, this::databases);
    }
    return catalogRows.read(table).thenApply(rows -> new Listed(table.columns(), rows, table));
  }

  /**
   * What the client may see of the catalog. No region confirms it, so the coordinator must (S5).
   */
  public Snapshot snapshot() {
    if (snapshot == null) {
      requireFresh();
      String own = session.database();
      snapshot =
          Snapshot.of(backend, own == null ? backend.databases() : List.of(catalog.readable(own)));
    }
    return snapshot;
  }

  /** Those that the client may read, as the coordinator has confirmed them. */
  public Collection<Database> databases() {
    requireFresh();
    return backend.databases();
  }

  /** A table or view that a view reads. Both are in one copy of the catalog, so it exists. */
  public Found source(TableSchema view, String name) {
    Database database =
        backend.databases().stream()
            .filter(each -> each.id() == view.databaseId())
            .findAny()
            .orElseThrow(StaleSchemaException::new);
    TableSchema table = backend.table(database, name);
    if (table == null) {
      throw new StaleSchemaException();
    }
    return found(table);
  }

  /** The database in which the client may make a table or a view of this name. */
  public Database homeOf(TableName name) {
    return catalog.database(catalog.authorize(name, Backend.Access.ADMIN));
  }

  private Found found(TableSchema table) {
    View view = table.view();
    if (view == null) {
      return read(table);
    }
    if (++viewUses > MOST_VIEW_USES) {
      throw Errors.pastLimit(
          "a statement can read views in "
              + MOST_VIEW_USES
              + " places, those within views included");
    }
    // A change of a view gives a table below it a new version. Without one, no region would know.
    if (view.sources().isEmpty()) {
      requireFresh();
    }
    return new Viewed(table, view);
  }

  /**
   * Refuses what older nodes could not read, once a fresh catalog has confirmed the version.
   *
   * @param what names the feature for the user
   */
  public void require(Feature feature, String what) {
    if (!backend.isOn(feature)) {
      requireFresh();
      throw TallowException.needsLaterVersion(what);
    }
  }

  private void requireFresh() {
    if (!refreshed) {
      throw refresh(backend.refreshCatalog());
    }
  }

  public TableSchema stored(TableName name, Backend.Access access) {
    return confirmable(resolve(name, access)).requireTable();
  }

  /** A table or a view, for a statement that reads no rows. */
  public TableSchema described(TableName name) {
    return confirmable(resolve(name, Backend.Access.READ));
  }

  private TableSchema confirmable(TableSchema table) {
    if (!table.isView()) {
      return note(table);
    }
    requireFresh();
    return table;
  }

  private TableSchema resolve(TableName name, Backend.Access access) {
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
    return table;
  }

  private TableSchema note(TableSchema table) {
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

  /**
   * Whether the statement reads only stored tables, each by itself rather than in a view, and as
   * every client sees them. A drafted table shares its id and version with the committed one, so no
   * plan for it may be shared.
   */
  public boolean areAllStored() {
    return viewUses == 0
        && listed.isEmpty()
        && snapshot == null
        && session.transaction().block().isEmpty();
  }

  /** Gives an answer that needs no rows, once regions have confirmed every table's version. */
  public <T> CompletableFuture<T> confirm(T answer) {
    return confirm(answer, null);
  }

  /** The same, but changes that spare {@code use} do not count. */
  public <T> CompletableFuture<T> confirm(T answer, @Nullable ColumnUse use) {
    CompletableFuture<T> confirmed = completedFuture(answer);
    for (TableSchema table : named()) {
      confirmed =
          confirmed.thenCompose(_ -> Replanning.confirmed(session, table, use, answer).get());
    }
    return confirmed;
  }

  /** Forgets the tables named so far. */
  public void startBinding() {
    named.clear();
    named.putAll(readForValues);
    forgetViewUses();
  }

  public void forgetViewUses() {
    viewUses = 0;
  }

  /**
   * Gives rows that must be read from the tables named so far. Binding begins again once they are
   * known, and then fails as stale if any of those has changed.
   *
   * @param id names the rows each time that the statement is bound
   */
  public Page awaitRows(int id, Supplier<CompletableFuture<Page>> read) {
    awaitFirstStep();
    Supplier<Page> outcome = outcomes.get(id);
    if (outcome != null) {
      return outcome.get();
    }
    readForValues.putAll(named);
    throw new Pending(
        read.get().handle(this::outcomeOf).thenAccept(each -> outcomes.put(id, each)));
  }

  /**
   * Gives the result of work that may be slow, the same each time that the statement is bound. If
   * it is too slow for the session's thread, a worker does it, and binding begins again afterwards.
   *
   * @param prepare takes from the session what the work needs, and gives that work
   */
  @SuppressWarnings("unchecked") // A key always stands for the same work.
  public <T> T computed(Object key, Supplier<Supplier<T>> prepare) {
    Supplier<?> known = computed.get(key);
    if (known != null) {
      return (T) known.get();
    }
    Supplier<T> work = prepare.get();
    try {
      T result = Scratch.briefly(work);
      computed.put(key, () -> result);
      return result;
    } catch (TallowException refusal) {
      if (!Scratch.isTooSlow(refusal)) {
        throw refusal;
      }
    }
    readForValues.putAll(named);
    throw new Pending(
        backend
            .compute(work)
            .<Supplier<T>>handle(
                (result, failure) -> failure == null ? () -> result : failing(failure))
            .thenAccept(outcome -> computed.put(key, outcome)));
  }

  /** Sets a step that must have run for all the named tables together before any is read. */
  public void setFirstStep(Function<List<TableSchema>, CompletableFuture<?>> step) {
    firstStep = step;
  }

  /** If more tables have been named since that step, it runs again, and so does every read. */
  public void awaitFirstStep() {
    if (firstStep != null && tablesOfFirstStep.addAll(named.keySet())) {
      outcomes.clear();
      readForValues.putAll(named);
      throw new Pending(firstStep.apply(named()));
    }
  }

  /** The binder decides what a failure means, unless the statement must start again anyway. */
  private Supplier<Page> outcomeOf(Page rows, @Nullable Throwable failure) {
    if (failure == null) {
      valuesRead += rows.columns().stream().mapToLong(Vector::weight).sum();
      backend.hold(COPIES_OF_A_VALUE * valuesRead);
      return () -> rows;
    }
    return failing(failure);
  }

  private static <T> Supplier<T> failing(Throwable failure) {
    if (TallowException.unwrap(failure) instanceof TallowException refusal) {
      return () -> {
        throw refusal;
      };
    }
    throw new CompletionException(TallowException.unwrap(failure));
  }

  /** Has the snapshot show each view as the function gives it. */
  public void restateViews(Function<TableSchema, View> restated) {
    if (!hasRestatedViews) {
      snapshot = snapshot().withViews(restated);
      hasRestatedViews = true;
    }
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
