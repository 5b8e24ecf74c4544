package io.tallow.coordinator.disks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Contents;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.disk.client.HedgedReads;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.FrameChecksum;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.GetObject;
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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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
  private final Map<Long, NavigableMap<ObjectName, List<Address>>> holders = new TreeMap<>();
  private final Map<Long, ObjectName> newestManifests = new TreeMap<>();
  private final Set<String> gaps = new TreeSet<>();

  public Salvage(Environment environment, ClusterState state) {
    this.network = environment.network();
    this.reads = new HedgedReads(environment.loop(), network);
    this.state = state;
  }

  /** Gives what could not be asked or read. No manifest may be committed meanwhile. */
  public CompletableFuture<Set<String>> survey() {
    return CompletableFuture.allOf(
            state.nodes(Role.DISK).stream()
                .map(this::takeStock)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> findManifests())
        .thenApply(_ -> gaps);
  }

  /** The flushes and trims of the lost history, as far as they show. */
  public List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    Map<Long, Long> firstEntries = new HashMap<>();
    for (Lease lease : state.leases().all()) {
      long first = firstReadable(lease);
      firstEntries.put(lease.id(), first);
      if (first > lease.flushedBefore()) {
        changes.add(new Change.LogFlushed(lease.id(), first));
      }
    }
    newestManifests.forEach((regionId, manifest) -> {
      if (isNewer(regionId, manifest)) {
        Contents contents = state.regions().get(regionId).contents();
        // Earlier owners' logs are kept until a flush, which then needs none of them.
        boolean flushed =
            contents.replay().stream()
                .anyMatch(span -> span.firstEntry() < firstEntries.getOrDefault(span.lease(), 0L));
        changes.add(
            new Change.ManifestCommitted(
                regionId, manifest, flushed ? contents.flushedBefore() : null));
      }
    });
    return changes;
  }

  private CompletableFuture<?> takeStock(Node disk) {
    Address address = disk.identity().address();
    return network
        .call(address, new TakeStock(disk.name()), TIMEOUT)
        .thenAccept(stock -> {
          stocks.put(disk.name(), stock);
          stock.folders().forEach(folder -> note(folder, address));
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            gaps.add(disk.name());
          }
        })
        .exceptionally(_ -> null);
  }

  private void note(Listing folder, Address disk) {
    for (ObjectName name : folder.names()) {
      if (isNewer(folder.regionId(), name)) {
        holders
            .computeIfAbsent(folder.regionId(), _ -> new TreeMap<>())
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(disk);
      }
    }
  }

  private boolean isNewer(long regionId, ObjectName name) {
    Region region = state.regions().find(regionId);
    if (region == null || region.lease() == Tenure.NO_OWNER) {
      return false;
    }
    ObjectName known = region.contents().manifest();
    return known == null || name.compareTo(known) > 0;
  }

  private CompletableFuture<Done> findManifests() {
    CompletableFuture<Done> all = completedFuture(Done.DONE);
    for (var region : holders.entrySet()) {
      all = all.thenCompose(_ -> findManifest(region.getKey(), region.getValue()));
    }
    return all;
  }

  /** A manifest is stored after its objects, and lists only rows that were acknowledged. */
  private CompletableFuture<Done> findManifest(
      long regionId, NavigableMap<ObjectName, List<Address>> unread) {
    var newest = unread.pollLastEntry();
    if (newest == null) {
      return completedFuture(Done.DONE);
    }
    return reads
        .read(newest.getValue(), new GetObject(regionId, newest.getKey(), 0, -1), TIMEOUT)
        .thenApply(FrameChecksum::isOneFrame)
        .exceptionally(_ -> {
          gaps.add("region " + regionId);
          return false;
        })
        .thenCompose(isManifest -> {
          if (!isManifest) {
            return findManifest(regionId, unread);
          }
          newestManifests.put(regionId, newest.getKey());
          return completedFuture(Done.DONE);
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
