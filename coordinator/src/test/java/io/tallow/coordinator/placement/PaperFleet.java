package io.tallow.coordinator.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.health.LastHandOver;
import io.tallow.coordinator.leader.FaultySteps;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.leader.Relocation;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.time.HostClocks;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.deputy.Deputy;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The real leader of many hosts that exist only on paper, under a seeded clock. Each has a disk
 * node and a storage node, which do as they are told and report an uneven, wavering load.
 */
final class PaperFleet implements Network {
  private static final int TABLES = 5;
  private static final int TENANT_RANKS = 30;
  private static final int HOSTS_OF_ALL_RANKS = 80;
  private static final long NANOS_FOR_A_REGIONS_ORDERS = 100_000;
  private static final Duration LOG_PERIOD = Duration.ofSeconds(2);
  private static final DiskHealth SOUND = new DiskHealth(false, true, 0, 0, Long.MAX_VALUE);

  private static final class Host {
    final int number;
    long bootId = 1;
    long lease;
    long surveyedAt;
    boolean silent;
    boolean killed;
    boolean diskIsSilent;
    boolean storageIsSilent;
    int regionsThatSaturate = Integer.MAX_VALUE;
    @Nullable String rack;
    @Nullable Deputy deputy;
    List<DiskDuties.LogDuty> logs = List.of();

    Host(int number) {
      this.number = number;
    }
  }

  final World world;
  boolean hostsTellTime;
  boolean copiesNeverEnd;
  boolean openingsNeverEnd;
  boolean coresAreTight;
  long storedBytesARegion;
  double bytesARegionSecond = 4000;
  int pairsOfAHost = 1;
  int hostsThatReportLoad = Integer.MAX_VALUE;
  long probes;
  long columnsSent;
  long nanosSpentOnOrders;
  long refusedCalls;
  private final Loop loop;
  private final Committed committed = new Committed();
  private final Leader leader;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Long, Long> writtenBytes = new HashMap<>();
  private final Map<Long, RegionSpec> lastSpecs = new HashMap<>();
  private IntFunction<@Nullable String> rackOf;
  private int requests;

  PaperFleet(long seed, int hostCount, IntFunction<@Nullable String> rackOf) {
    this(new World(seed), hostCount, rackOf);
  }

  PaperFleet(World world, int hostCount, IntFunction<@Nullable String> rackOf) {
    this(world, hostCount, rackOf, VersionRange.OF_THIS_BUILD);
  }

  PaperFleet(World world, int hostCount, IntFunction<@Nullable String> rackOf, VersionRange build) {
    this.rackOf = rackOf;
    this.world = world;
    Environment machine = world.machine("leader").boot();
    loop = machine.loop();
    var self = new NodeIdentity("leader", Role.COORDINATOR, "leader", new Address("leader", 0), 1);
    var config = CoordinatorConfig.of(self, List.of(self.address()), 3).withVersions(build);
    leader =
        new Leader(
            new Environment(loop, this, machine.volume()),
            config,
            new InstantLog(loop, committed, this::leader),
            1,
            committed,
            new Committed(committed.snapshot()),
            () -> 0,
            new HostClocks(loop),
            new LastHandOver(),
            new FaultySteps(),
            () -> {});
    leader.start(
        null, Duration.ZERO, new Relocation(config), CompletableFuture.completedFuture(0), null);
    await(new CoordinatorRequest.Register(self));
    addHosts(hostCount);
    tendLogs();
  }

  ClusterState state() {
    return committed.cluster();
  }

  void addHosts(int count) {
    List<Host> added =
        IntStream.range(hosts.size(), hosts.size() + count).mapToObj(Host::new).toList();
    hosts.addAll(added);
    added.forEach(host -> host.rack = rackOf.apply(host.number));
    added.forEach(host -> ask(new CoordinatorRequest.Register(identity(Role.DISK, host))));
    added.forEach(this::takeLease);
    run(3);
  }

