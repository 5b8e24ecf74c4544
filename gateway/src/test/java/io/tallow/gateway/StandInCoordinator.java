package io.tallow.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.security.Secrets;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.ChangeSchema;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Reports;
import io.tallow.wire.Request;
import io.tallow.wire.Route;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Keeps a catalog that a test changes by hand, and feeds it to gateways. It also makes tables. */
public final class StandInCoordinator {
  int clusterVersion = VersionRange.OF_THIS_BUILD.newest();

  public static final int MAX_COLUMNS = 8;

  public final List<SchemaChange> changes = new ArrayList<>();
  public final List<AdminRequest.ListProcedures> listings = new ArrayList<>();

  /** Listings of procedures are answered once this is complete. */
  public CompletableFuture<Void> listingGate = completedFuture(null);

  /** Whether it only follows, and so can confirm no catalog. */
  boolean isFollower;

  private final Loop loop;
  private final List<NodeIdentity> owners;
  private final TreeMap<Long, Object> entries = new TreeMap<>();
  private final Map<Long, Long> changedAt = new TreeMap<>();
  private final List<CompletableFuture<Void>> polls = new ArrayList<>();
  private long index = 1;
  private long nextId = 1;
  private boolean feeding = true;

  /** Each table gets one region on each of the owners. */
  public StandInCoordinator(Loop loop, Network network, List<NodeIdentity> owners) {
    this.loop = loop;
    this.owners = owners;
    network.serve(this::handle);
  }

  /** Leaves mirrors behind until they ask through the log. */
  public void stopFeed() {
    feeding = false;
  }

  public Database addDatabase(String name, Database.Options options) {
    long id = nextId++;
    return put(id, new Database(id, name, options));
  }

  public void addToken(String secret, long databaseId, Token.Right right) {
    long id = nextId++;
    put(id, new Token(id, "token-" + id, databaseId, right, Secrets.hash(secret)));
  }

  public void dropTokens() {
    all(Token.class, 0).forEach(token -> put(token.id(), null));
  }

  /** Drops a database that has no tables, and all tokens, and makes another of its name. */
  public void replace(Database database) {
    dropTokens();
    put(database.id(), null);
    addDatabase(database.name(), database.options());
  }

  public TableSchema table(String name) {
    return all(TableSchema.class, 0).stream()
        .filter(t -> t.name().equals(name))
        .findAny()
        .orElse(null);
  }

  public List<Route> routes() {
    return all(Route.class, 0);
  }

  public void assign(Route route, long epoch, NodeIdentity owner) {
    put(
        route.regionId(),
        new Route(route.regionId(), route.tableId(), route.range(), epoch, owner));
  }

  public void drop(String table) {
    long id = table(table).id();
    routes().stream()
        .filter(route -> route.tableId() == id)
        .forEach(route -> put(route.regionId(), null));
    put(id, null);
  }

  public void ensure(SchemaChange.EnsureTable change) {
    TableSchema old = table(change.table());
    Database database =
        all(Database.class, 0).stream()
            .filter(d -> d.name().equals(change.database()))
            .findAny()
            .orElseThrow();
    List<Column> columns =
        new ArrayList<>(
            old == null
                ? List.of(new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME))
                : old.columns());
    for (ColumnDefinition column : change.columns()) {
      if (old == null || old.column(column.name()) == null) {
        columns.add(
            new Column(
                columns.size(), column.name(), column.type(), column.role(), column.declared()));
      }
    }
    if (columns.size() > MAX_COLUMNS) {
      throw new TallowException(ErrorCode.LIMIT_EXCEEDED, "too many columns");
    }
    long id = old == null ? nextId++ : old.id();
    long version = old == null ? 1 : old.version() + 1;
    long ttl = database.options().ttlNanos();
    put(
        id,
        new TableSchema(
            id,
            database.id(),
            change.table(),
            version,
            1,
            columns,
            1,
            columns.size(),
            ttl,
            Long.MIN_VALUE));
    for (int i = 0; old == null && i < owners.size(); i++) {
      long region = nextId++;
      put(region, new Route(region, id, KeyRange.evenly(owners.size()).get(i), 1, owners.get(i)));
    }
  }

  private CompletableFuture<?> handle(Request<?> request) {
    if (request instanceof FetchCatalog fetch) {
      return isFollower && fetch.linearizable()
          ? CompletableFuture.failedFuture(new TallowException(ErrorCode.NOT_LEADER, "no leader"))
          : fetch(fetch);
    }
    if (request instanceof CoordinatorRequest.TakeTicket) {
      return CompletableFuture.completedFuture(new CoordinatorRequest.Ticket(1, 1));
    }
    if (request instanceof ChangeSchema change) {
      changes.add(change.change());
      return loop.sleep(Duration.ofMillis(10))
          .thenRun(() -> ensure((SchemaChange.EnsureTable) change.change()))
          .thenApply(_ -> new CoordinatorRequest.Changed(1, index));
    }
    if (request instanceof AdminRequest.ListProcedures listing) {
      listings.add(listing);
      return listingGate.thenApply(_ -> new Reports.Procedures(List.of(), List.of(), List.of(), 0));
    }
    if (request instanceof AdminRequest.ListNodes) {
      return completedFuture(new Reports.Nodes(List.of(), null, null, null, null));
    }
    return completedFuture(Done.DONE);
  }

  private CompletableFuture<CatalogDelta> fetch(FetchCatalog fetch) {
    long since = fetch.sinceIndex();
    if (fetch.linearizable() || (feeding && index > since)) {
      return completedFuture(deltaSince(since));
    }
    CompletableFuture<Void> poll = loop.sleep(Duration.ofMillis(fetch.waitMillis()));
    polls.add(poll);
    var nothing =
        new CatalogDelta(
            since,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            clusterVersion,
            null,
            0,
            null,
            null,
            null,
            List.of(),
            null);
    return poll.thenApply(_ -> feeding ? deltaSince(since) : nothing);
  }

  private CatalogDelta deltaSince(long since) {
    return new CatalogDelta(
        index,
        since == 0,
        all(Database.class, since),
        all(TableSchema.class, since),
        all(Route.class, since),
        all(Token.class, since),
        changedSince(since).filter(id -> entries.get(id) == null).toList(),
        List.of(),
        clusterVersion,
        null,
        0,
        null,
        null,
        null,
        List.of(),
        null);
  }

  private <T> List<T> all(Class<T> kind, long since) {
    return changedSince(since).map(entries::get).filter(kind::isInstance).map(kind::cast).toList();
  }

  private Stream<Long> changedSince(long since) {
    return changedAt.keySet().stream().filter(id -> changedAt.get(id) > since);
  }

  private <T> T put(long id, T entry) {
    entries.put(id, entry);
    changedAt.put(id, ++index);
    List<CompletableFuture<Void>> woken = List.copyOf(polls);
    polls.clear();
    loop.execute(() -> woken.forEach(poll -> poll.complete(null)));
    return entry;
  }
}
