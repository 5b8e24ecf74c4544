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
import io.tallow.model.ObjectName;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.HeldEntries;
import io.tallow.wire.DiskRequest.HeldLog;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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
 */
public final class Salvage {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Network network;
  private final HedgedReads reads;
  private final ClusterState state;
  private final Map<String, Stock> stocks = new HashMap<>();
  private final Map<Long, HeldFolder> folders = new TreeMap<>();
  private final Set<String> gaps = new TreeSet<>();

  public Salvage(Environment environment, ClusterState state) {
    this.network = environment.network();
    this.reads = new HedgedReads(environment.loop(), network);
    this.state = state;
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

  /** The flushes, trims and splits of the lost history, as far as they show. */
  public List<Change> changes() {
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
      if (isUnfilled(region)) {
        continue;
      }
      HeldFolder folder = folder(region.id());
      List<Change> split =
          region.hidden() && !isKept(region) ? List.of() : splits.replace(region, folder);
      Contents contents = region.contents();
      ObjectName manifest = folder.manifest();
      if (!split.isEmpty()) {
        changes.addAll(split);
      } else if (isReplayTrimmed(region, firstEntries)
          && awaitsItsFirstFlush(region, folder, splits)) {
        changes.add(reopen(region, manifest, firstEntries));
      } else if (manifest != null && HeldFolder.BY_AGE.compare(manifest, contents.manifest()) > 0) {
        // Earlier owners' logs are kept until a flush, which then needs none of them.
        boolean flushed = isReplayTrimmed(region, firstEntries);
        changes.add(
            new Change.ManifestCommitted(
                region.id(), manifest, flushed ? contents.flushedBefore() : null));
      } else if (!region.hidden()
          && contents.manifest() != null
          && folder.copiesOf(contents.manifest()) == 0) {
        gone.add(region);
      } else if (!region.hidden()
          && manifest == null
          && !hasWholeLog(region, firstEntries)
          && splits.mayHaveTaken(region)) {
        // A split flushes first. With that lost flush on record, the region cannot pass for empty.
        changes.add(
            new Change.ManifestCommitted(
                region.id(), new ObjectName(region.epoch(), 0), contents.flushedBefore()));
        gone.add(region);
      }
    }
    changes.addAll(new UnclaimedFolders(state, folders.keySet(), changes).keepFor(gone));
    return changes;
  }

  /** What the tables need to read their salvaged rows. Call it after applying {@link #changes}. */
  public List<Change> changesOfTables() {
    List<Change> changes = new ArrayList<>();
    for (Table table : state.catalog().tables()) {
      Set<Integer> fields = new HashSet<>();
      for (Region region : state.regions().ofTable(table.id())) {
        fields.addAll(folder(region.id()).fieldsWithDefaults());
      }
      if (table.visible() && !fields.isEmpty() && state.version() >= LostDefaults.SINCE) {
        changes.addAll(LostDefaults.repair(table, fields));
      }
    }
    return changes;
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

  /** Whether its rows are still in its own folder, where only earlier owners have stored any. */
  private static boolean awaitsItsFirstFlush(Region region, HeldFolder folder, LostSplits splits) {
    ObjectName manifest = folder.manifest();
    return !region.tenure().isPromised()
        && (manifest == null
            ? region.contents().manifest() == null && !splits.mayHaveTaken(region)
            : manifest.epoch() < region.epoch() && folder.copiesOf(manifest) > 0);
  }

  /** Whether the disks still hold the start of each log that a region has written to. */
  private boolean hasWholeLog(Region region, Map<Long, Long> firstEntries) {
    Lease owner = state.leases().get(region.lease());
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
          stock.folders().forEach(folder -> note(folder, address));
          stock.logs().forEach(log -> fence(log, address));
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            gaps.add(disk.name());
          }
        })
        .exceptionally(_ -> null);
  }

  /** Its writer may follow lost orders, so nobody might replay what it still acknowledged. */
  private void fence(HeldLog log, Address disk) {
    var _ = network.call(disk, new FenceLog(log.lease(), log.endEntry()), TIMEOUT);
  }

  private void note(Listing listing, Address disk) {
    listing.names().forEach(name -> folder(listing.regionId()).add(name, disk));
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
            LostSplits.mayLackItsNote(state, folder)
                ? folder.hashEnds().thenApply(_ -> done)
                : completedFuture(done))
        .thenRun(() -> {
          if (folder.isUnread()) {
            gaps.add("region " + folder.regionId);
          }
        });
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
