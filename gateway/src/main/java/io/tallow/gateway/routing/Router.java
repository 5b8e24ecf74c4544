package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.ColumnUse;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.version.Feature;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.node.ConfirmedClock;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Presence;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A gateway's link to the rest of the cluster. Use it on its loop. */
public final class Router {
  /** How long a request waits for a region or a coordinator. Collectors time out after 5 s. */
  public static final Duration PATIENCE = Duration.ofMillis(3500);

  /** Work is not begun with less of its patience left, since it might be done in vain. */
  static final Duration TIME_TO_FINISH = Duration.ofSeconds(1);

  private static final Duration TOLERATED_SKEW = Duration.ofSeconds(1);
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(1);

  /** One tenant gets half. */
  private static final int LISTINGS_AT_ONCE = 8;

  private static final String STILL_CHANGING =
      "the schema change has not finished yet: system.procedures shows what it waits for, unless no"
          + " coordinator can be reached";

  private final Loop loop;
  private final Network network;
  private final NodeIdentity self;
  private final CoordinatorClient coordinator;
  private final CatalogMirror mirror;

  private final Links links;
  private final WriteDeliveries writes;
  private final Window listings;
  private final Presence presence;
  private final Fitness fitness;
  private final NamedGateways namedGateways;
  private final TryReports tryReports;
  private final Corrections corrections = new Corrections(this);
  private final ConfirmedClock clock;
  private final Set<ReadDelivery<?, ?>> deliveries = new LinkedHashSet<>();
  private Network.@Nullable Handler peers;
  private Network.@Nullable Handler evaluators;

  public Router(Loop loop, Network network, NodeIdentity self, List<Address> coordinators) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    coordinator = new CoordinatorClient(loop, network, coordinators);
    mirror = new CatalogMirror(loop, coordinator);
    links =
        new Links(
            mirror,
            network,
            coordinator,
            new DoubtedRegions(loop),
            new Credit(loop),
            new OwnerClocks(),
            new Successors(loop, network, mirror));
    writes = new WriteDeliveries(links, self.bootId());
    listings = new Window(loop, LISTINGS_AT_ONCE, "other listings are waiting for a coordinator");
    tryReports = new TryReports(loop, coordinator, mirror);
    namedGateways = new NamedGateways(loop, self.address(), this::greet);
    clock = new ConfirmedClock(loop);
    fitness = new Fitness(loop, network, self, mirror);

