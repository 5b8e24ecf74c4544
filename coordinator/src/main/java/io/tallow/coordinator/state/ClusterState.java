package io.tallow.coordinator.state;

import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;
import io.tallow.procedure.Charges;
import io.tallow.wire.Address;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.LogSpan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.Route;
import io.tallow.wire.Segment;
import io.tallow.wire.Token;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Everything that the coordinators agree on, apart from procedures. */
public final class ClusterState {
  /** The state as immutable values, for a snapshot or a copy. */
  public record Image(
      long index,
      long nextId,
      List<Node> nodes,
      List<Lease> leases,
      List<Leases.Closure> closures,
      List<Database> databases,
      List<Table> tables,
      List<Token> tokens,
      List<Region> regions,
      int version,
      @Nullable List<Build> builds,
      @Nullable List<Reports.Failover> failovers,
      @Since(3) StatementKeys.@Nullable Image statementKeys,
      @Since(value = 3, hint = true) boolean founding,
      @Since(value = 5, hint = true) @Nullable List<SpentKeys.Image> spentKeys,
      @Since(5) @Nullable List<LockTable.Holding> sessionLocks,
      @Since(5) @Nullable List<RecordedChange> history,
      @Since(5) @Nullable List<PendingTables.Pending> pendingTables,
      @Since(5) @Nullable List<MissedCopies.Miss> missedCopies,
      @Since(6) @Nullable ArchiveState archive,
      @Since(6) @Nullable List<Alert> alerts,
      @Since(7) long era) {
    public static final Image EMPTY =
        new Image(
            0, 1, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), 0,
            List.of(), List.of(), null, false, null, null, null, null, null, null, null, 0);

