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
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.LostColumns;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.HeldEntries;
import io.tallow.wire.DiskRequest.HeldLog;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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

  private final Loop loop;
  private final Network network;
  private final HedgedReads reads;
  private final ClusterState state;
  private final Map<String, Stock> stocks = new HashMap<>();
  private final Map<Long, HeldFolder> folders = new TreeMap<>();
  private final Map<Long, TableSchema> knownTables = new HashMap<>();
  private final Set<String> gaps = new TreeSet<>();

  /** Releases before 0.5.1 could split without a note, and drop a field that no mark lists. */
  private final boolean mayLackNotes;

  public Salvage(Environment environment, ClusterState state) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.reads = new HedgedReads(environment.loop(), network);
    this.state = state;
    mayLackNotes =
        state.nodes(Role.STORAGE).stream()
            .map(node -> state.findBuild(node.name()))
            .anyMatch(build -> build == null || !build.isUpgraded());
  }

  /**
   * Gives what could not be asked or read. No manifest may be committed meanwhile.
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
      long first = firstReadable(lease);
      firstEntries.put(lease.id(), first);
      changes.addAll(Withdrawals.repeat(lease, stocks));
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
          ? !hasWholeLog(region, firstEntries) && mayHaveBeenSplit(region, splits)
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

  private boolean isUnclaimed(HeldFolder folder) {
    Region region = state.regions().find(folder.regionId);
    return region == null || isUnfilled(region);
  }

  /** A failover can end before the salvage does, and hand on entries that are gone. */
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
    return stocks.values().stream()
            .flatMap(stock -> stock.logs().stream())
            .anyMatch(log -> log.lease() == owner.id() && !log.runs().isEmpty())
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

  private CompletableFuture<?> takeStock(Node disk) {
    Address address = disk.identity().address();
    return network
        .call(address, new TakeStock(disk.name()), TIMEOUT)
        .thenAccept(stock -> {
          stocks.put(disk.name(), stock);
          stock.folders().forEach(listing -> folder(listing.regionId()).add(listing, address));
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            gaps.add(disk.name());
          }
        })
        .exceptionally(_ -> null);
  }

  private HeldFolder folder(long regionId) {
    return folders.computeIfAbsent(regionId, id -> new HeldFolder(id, reads));
  }

  private CompletableFuture<?> findManifests() {
    CompletableFuture<?> all = completedFuture(Done.DONE);
    for (HeldFolder folder : folders.values()) {
      all = all.thenCompose(_ -> findManifest(folder));
    }
    return all;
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
        });
  }

  private boolean expires(Region region) {
    Table table = state.catalog().findTable(region.tableId());
    return table != null
        && (table.schema().ttlNanos() != 0 || !table.schema().allRollups().isEmpty());
  }

  /** One past the last entry that its replicas lack. All but one must say so (S14). */
  private long firstReadable(Lease lease) {
    for (Segment segment : lease.segments().reversed()) {
      List<Stock> heard =
          segment.replicas().stream()
              .map(NodeIdentity::name)
              .map(stocks::get)
              .filter(Objects::nonNull)
              .toList();
      if (heard.size() >= Math.max(1, segment.replicas().size() - 1)) {
        long first = heldFrom(segment, heard);
        if (first > segment.firstEntry()) {
          return first;
        }
      }
    }
    return 0;
  }

  /** Where the entries begin that the replicas hold between them, up to the segment's end. */
  private static long heldFrom(Segment segment, List<Stock> replicas) {
    List<HeldLog> logs =
        replicas.stream()
            .flatMap(stock -> stock.logs().stream())
            .filter(log -> log.lease() == segment.lease())
            .toList();
    long first =
        segment.endEntry() == Segment.OPEN
            ? logs.stream().mapToLong(HeldLog::endEntry).reduce(0, Math::max)
            : segment.endEntry();
    List<HeldEntries> lastFirst =
        logs.stream()
            .flatMap(log -> log.runs().stream())
            .sorted(Comparator.comparingLong(HeldEntries::endEntry).reversed())
            .toList();
    for (HeldEntries run : lastFirst) {
      if (run.endEntry() >= first) {
        first = Math.min(first, run.firstEntry());
      }
    }
    return first;
  }
}
