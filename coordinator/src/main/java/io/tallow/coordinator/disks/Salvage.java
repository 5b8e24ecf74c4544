package io.tallow.coordinator.disks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Contents;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.disk.client.HedgedReads;
import io.tallow.model.Expiry;
import io.tallow.model.FlushMark;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.LostColumns;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.CompareFolders;
import io.tallow.wire.DiskRequest.FolderDigest;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Roster;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to fit an older state to what the disks hold now. Changes that it has lost have
 * trimmed logs and replaced manifests, also those of tables that nobody wrote to.
 *
 * <p>A region takes a manifest only if the state knows it, or its mark says how to read it. Any
 * other region is refused, and never opens.
 */
public final class Salvage {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Only so many folders have their objects' names in memory. */
  private static final int FOLDERS_AT_ONCE = 64;

  /** A disk node lists a folder whose digest differs from the asker's. An empty one's is 0. */
  private static final long UNLIKE_ANY_DIGEST = -1;

  private final Loop loop;
  private final Network network;
  private final HedgedReads reads;
  private final ClusterState state;
  private final Map<String, Stock> stocks = new HashMap<>();
  private final HeldLogs logs;
  private final Map<String, Roster> rosters = new HashMap<>();
  private final Set<NodeIdentity> silent = new HashSet<>();

  /** By lease, the ends of the open segments that no failover could seal. */
  private final Map<Long, Long> ends = new TreeMap<>();

  private final Map<Long, HeldFolder> folders = new TreeMap<>();

  /** By region, the disk nodes that have yet to list their folders of it. */
  private final NavigableMap<Long, List<NodeIdentity>> unlisted = new TreeMap<>();

  private final Map<List<FlushMark.Form>, List<FlushMark.Form>> columnLists = new HashMap<>();
  private final Map<Long, TableSchema> knownTables = new HashMap<>();
  private final Set<String> gaps = new TreeSet<>();

  /** Releases before 0.5.1 could split without a note, and drop a field that no mark lists. */
  private final boolean mayLackNotes;