    public Image with(List<Table> otherTables, List<Region> otherRegions) {
      return new Image(
          index,
          nextId,
          nodes,
          leases,
          closures,
          databases,
          otherTables,
          tokens,
          otherRegions,
          version,
          builds,
          failovers,
          statementKeys,
          founding,
          spentKeys,
          sessionLocks,
          history,
          pendingTables,
          missedCopies,
          archive,
          alerts,
          era);
    }
  }

  /** Stands for the list of gateways among the ids of published entries. No entry has it. */
  public static final long EVALUATORS_ID = 0;

  private static final int FAILOVERS_KEPT = 1000;

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<Role, Map<String, Node>> nodesByRole = new EnumMap<>(Role.class);
  private final Map<Role, List<Node>> listedByRole = new EnumMap<>(Role.class);
  private final Map<String, Build> builds = new LinkedHashMap<>();
  private final SequencedMap<Long, Reports.Failover> failovers = new LinkedHashMap<>();
  private final Map<Role, Long> smallestHeaps = new EnumMap<>(Role.class);
  private final Charges<Long> catalogCharges = new Charges<>();
  private final Catalog catalog = new Catalog(catalogCharges);
  private final Leases leases = new Leases();
  private final Regions regions = new Regions(catalogCharges);
  private final StatementKeys statementKeys;
  private final SpentKeys spentKeys;
  private final LockTable sessionLocks;
  private final ChangeHistory history;
  private final PendingTables pendingTables;
  private final MissedCopies missedCopies;
  private final Sites sites = new Sites();
  private final TopologyMemo<LongSummaryStatistics> capacities =
      new TopologyMemo<>(
          this, () -> nodes(Role.STORAGE).stream().mapToLong(Node::capacity).summaryStatistics());
  private long nodeChanges;
  private int diskChanges;
  private long index;
  private long era;
  private long nextId;
  private int version;
  private boolean founding;
  private @Nullable ArchiveState archive;

  public ClusterState(Image image) {
    index = image.index();
    nextId = image.nextId();
    version = image.version();
    founding = image.founding();
    archive = image.archive();
    era = image.era();
    statementKeys = new StatementKeys(image.statementKeys());
    spentKeys = new SpentKeys(image.spentKeys());
    sessionLocks = new LockTable(image.sessionLocks());
    history = new ChangeHistory(image.history());
    pendingTables = new PendingTables(image.pendingTables());
    missedCopies = new MissedCopies(image.missedCopies());
    image.nodes().forEach(this::put);
    Objects.requireNonNullElse(image.builds(), List.<Build>of()).forEach(this::put);
    Objects.requireNonNullElse(image.failovers(), List.<Reports.Failover>of()).forEach(this::put);
    image.leases().forEach(leases::put);
    image.closures().forEach(leases::put);
    image.databases().forEach(catalog::put);
    image.tables().forEach(catalog::put);
    image.tokens().forEach(catalog::put);
    Objects.requireNonNullElse(image.alerts(), List.<Alert>of()).forEach(catalog::put);
    regions.load(image.regions());
    image.leases().forEach(lease -> regions.setLive(lease.id(), lease.isLive()));
  }

  public Image image() {
    return new Image(
        index,
        nextId,
        List.copyOf(nodes.values()),
        List.copyOf(leases.all()),
        leases.closures(),
        List.copyOf(catalog.databases()),
        List.copyOf(catalog.tables()),
        List.copyOf(catalog.tokens()),
        List.copyOf(regions.all()),
        version,
        List.copyOf(builds.values()),
        List.copyOf(failovers.values()),
        statementKeys.image(),
        founding,
        spentKeys.image(),
        sessionLocks.image(),
        history.image(),
        pendingTables.image(),
        missedCopies.image(),
        archive,
        catalog.alerts().isEmpty() ? null : List.copyOf(catalog.alerts()),
        era);
  }

  public void apply(Change change, Observer observer) {
    index++;
    new Transition(this, observer).apply(change);
  }

  /** Whether it takes no more rows, because another site takes its place (S30). */
  public boolean isHandedOver() {
    return archive != null && archive.refusesWrites();
  }

  /** That of the last salvage, or 0. */
  public long era() {
    return era;
  }

  void enter(long next) {
    era = next;
  }

  /** How many changes have been applied. It orders commands and catalogs (S2). */
  public long index() {
    return index;
  }

  /**
   * Rises whenever a node or the version changes, or a lease does other than by a flush. That is
   * rare, so what follows from them alone need not be worked out again until then.
   */
  public long topology() {
    return nodeChanges + leases.changes();
  }

  long nodeChanges() {
    return nodeChanges;
  }

  /** The lowest id never given to a database, table, region, lease or token. */
  public long nextId() {
    return nextId;
  }

  /** The cluster's version, which decides the records that may be used. 0.1.0 stored none. */
  public int version() {
    return version;
  }

  /** A new cluster has no release to go back to, unless a node of an older one has joined it. */
  public boolean isFounding() {
    return founding;
  }

  /** Returns that of the latest life that has said. */
  public @Nullable Build findBuild(String node) {
    return builds.get(node);
  }

  /** Returns null until this life of the node has said. */
  public @Nullable VersionRange versionsOf(NodeIdentity node) {
    Build build = builds.get(node.name());
    return build == null || build.bootId() != node.bootId() ? null : build.versions();
  }

  /** Of the nodes of a role that have said. */
  public long smallestHeap(Role role) {
    return smallestHeaps.computeIfAbsent(
        role,
        _ ->
            nodes(role).stream()
                .map(node -> builds.get(node.name()))
                .filter(build -> build != null && build.heapBytes() > 0)
                .mapToLong(Build::heapBytes)
                .min()
                .orElse(Long.MAX_VALUE));
  }

  /** By database, as {@link CatalogBytes} counts. Hidden tables and regions are included. */
  public Charges<Long> catalogCharges() {
    return catalogCharges;
  }

  public Catalog catalog() {
    return catalog;
  }

  public StatementKeys statementKeys() {
    return statementKeys;
  }

  public SpentKeys spentKeys() {
    return spentKeys;
  }

  public LockTable sessionLocks() {
    return sessionLocks;
  }

  public ChangeHistory history() {
    return history;
  }

  public PendingTables pendingTables() {
    return pendingTables;
  }

  /** Whether a region's owner has yet to confirm the latest change of its table. */
  public boolean awaitsTable(Region region) {
    return region.lease() != Tenure.NO_OWNER
        && region.tenure().confirmedAt() < pendingTables.orderedAt(region.tableId());
  }

  public long undropWindowNanos(Table table) {
    return catalog.database(table.schema().databaseId()).options().undropWindow().toNanos();
  }

  public Leases leases() {
    return leases;
  }

  public Regions regions() {
    return regions;
  }

  public MissedCopies missedCopies() {
    return missedCopies;
  }

  /** Null until an archive is first started. */
  public @Nullable ArchiveState archive() {
    return archive;
  }

  void put(ArchiveState next) {
    archive = next;
  }

  public Sites sites() {
    return sites;
  }

  /** The latest first. */
  public List<Reports.Failover> failovers() {
    return List.copyOf(failovers.sequencedValues().reversed());
  }

  public Collection<Node> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public List<Node> nodes(Role role) {
    return listedByRole.computeIfAbsent(
        role, _ -> List.copyOf(nodesByRole.getOrDefault(role, Map.of()).values()));
  }

  public @Nullable Node findNode(String name) {
    return nodes.get(name);
  }

  public @Nullable NodeIdentity findIdentity(String name) {
    Node node = findNode(name);
    return node == null ? null : node.identity();
  }

  public Node node(String name) {
    return Objects.requireNonNull(nodes.get(name), "no such node");
  }

  /** A node that was removed counts as one of the first cell. */
  public int cellOf(String node) {
    Node found = nodes.get(node);
    return found == null ? 0 : found.cell();
  }

  /** The cell where a region's copies belong: its live owner's, or else where most of them are. */
  public int cellOf(Region region) {
    Lease owner = leases.findLive(region.lease());
    if (owner != null) {
      return cellOf(owner.node().name());
    }
    List<String> disks = region.contents().disks();
    int first = cellOf(disks.getFirst());
    return disks.size() > 1 && cellOf(disks.get(1)) == first ? first : cellOf(disks.getLast());
  }

  /** Hidden ones included. */
  public List<Region> regionsOf(long databaseId) {
    return catalog.tablesOf(databaseId).stream()
        .flatMap(table -> regions.ofTable(table.id()).stream())
        .toList();
  }

  /** How many regions each storage node may own. */
  public LongSummaryStatistics capacities() {
    return capacities.get();
  }

  /** Returns how many more regions a lease's node can hold. */
  public int roomOf(Lease lease) {
    Node node = findNode(lease.node().name());
    return node == null ? 0 : Math.max(0, node.capacity() - regions().countOwnedBy(lease.id()));
  }

  public boolean isDraining(Lease lease) {
    Node node = nodes.get(lease.node().name());
    return node != null && node.draining();
  }

  /** Its node's memory, counted in the regions that fit. */
  public int memoryOf(Lease lease) {
    return node(lease.node().name()).mostRegions();
  }

  /** Whether a region's owner is lost, or the next has yet to open it and confirm that. */
  public boolean isFailingOver(Region region) {
    if (region.lease() == Tenure.NO_OWNER || region.tenure().isConfirmed()) {
      return false;
    }
    return leases.findLive(region.lease()) == null
        || (region.isReplaying()
            && leases.findLive(region.contents().replay().getLast().lease()) == null);
  }

  /** Whether a node holds a lease, or a copy of a region or of a log. */
  public boolean isNeeded(Node node) {
    return leases.findLive(node.lease()) != null
        || regions.countPlacedOn(node.name()) > 0
        || !leases.onDisk(node.name()).isEmpty();
  }

  /** The first entry of a lease's log that anyone may still read. It never goes down. */
  public long retainedFrom(Lease lease) {
    boolean spent =
        lease.phase() == Lease.Phase.SEALED
            && regions.countOwnedBy(lease.id()) == 0
            && regions.promisedTo(lease.id()).isEmpty();
    long first = spent ? Math.max(lease.endEntry(), lease.flushedBefore()) : lease.flushedBefore();
    for (Region region : regions.replaying(lease.id())) {
      for (Span span : region.contents().replay()) {
        if (span.lease() == lease.id()) {
          first = Math.min(first, span.firstEntry());
        }
      }
    }
    return first;
  }

  /** Where to call a lease's holder. A revoked one's address may have been forgotten (S17). */
  public Address addressOf(long leaseId) {
    NodeIdentity holder = leases.get(leaseId).node();
    NodeIdentity now = findIdentity(holder.name());
    boolean stays = now != null && now.address().equals(holder.address());
    return (stays ? holder : holder.withoutPort()).address();
  }

  /** Gives each replica its present address. A disk node may have moved since it was named. */
  public Segment readdressed(Segment segment) {
    List<NodeIdentity> replicas = segment.replicas().stream().map(this::readdressed).toList();
    return segment.withReplicas(replicas);
  }

  /** A segment must keep the boot id that its replica had when it was chosen (S12). */
  private NodeIdentity readdressed(NodeIdentity replica) {
    Node now = findNode(replica.name());
    return now == null || now.identity().address().equals(replica.address())
        ? replica
        : now.identity().withBootId(replica.bootId());
  }

  public Placement placement(Region region) {
    Contents contents = region.contents();
    List<NodeIdentity> disks = contents.disks().stream().map(d -> node(d).identity()).toList();
    return new Placement(contents.placementVersion(), disks);
  }

  /** Rises whenever a disk node restarts or moves, which leaves placements their versions. */
  public int diskChanges() {
    return diskChanges;
  }

  /** The same for a region as it is now. It is remembered, since it seldom changes. */
  public Placement presentPlacement(Region region) {
    return regions.placementOf(region, diskChanges, this::placement);
  }

  /** The region's whole desired state (S2), with the current version and mark (S7). */
  public RegionSpec spec(Region region) {
    Table table = catalog.table(region.tableId());
    Lease heir = leases.findLive(region.heir());
    return new RegionSpec(
        region.id(),
        region.epoch(),
        index,
        region.tenure().goal(),
        region.range(),
        table.schema(),
        table.mark(),
        presentPlacement(region),
        region.contents().manifest(),
        region.contents().replay().stream().map(this::locate).toList(),
        heir == null ? null : heir.node().address(),
        table.pending(),
        undropWindowNanos(table),
        region.tenure().isPromised() ? successionOf(region) : null);
  }

  private RegionSpec.Succession successionOf(Region region) {
    List<Region> parts = region.tenure().children() == null ? List.of(region) : childrenOf(region);
    return new RegionSpec.Succession(
        region.contents().flushedBefore(),
        parts.stream().map(part -> successorOf(part, region.tenure().nextEpoch())).toList());
  }

  private RegionSpec.Successor successorOf(Region region, long epoch) {
    Lease next = leases.findLive(region.tenure().successor());
    NodeIdentity owner = next == null ? null : next.node();
    return new RegionSpec.Successor(
        region.tenure().successor(),
        new Route(region.id(), region.tableId(), region.range(), epoch, owner),
        placement(region));
  }

  /**
   * Where the logs may hold a region's rows, oldest first. A span is open while its lease may still
   * add to it. That includes those of successors, which may be serving already (S8).
   */
  public List<Span> unflushedSpans(Region region) {
    List<Span> spans =
        new ArrayList<>(region.contentsLeftBy(leases.get(region.lease()), Segment.OPEN).replay());
    for (Region next : region.tenure().children() == null ? List.of(region) : childrenOf(region)) {
      long successor = next.tenure().successor();
      if (successor != 0) {
        long first = leases.get(successor).flushedBefore();
        long filedUnder = next.id() == region.id() ? 0 : next.id();
        spans.add(
            new Span(
                successor, region.tenure().nextEpoch(), first, Segment.OPEN, filedUnder, false));
      }
    }
    return spans;
  }

  /** Those that it has been ordered to split into. */
  List<Region> childrenOf(Region parent) {
    List<Long> ids = parent.tenure().children();
    return ids == null ? List.of() : regions.findAll(ids);
  }

  public Route route(Region region) {
    Lease lease = leases.findLive(region.lease());
    NodeIdentity owner = lease == null ? null : lease.node();
    return new Route(region.id(), region.tableId(), region.range(), region.epoch(), owner);
  }

  private LogSpan locate(Span span) {
    List<Segment> segments =
        leases.get(span.lease()).segments().stream()
            .filter(s -> s.firstEntry() < span.endEntry() && span.firstEntry() < s.endEntry())
            .toList();
    return new LogSpan(
        span.epoch(),
        span.firstEntry(),
        span.endEntry(),
        segments,
        span.ancestor(),
        span.mayBeFlushed());
  }

  void put(Node node) {
    nodesChanged();
    if (node.role() == Role.DISK) {
      diskChanges++;
    }
    sites.refile(nodes.put(node.name(), node), node);
    nodesByRole.computeIfAbsent(node.role(), _ -> new LinkedHashMap<>()).put(node.name(), node);
  }

  void put(Build build) {
    smallestHeaps.clear();
    builds.put(build.node(), build);
    founding &= build.versions().newest() > version;
  }

  void put(Reports.Failover failover) {
    failovers.put(failover.lease(), failover);
    if (failovers.size() > FAILOVERS_KEPT) {
      failovers.pollFirstEntry();
    }
  }

  void raiseVersion(int raised, boolean isFounding) {
    founding = isFounding;
    version = raised;
    nodesChanged();
  }

  void removeNode(String name) {
    nodesChanged();
    builds.remove(name);
    missedCopies.forget(name);
    sites.refile(nodes.remove(name), null);
    nodesByRole.values().forEach(ofRole -> ofRole.remove(name));
  }

  private void nodesChanged() {
    nodeChanges++;
    smallestHeaps.clear();
    listedByRole.clear();
  }

  void skipTo(long unused) {
    index = Math.max(index, unused);
    useId(unused);
  }

  void useId(long id) {
    nextId = Math.max(nextId, id + 1);
  }
}