    presence =
        new Presence(loop, coordinator, () -> new Probe.Reply(self.bootId(), 0, true, List.of()));
  }

  /** Joins the cluster. The future completes with the first catalog. */
  public CompletableFuture<Catalog> start() {
    network.serve(this::handle);
    presence.register(self);
    fitness.start();
    mirror.onChange(() -> List.copyOf(deliveries).forEach(ReadDelivery::advance));
    CompletableFuture<Catalog> loaded = mirror.start();
    loaded.thenRun(() -> namedGateways.meet(mirror.firstGateways()));
    return loaded;
  }

  private CompletableFuture<Boolean> greet(Address gateway) {
    return call(gateway, new GatewayRequest.Greet(self.address()), GREETING_LIMIT)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<?> handle(Request<?> request) {
    if (request instanceof Probe probe) {
      clock.confirm(probe);
      fitness.probed(probe);
      namedGateways.hear(probe.advice().gateways());
      return presence.answer(probe);
    }
    if (request instanceof PeerRequest.Identify) {
      return presence.identify();
    }
    if (request instanceof GatewayRequest.IsAwaited question) {
      return corrections.answer(question);
    }
    if (request instanceof AlertRequest<?> && evaluators != null) {
      return evaluators.handle(request);
    }
    if (request instanceof GatewayRequest<?> && peers != null) {
      return peers.handle(request);
    }
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.UNAVAILABLE, self.name() + " is a gateway"));
  }

  /** False while clients would be better off with another gateway. */
  public boolean isFit() {
    return fitness.isFit();
  }

  /** Whether the client that is being answered should keep its connection. */
  public boolean keepsClient() {
    return fitness.keepsClient();
  }

  public Corrections corrections() {
    return corrections;
  }

  public NamedGateways namedGateways() {
    return namedGateways;
  }

  /** Whether the leader has probed this gateway just now. */
  public boolean isProbed() {
    return fitness.isProbed();
  }

  /** Says who answers other gateways. */
  public void serveGateways(Network.Handler handler) {
    peers = handler;
  }

  /** Says who answers other gateways about alerts. */
  public void serveEvaluators(Network.Handler handler) {
    evaluators = handler;
  }

  /** Calls one node, once. */
  public <R> CompletableFuture<R> call(Address node, Request<R> request, Duration limit) {
    return network.call(node, request, limit);
  }

  public boolean isOn(Feature feature) {
    return coordinator.isOn(feature);
  }

  /**
   * Fails unless the cluster has a feature. Only the leader can say that it has not: this gateway
   * may not have heard yet, and a new cluster may be about to rise.
   *
   * @param what names the feature for the user
   */
  public CompletableFuture<?> require(Feature feature, String what) {
    if (isOn(feature)) {
      return CompletableFuture.completedFuture(null);
    }
    // A raise to the oldest version changes nothing, and is answered with the present one. A raise
    // to 0 would be too, but by a new cluster even before it has chosen its version.
    return ask(new AdminRequest.RaiseVersion(VersionRange.OF_THIS_BUILD.oldest()), PATIENCE)
        .thenAccept(report -> {
          if (!feature.isOn(report.version())) {
            throw TallowException.needsLaterVersion(what);
          }
          coordinator.learnVersion(report.version());
        });
  }

  public NodeIdentity self() {
    return self;
  }

  public Loop loop() {
    return loop;
  }

  /** Says which rows are past their TTL. Collectors drop the lines that are refused. */
  public long expiryNanos() {
    return clock.agreedNanos();
  }

  /** This host's clock, or the cluster's time if the other hosts' clocks say that it is wrong. */
  public long checkedWallNanos() {
    long own = loop.wallNanos();
    long agreed = clock.agreedNanos();
    return agreed == Probe.UNKNOWN_TIME
            || clock.isOnOneHost()
            || Math.abs(own - agreed) < TOLERATED_SKEW.toNanos()
        ? own
        : agreed;
  }

  /**
   * The time for clients: this host's clock, unless most hosts' clocks are well past it. Rows that
   * a slow clock has dated would miss the windows of alerts, and of queries at other gateways.
   */
  public long presentNanos() {
    return Math.max(loop.wallNanos(), checkedWallNanos());
  }

  public boolean isOnOneHost() {
    return clock.isOnOneHost();
  }

  public Expiry expiry(Duration undropWindow) {
    return clock.expiry(undropWindow);
  }

  public CatalogMirror mirror() {
    return mirror;
  }

  WriteDeliveries writes() {
    return writes;
  }

  /**
   * Scans regions of one table, and gives one result for each node that took part. It gives none at
   * all if the table has changed: then refresh the catalog and plan again (S5).
   */
  public CompletableFuture<Optional<List<ScanResult>>> scan(
      TableSchema table, List<Route> regions, ScanPlan plan, ReadContext context) {
    return scan(table, regions, plan, null, ReadPoint.PRESENT, context);
  }

  /** The same, but changes that spare {@code use} do not count. */
  public CompletableFuture<Optional<List<ScanResult>>> scan(
      TableSchema table,
      List<Route> regions,
      ScanPlan plan,
      @Nullable ColumnUse use,
      ReadPoint point,
      ReadContext context) {
    return read(table, regions, new Questions.Scan(plan, use, point, context), context);
  }

  /** Flushes regions, and compacts them if asked. Gives false if the table has changed. */
  public CompletableFuture<Boolean> flush(
      TableSchema table, List<Route> regions, boolean compact, Duration limit) {
    return read(
            table,
            regions,
            new Questions.Command(targets -> new StorageRequest.Flush(targets, compact)),
            ReadContext.of(loop, "", limit))
        .thenApply(Optional::isPresent);
  }

  /** Deletes the regions' rows from before {@link TableSchema#expiredBefore}, or gives false. */
  public CompletableFuture<Boolean> purge(TableSchema table, List<Route> regions, Duration limit) {
    return read(
            table,
            regions,
            new Questions.Command(StorageRequest.Purge::new),
            ReadContext.of(loop, "", limit))
        .thenApply(Optional::isPresent);
  }

  /** Runs a schema change, and gives a catalog that shows it. */
  public CompletableFuture<Catalog> changeSchema(SchemaChange change, String key, Duration limit) {
    return changeSchema(new CoordinatorRequest.ChangeSchema(change, key), limit);
  }

  public CompletableFuture<Catalog> changeSchema(
      CoordinatorRequest.ChangeSchema request, Duration limit) {
    Deadline deadline = Deadline.after(loop, limit);
    return ask(request, limit)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                deadline.hasPassed()
                    ? new TallowException(ErrorCode.UNAVAILABLE, STILL_CHANGING)
                    : failure))
        .thenCompose(changed -> mirror.reach(changed.index()));
  }

  /** Reports how a keyed try ended. If this fails for want of a leader, it is sent again later. */
  public CompletableFuture<?> report(CoordinatorRequest.NoteTry end) {
    return tryReports.send(end);
  }

  /** Makes an idempotency key for a change whose client sent none. */
  public String randomKey() {
    return new UUID(loop.random().nextLong(), loop.random().nextLong()).toString();
  }

  public <R> CompletableFuture<R> ask(CoordinatorRequest<R> request, Duration limit) {
    return coordinator.call(request, limit);
  }

  /**
   * Asks for a listing that may be long. The leader and this gateway each hold it whole, so only a
   * few are under way at once, whether or not their clients still wait.
   */
  public <R> CompletableFuture<R> askForListing(String tenant, CoordinatorRequest<R> request) {
    Deadline deadline = Deadline.after(loop, PATIENCE);
    return listings.run(
        Job.unmetered(loop, tenant),
        Window.Kind.QUERY,
        1,
        Door.LONGEST_WAIT,
        () -> ask(request, deadline.remaining()));
  }

  private <R, T> CompletableFuture<Optional<List<T>>> read(
      TableSchema table,
      List<Route> regions,
      ReadDelivery.Question<R, T> question,
      ReadContext context) {
    return new ReadDelivery<>(links, deliveries, table, regions, question, context).start();
  }
}