  public Salvage(Environment environment, ClusterState state) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.reads = new HedgedReads(environment.loop(), network);
    this.state = state;
    logs = new HeldLogs(state, stocks);
    mayLackNotes =
        state.nodes(Role.STORAGE).stream()
            .map(node -> state.findBuild(node.name()))
            .anyMatch(build -> build == null || !build.isUpgraded());
  }

  /**
   * Gives what has yet to register or could not be read. No manifest may be committed meanwhile.
   *
   * @param running disk nodes that have called, and may have yet to register
   */
  public CompletableFuture<Set<String>> survey(Set<String> running) {
    running.stream().filter(disk -> state.findNode(disk) == null).forEach(gaps::add);
    return CompletableFuture.allOf(
            state.nodes(Role.DISK).stream()
                .map(this::takeStock)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> findManifests())
        .thenApply(_ -> gaps);
  }

  /** The disk nodes that have not answered. */
  public List<NodeIdentity> silent() {
    return silent.stream().sorted(Comparator.comparing(NodeIdentity::name)).toList();
  }

  /** The disk nodes that may still be acknowledging writes under lost orders. */
  public List<String> unfenced() {
    return stocks.entrySet().stream()
        .filter(disk -> !disk.getValue().isFenced())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** The flushes, trims and splits of the lost history, as far as they show. */
  public List<Change> changes() {
    state.catalog().tables().forEach(table -> knownTables.put(table.id(), table.schema()));
    List<Change> changes = new ArrayList<>();
    Map<Long, Long> firstEntries = new HashMap<>();
    for (Lease lease : state.leases().all()) {
      long first = logs.firstReadable(lease);
      firstEntries.put(lease.id(), first);
      List<Segment> segments = Withdrawals.repeat(lease.id(), located(lease), stocks);
      if (!segments.equals(lease.segments())) {
        changes.add(new Change.SegmentsSet(lease.id(), segments));
      }
      if (first > lease.flushedBefore()) {
        changes.add(new Change.LogFlushed(lease.id(), first));
      }
    }
    var splits = new LostSplits(state, folders.values(), firstEntries);
    List<Region> gone = new ArrayList<>();
    for (Region region : state.regions().all()) {
      Contents contents = region.contents();
      if (isUnfilled(region) || region.isRefused()) {
        continue;
      }
      HeldFolder folder = folder(region.id());
      List<Change> split =
          region.hidden() && !isKept(region)
              ? List.of()
              : splits.replace(region, folder, child -> isProved(child, region));
      ObjectName manifest = folder.isEmpty() ? contents.manifest() : folder.manifest();
      if (!split.isEmpty()) {
        changes.addAll(split);
      } else if (manifest == null
          ? !hasWholeLog(region, firstEntries)
              && (mayHaveBeenSplit(region, splits) || mayBePurged(region))
          : folder.copiesOf(manifest) == 0) {
        changes.add(refusalOf(region.id()));
        if (!region.hidden()) {
          gone.add(region);
        }
      } else if (!isProved(folder, region)) {
        changes.add(refusalOf(region.id()));
      } else if (isReplayTrimmed(region, firstEntries) && awaitsItsFirstFlush(region, manifest)) {
        changes.add(reopen(region, manifest, firstEntries));
      } else if (manifest != null && !manifest.equals(contents.manifest())) {
        // Earlier owners' logs are kept until a flush, which then needs none of them.
        boolean flushed = isReplayTrimmed(region, firstEntries);
        changes.add(
            new Change.ManifestCommitted(
                region.id(), manifest, flushed ? contents.flushedBefore() : null));
      }
    }
    changes.addAll(new UnclaimedFolders(state, folders.keySet(), changes).keepFor(gone));
    return changes;
  }

  /** An open segment stays so until its lease is revoked. */
  private List<Segment> located(Lease lease) {
    List<Segment> segments = new ArrayList<>(logs.segmentsOf(lease));
    if (lease.phase() != Lease.Phase.SEALED
        && !segments.isEmpty()
        && segments.getLast().endEntry() != Segment.OPEN) {
      ends.put(lease.id(), segments.getLast().endEntry());
      segments.add(segments.removeLast().endingAt(Segment.OPEN));
    }
    return segments;
  }

  /** Seals the logs that have lost a replica. Call it once their leases are revoked. */
  public List<Change> seals() {
    List<Change> changes = new ArrayList<>();
    ends.forEach((id, end) -> {
      Segment last = Objects.requireNonNull(state.leases().get(id).lastSegment());
      changes.add(new Change.LeaseSealed(id, last.endingAt(end)));
    });
    return changes;
  }

  /** What a table needs to read its salvaged rows. Call it after applying {@link #changes}. */
  public List<Change> changesOf(Table table, Expiry atLastChange) {
    return new SalvagedTables(state, this::folder, loop.wallNanos())
        .changesOf(table, knownTables.get(table.id()), atLastChange);
  }

  static Change refusalOf(long regionId) {
    return new Change.ManifestCommitted(regionId, RegionSpec.REFUSED, null);
  }

  /** Whether a folder's manifest can be read as that of a region, or of a part of it. */
  private boolean isProved(HeldFolder folder, Region region) {
    TableSchema table = state.catalog().table(region.tableId()).schema();
    return Objects.equals(folder.manifest(), region.contents().manifest())
        || ((folder.mark().hasTypes() || !mayLackNotes)
            && LostColumns.areShownBy(folder.mark(), table));
  }

  /** Only a child's note says whose it is. Without one, any later folder may be such a child. */
  private boolean mayHaveBeenSplit(Region region, LostSplits splits) {
    return splits.mayHaveTaken(region)
        || (mayLackNotes
            && folders.values().stream()
                .filter(folder -> folder.regionId > region.id() && folder.note() == null)
                .anyMatch(folder -> !folder.isEmpty() && isUnclaimed(folder)));
  }

  /** A purge leaves no file of a table, and neither does a table that has never been flushed. */
  private boolean mayBePurged(Region region) {
    Table table = state.catalog().table(region.tableId());
    return (table.visible() ? !region.hidden() : table.dropped() != null)
        && !isOnARoster(region)
        && SalvagedTables.regionsReadBy(state, table).allMatch(id -> folder(id).isEmpty());
  }

  /**
   * A roster from before the region's time cannot show that it has gone, and that of a disk node
   * which was away may be outdated.
   */
  private boolean isOnARoster(Region region) {
    List<String> placed = region.contents().disks();
    int votes = 0;
    for (var roster : rosters.entrySet()) {
      boolean isListed = Collections.binarySearch(roster.getValue().regionIds(), region.id()) >= 0;
      if (placed.contains(roster.getKey())) {
        votes += isListed || roster.getValue().index() < region.tenure().changedAt() ? 1 : -1;
      } else if (isListed) {
        return true;
      }
    }
    return votes >= 0 && placed.stream().anyMatch(rosters::containsKey);
  }

  private boolean isUnclaimed(HeldFolder folder) {
    Region region = state.regions().find(folder.regionId);
    return region == null || isUnfilled(region);
  }

  /** A start that was refused can have run a failover, and handed on entries that are gone. */
  private static Change reopen(
      Region region, @Nullable ObjectName manifest, Map<Long, Long> firstEntries) {
    List<Span> left =
        region.contents().replay().stream()
            .filter(span ->
                manifest == null
                    || manifest.equals(region.contents().manifest())
                    || span.epoch() >= manifest.epoch())
            .map(span -> span.trimmedBefore(firstEntries.getOrDefault(span.lease(), 0L)))
            .toList();
    return new Change.RegionFilled(region.id(), manifest, region.lease(), region.epoch(), left);
  }

  /** Whether only earlier owners have flushed it. */
  private static boolean awaitsItsFirstFlush(Region region, @Nullable ObjectName manifest) {
    return !region.tenure().isPromised() && (manifest == null || manifest.epoch() < region.epoch());
  }

  /** Whether the disks still hold the start of each log that a region has written to. */
  private boolean hasWholeLog(Region region, Map<Long, Long> firstEntries) {
    Lease owner = state.leases().find(region.lease());
    if (owner == null) {
      return true;
    }
    long start = Math.max(region.contents().flushedBefore(), owner.flushedBefore());
    return logs.holdsAnyOf(owner)
        && firstEntries.getOrDefault(owner.id(), 0L) <= start
        && !isReplayTrimmed(region, firstEntries);
  }

  private static boolean isReplayTrimmed(Region region, Map<Long, Long> firstEntries) {
    return region.contents().replay().stream()
        .anyMatch(span -> span.firstEntry() < firstEntries.getOrDefault(span.lease(), 0L));
  }

  /** Whether a split or a restore is still filling its folder, or it keeps an unclaimed one. */
  private boolean isUnfilled(Region region) {
    return region.lease() == Tenure.NO_OWNER && !isKept(region);
  }

  private boolean isKept(Region region) {
    return state.catalog().table(region.tableId()).dropped() != null;
  }

  private CompletableFuture<?> takeStock(Node node) {
    NodeIdentity disk = node.identity();
    return ask(
        disk,
        new TakeStock(disk.name(), true),
        stock -> {
          stocks.put(
              disk.name(),
              new Stock(stock.isFenced(), stock.logs(), List.of(), stock.withdrawals(), null));
          if (stock.roster() != null) {
            rosters.put(disk.name(), stock.roster());
          }
          for (Listing folder : stock.folders()) {
            unlisted.computeIfAbsent(folder.regionId(), _ -> new ArrayList<>(3)).add(disk);
          }
        });
  }

  private <R> CompletableFuture<?> ask(
      NodeIdentity disk, DiskRequest<R> request, Consumer<R> take) {
    return network
        .call(disk.address(), request, TIMEOUT)
        .thenAccept(take)
        .handle((_, failure) -> failure != null && silent.add(disk));
  }

  private HeldFolder folder(long regionId) {
    return folders.computeIfAbsent(regionId, id -> new HeldFolder(id, reads));
  }

  private CompletableFuture<Done> findManifests() {
    var found = new CompletableFuture<Done>();
    findNextManifests(found);
    return found;
  }

  private void findNextManifests(CompletableFuture<Done> found) {
    if (unlisted.isEmpty()) {
      found.complete(Done.DONE);
      return;
    }
    List<HeldFolder> next =
        unlisted.keySet().stream().limit(FOLDERS_AT_ONCE).map(this::folder).toList();
    CompletableFuture<?> all = list(next);
    for (HeldFolder folder : next) {
      all = all.thenCompose(_ -> findManifest(folder));
    }
    all.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null) {
            findNextManifests(found);
          } else {
            found.completeExceptionally(failure);
          }
        },
        loop);
  }

  private CompletableFuture<?> list(List<HeldFolder> some) {
    Map<NodeIdentity, List<FolderDigest>> byDisk = new LinkedHashMap<>();
    for (HeldFolder folder : some) {
      for (NodeIdentity disk : Objects.requireNonNull(unlisted.remove(folder.regionId))) {
        byDisk
            .computeIfAbsent(disk, _ -> new ArrayList<>())
            .add(new FolderDigest(folder.regionId, UNLIKE_ANY_DIGEST));
      }
    }
    byDisk.keySet().removeAll(silent);
    return CompletableFuture.allOf(
        byDisk.entrySet().stream()
            .map(each -> list(each.getKey(), each.getValue()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> list(NodeIdentity disk, List<FolderDigest> digests) {
    return ask(
        disk,
        new CompareFolders(digests, disk.name()),
        reply ->
            reply.listings().forEach(each -> folder(each.regionId()).add(each, disk.address())));
  }

  private CompletableFuture<?> findManifest(HeldFolder folder) {
    Region region = state.regions().find(folder.regionId);
    return (region == null || isUnfilled(region)
            ? folder.findNoteAndManifest()
            : folder.findManifestAfter(region.contents().manifest()))
        .thenCompose(done ->
            region != null && expires(region) ? folder.findKnownExpiry() : completedFuture(done))
        .thenRun(() -> {
          if (folder.isUnread()) {
            gaps.add("region " + folder.regionId);
          }
          folder.forgetObjects(columns -> columnLists.computeIfAbsent(columns, _ -> columns));
        });
  }

  private boolean expires(Region region) {
    Table table = state.catalog().findTable(region.tableId());
    return table != null
        && (table.schema().ttlNanos() != 0 || !table.schema().allRollups().isEmpty());
  }
}