  /** Tenants are Zipf-distributed, and multiply with the fleet, as in the reference load. */
  void addTenants(int regionsAHost) {
    double harmonic = IntStream.rangeClosed(1, TENANT_RANKS).mapToDouble(rank -> 1.0 / rank).sum();
    int copies = Math.ceilDiv(hosts.size(), HOSTS_OF_ALL_RANKS);
    double ofFirstRank = regionsAHost * hosts.size() / harmonic / copies / TABLES;
    for (int table = 0; table < TABLES; table++) {
      for (int tenant = 0; tenant < copies * TENANT_RANKS; tenant++) {
        int regions = (int) Math.ceil(ofFirstRank / (tenant % TENANT_RANKS + 1));
        addTable("tenant" + tenant, "table" + table, regions);
      }
    }
  }

  void addTable(String tenant, String name, int regions) {
    var columns =
        List.of(
            new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME),
            new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG));
    change(new SchemaChange.CreateDatabase(tenant, Database.Options.DEFAULT, true));
    change(new SchemaChange.CreateTable(tenant, name, columns, "farm", regions, 0, false));
  }

  /** As if the hosts had been restarted with labels, too quickly for anyone to notice. */
  void label(IntFunction<@Nullable String> labels) {
    rackOf = labels;
    for (Host host : hosts) {
      host.rack = rackOf.apply(host.number);
      ask(new CoordinatorRequest.Register(identity(Role.DISK, host)));
      ask(new CoordinatorRequest.Register(identity(Role.STORAGE, host)));
    }
  }

  void silence(int host) {
    hosts.get(host).silent = true;
  }

  /** The next host's nodes call it, and so find it silent. */
  void silenceStorage(int host) {
    hosts.get(host).storageIsSilent = true;
  }

  void kill(int host) {
    silence(host);
    hosts.get(host).killed = true;
  }

  void silenceDisk(int host) {
    hosts.get(host).diskIsSilent = true;
  }

  void setRegionsThatSaturate(int host, int regions) {
    hosts.get(host).regionsThatSaturate = regions;
  }

  void restart(int number) {
    Host host = hosts.get(number);
    host.silent = false;
    host.killed = false;
    host.bootId++;
    host.deputy = null;
    host.lease = 0;
    ask(new CoordinatorRequest.Register(identity(Role.DISK, host)));
    takeLease(host);
  }

  void operate(Operation operation) {
    long id = await(new AdminRequest.StartOperation(operation, "request " + requests++)).id();
    within(60, () -> assertThat(committed.ledger().result(id)).isNotNull());
  }

  void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  /** Runs until the assertions hold, and throws their last failure if they do not in time. */
  void within(int seconds, Runnable assertions) {
    for (int passed = 0; passed < seconds; passed += 2) {
      try {
        assertions.run();
        return;
      } catch (AssertionError notYet) {
        run(2);
      }
    }
    assertions.run();
  }

  <R> R await(CoordinatorRequest<R> request) {
    return world.await(ask(request));
  }

  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    return (CompletableFuture<R>) completedFuture(request).thenComposeAsync(leader::handle, loop);
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    refusedCalls += hostAt(to).killed ? 1 : 0;
    probes += request instanceof Probe || request instanceof DeputyRequest.WatchCell ? 1 : 0;
    return deliver(to, request, timeout);
  }

  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  private <R> CompletableFuture<R> deliver(Address to, Request<R> request, Duration timeout) {
    Host host = hostAt(to);
    if (host.killed) {
      return loop.sleep(Duration.ofMillis(1))
          .thenCompose(
              _ -> CompletableFuture.failedFuture(new CallFailure(CallFailure.Kind.REFUSED, to)));
    }
    if (request instanceof StorageRequest.ApplyRegions orders) {
      long nanos = NANOS_FOR_A_REGIONS_ORDERS * specsMeantBy(orders).size();
      world.spend("orders", nanos);
      nanosSpentOnOrders += nanos;
      columnsSent +=
          orders.specs().stream().mapToLong(spec -> spec.schema().columns().size()).sum();
    }
    if (request instanceof DeputyRequest<?> errand && !diskAnswersNothing(host)) {
      return (CompletableFuture<R>) deputize(host, errand, timeout);
    }
    return loop.sleep(Duration.ofMillis(request instanceof Probe probe ? probe.holdMillis() : 1))
        .thenCompose(_ ->
            answersNothing(to)
                    || (host.diskIsSilent && to.host().equals("DISK"))
                    || (copiesNeverEnd && request instanceof DiskRequest.RestoreRegions)
                ? loop.sleep(timeout)
                    .thenCompose(_ ->
                        CompletableFuture.failedFuture(
                            new CallFailure(CallFailure.Kind.TIMED_OUT, to)))
                : completedFuture((R) answer(host, to, request)));
  }

  private static boolean diskAnswersNothing(Host host) {
    return host.silent || host.diskIsSilent;
  }

  private CompletableFuture<?> deputize(Host host, DeputyRequest<?> orders, Duration timeout) {
    if (host.deputy == null) {
      Network own =
          new Network() {
            @Override
            public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration limit) {
              return host.killed || diskAnswersNothing(host)
                  ? new CompletableFuture<>()
                  : deliver(to, request, limit);
            }

            @Override
            public Stamp stamp() {
              return new Stamp();
            }

            @Override
            public void serve(Handler handler) {}
          };
      host.deputy = new Deputy(loop, own, new CoordinatorClient(loop, own, List.of()));
    }
    Address address = identity(Role.DISK, host).address();
    return host.deputy
        .handle(orders)
        .thenCompose(report ->
            host.killed
                ? CompletableFuture.failedFuture(new CallFailure(CallFailure.Kind.LOST, address))
                : diskAnswersNothing(host)
                    ? loop.sleep(timeout)
                        .thenCompose(_ ->
                            CompletableFuture.failedFuture(
                                new CallFailure(CallFailure.Kind.TIMED_OUT, address)))
                    : completedFuture(report));
  }

  @Override
  public Stamp stamp() {
    return new Stamp();
  }

  @Override
  public void serve(Handler handler) {}

  private Object answer(Host host, Address to, Request<?> request) {
    return switch (request) {
      case Probe _ -> report(host, to);

      case PeerRequest.Relay relay ->
          new PeerRequest.Relayed(
              new byte[0], answersNothing(relay.to()) ? CallFailure.Kind.TIMED_OUT : null);
      case PeerRequest.Echo echo -> echo;
      case DiskRequest.FenceLog _ -> new DiskRequest.Tail(host.bootId, 0, 0);
      case StorageRequest.ApplyRegions orders ->
          new StorageRequest.Applied(specsMeantBy(orders).stream().map(this::obey).toList());
      case StorageRequest.ApplyTables orders -> confirm(orders);
      case StorageRequest.Flush _ -> StorageRequest.Outcome.DONE;
      case RegionRequest.SampleKeys _ ->
          throw new TallowException(ErrorCode.INVALID_VALUE, "it holds one series");
      case RegionRequest.ReportLoad _ ->
          host.number < hostsThatReportLoad ? load(host) : new RegionRequest.Load(List.of());
      default -> Done.DONE;
    };
  }

  private boolean answersNothing(Address node) {
    Host host = hostAt(node);
    return host.silent || (host.storageIsSilent && node.host().equals("STORAGE"));
  }

  private Probe.Reply report(Host host, Address node) {
    Probe.Reply reply =
        node.host().equals("DISK")
            ? new Probe.Reply(host.bootId, 0, true, List.of(), SOUND)
            : new Probe.Reply(host.bootId, host.lease, true, List.of())
                .at(hostsTellTime ? world.wallNanos() : Probe.UNKNOWN_TIME, cores(host));
    Host before = host.number > 0 ? hosts.get(host.number - 1) : host;
    return before.storageIsSilent
        ? reply.withSilentPeers(List.of(identity(Role.STORAGE, before).address()))
        : reply;
  }

  private Probe.Cores cores(Host host) {
    int regions = state().regions().countOwnedBy(host.lease);
    int running = Math.min(100, 100 * regions / host.regionsThatSaturate);
    return new Probe.Cores(running, coresAreTight ? running + 10 : 0, running / 4, 0);
  }

  private StorageRequest.Applied confirm(StorageRequest.ApplyTables orders) {
    return new StorageRequest.Applied(
        orders.tables().stream()
            .flatMap(table -> state().regions().findAll(table.regionIds()).stream())
            .map(region ->
                new StorageRequest.RegionStatus(
                    region.id(),
                    region.epoch(),
                    orders.index(),
                    StorageRequest.RegionState.SERVING,
                    0))
            .toList());
  }

  /** The leader makes the spec of an awaited region too, to see that nothing has changed. */
  private List<RegionSpec> specsMeantBy(StorageRequest.ApplyRegions orders) {
    List<RegionSpec> specs = new ArrayList<>(orders.specs());
    if (orders.awaited() != null) {
      orders.awaited().forEach(id -> specs.add(lastSpecs.get(id)));
    }
    return specs;
  }

  private StorageRequest.RegionStatus obey(RegionSpec spec) {
    lastSpecs.put(spec.regionId(), spec);
    var state =
        spec.goal() == RegionSpec.Goal.SERVE
            ? StorageRequest.RegionState.SERVING
            : StorageRequest.RegionState.RELEASED;
    return new StorageRequest.RegionStatus(
        spec.regionId(),
        spec.epoch(),
        spec.index(),
        openingsNeverEnd ? StorageRequest.RegionState.OPENING : state,
        0);
  }

  /** Groups differ in size, and a node's load wavers by up to 40% from one survey to the next. */
  private RegionRequest.Load load(Host host) {
    double seconds = Math.min(10, (world.nanoTime() - host.surveyedAt) / 1e9);
    host.surveyedAt = world.nanoTime();
    double usual = bytesARegionSecond * seconds * world.random().nextDouble(0.6, 1.4);
    List<RegionRequest.RegionLoad> loads = new ArrayList<>();
    for (Region region : state().regions().ownedBy(host.lease)) {
      double size = Math.exp(0.7 * new SplittableRandom(region.group().hashCode()).nextGaussian());
      long bytes = writtenBytes.merge(region.id(), (long) (usual * size), Long::sum);
      loads.add(
          new RegionRequest.RegionLoad(region.id(), region.epoch(), bytes, 0, storedBytesARegion));
    }
    return new RegionRequest.Load(loads);
  }

  private void takeLease(Host host) {
    ask(new CoordinatorRequest.AcquireLease(identity(Role.STORAGE, host), 0))
        .thenAccept(lease -> {
          host.lease = lease.id();
          roll(lease.id(), 1, List.of());
        });
  }

  /** Writers leave the replicas that have failed or restarted, or that tell them to. */
  private void tendLogs() {
    world.schedule(LOG_PERIOD, this::tendLogs);
    hosts.stream().filter(host -> !host.silent).forEach(this::fetchDuties);
    for (Host host : hosts) {
      Lease lease = state().leases().findLive(host.lease);
      Segment open = lease == null || host.silent ? null : lease.lastSegment();
      if (open != null) {
        List<NodeIdentity> keep =
            open.replicas().stream().filter(disk -> serves(disk, lease)).toList();
        if (keep.size() < Math.max(3, open.replicas().size())) {
          roll(lease.id(), open.id() + 1, keep);
        }
      }
    }
  }

  private void fetchDuties(Host host) {
    ask(new CoordinatorRequest.FetchDuties(identity(Role.DISK, host).name(), List.of(), null))
        .thenAccept(duties -> host.logs = duties.logs());
  }

  private boolean serves(NodeIdentity disk, Lease writer) {
    Host host = hostAt(disk.address());
    return !host.silent
        && host.bootId == disk.bootId()
        && host.logs.stream().noneMatch(log -> log.lease() == writer.id() && log.misplaced());
  }

  private void roll(long lease, long segment, List<NodeIdentity> keep) {
    ask(new CoordinatorRequest.ChooseDisks(keep, List.of(), lease))
        .thenCompose(offer -> loop.sleep(Duration.ofMillis(50)).thenApply(_ -> offer))
        .thenCompose(offer ->
            ask(
                new CoordinatorRequest.RollSegment(
                    new Segment(segment, lease, 0, Segment.OPEN, offer.disks(), offer.quorum()))));
  }

  void change(SchemaChange change) {
    await(new CoordinatorRequest.ChangeSchema(change, "request " + requests++));
  }

  private Leader leader() {
    return leader;
  }

  private Host hostAt(Address address) {
    return address.host().equals("leader") ? new Host(-1) : hosts.get(address.port() - 1);
  }

  private NodeIdentity identity(Role role, Host host) {
    return new NodeIdentity(
        role + "-" + host.number,
        role,
        "host-" + host.number / pairsOfAHost,
        new Address(role.name(), host.number + 1),
        host.bootId,
        host.rack);
  }
}
