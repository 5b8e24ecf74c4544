package io.tallow.storage.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.engine.Engine;
import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.storage.region.CheckpointedRegion;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.RemoteObjects;
import io.tallow.storage.region.Services;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Unfetched;
import io.tallow.wire.Archived;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the remote objects of a lease's regions to the disk nodes (S29). Regions take turns, each
 * with a batch of its newest objects, so the last hour of all comes first. An object keeps its
 * name, and counts as fetched only once a manifest without its place has committed. No read of the
 * archive holds a region's turn to rewrite.
 */
final class RemoteFetcher {
  /** Queries that read the archive share its threads, and must find some free. */
  private static final int REGIONS_AT_ONCE = 6;

  /** Each batch costs a manifest, and each manifest has the heir open the region anew. */
  private static final long BATCH_BYTES = 64 << 20;

  private static final int MOST_OBJECTS_A_BATCH = 256;
  private static final Backoff AFTER_FAILURE =
      Backoff.doubling(Duration.ofMillis(250), Duration.ofSeconds(10));

  /** The work on one region. */
  private static final class Fetch {
    final Region region;

    /** These go last, so that one bad file holds up no other. */
    final Set<ObjectName> failed = new LinkedHashSet<>();

    int failures;
    @Nullable String error;

    Fetch(Region region) {
      this.region = region;
    }
  }

  private final Services services;
  private final Housekeeper housekeeper;
  private final ArchiveImports imports;
  private final CopyPace pace;
  private final Map<Region, Fetch> fetches = new LinkedHashMap<>();
  private final Deque<Fetch> waiting = new ArrayDeque<>();
  private int running;

  RemoteFetcher(
      Services services,
      Regions regions,
      Housekeeper housekeeper,
      ArchiveImports imports,
      CopyPace pace) {
    this.services = services;
    this.housekeeper = housekeeper;
    this.imports = imports;
    this.pace = pace;
    regions.tell(this::changed);
  }

  private void changed(Region region) {
    if (region.state() == RegionState.CLOSED) {
      fetches.remove(region);
    } else if (region.state() == RegionState.SERVING
        && region.store().section(Section.REMOTE).length > 0
        && !fetches.containsKey(region)) {
      var fetch = new Fetch(region);
      fetches.put(region, fetch);
      services.loop().execute(() -> enqueue(fetch));
    }
  }

  /** It also counts objects that only a running scan still reads. */
  Unfetched report(Set<Long> databaseIds) {
    fetches.keySet().stream()
        .filter(region -> region.store().section(Section.REMOTE).length == 0)
        .forEach(region -> region.folder().remote().retain(region.store().liveObjects()));
    return fetches.values().stream()
        .filter(fetch -> databaseIds.contains(fetch.region.schema().databaseId()))
        .map(fetch -> new Unfetched(fetch.region.folder().remote().bytes(), fetch.error))
        .reduce(Unfetched.NONE, Unfetched::plus);
  }

  private void enqueue(Fetch fetch) {
    waiting.add(fetch);
    startNext();
  }

  private void startNext() {
    while (running < REGIONS_AT_ONCE && !waiting.isEmpty()) {
      Fetch fetch = waiting.remove();
      if (fetch.region.state() != RegionState.SERVING) {
        continue;
      }
      if (fetch.region.store().section(Section.REMOTE).length > 0) {
        running++;
        fetchBatch(fetch)
            .whenCompleteAsync(
                (isSound, _) -> ended(fetch, Boolean.TRUE.equals(isSound)), services.loop());
      } else if (fetch.region.folder().remote().bytes() == 0) {
        fetches.remove(fetch.region);
      }
    }
  }

  private void ended(Fetch fetch, boolean isSound) {
    running--;
    if (isSound) {
      fetch.failures = 0;
      fetch.error = fetch.failed.isEmpty() ? null : fetch.error;
      waiting.add(fetch);
    } else {
      services.loop().schedule(AFTER_FAILURE.after(++fetch.failures), () -> enqueue(fetch));
    }
    startNext();
  }

  /** Gives whether all of it has worked. */
  private CompletableFuture<Boolean> fetchBatch(Fetch fetch) {
    Region region = fetch.region;
    Archived.Remote remote = remoteOf(region);
    var archive = new ArchiveFolder(services.loop(), remote.folder());
    Placement placement = region.folder().placement();
    List<ObjectName> fetched = new ArrayList<>();
    CompletableFuture<?> copied = completedFuture(Done.DONE);
    List<Archived.Item> batch = nextBatch(fetch, remote);
    for (Archived.Item item : batch) {
      copied =
          copied.thenCompose(
              _ -> copy(fetch, archive, item, placement).thenRun(() -> fetched.add(item.name())));
    }
    return copied
        .handle((_, failure) -> failure == null)
        .thenCompose(isWhole ->
            fetched.isEmpty() && !isWhole
                ? completedFuture(false)
                : housekeeper
                    .rewrite(region, () -> revision(region, placement, fetched))
                    .thenApply(committed -> committed && isWhole));
  }

  private static Archived.Remote remoteOf(Region region) {
    return Archived.Remote.ofSection(region.store().section(Section.REMOTE));
  }

  private static List<Archived.Item> nextBatch(Fetch fetch, Archived.Remote remote) {
    Map<ObjectName, Archived.Item> left = new HashMap<>();
    remote.items().forEach(item -> left.put(item.name(), item));
    SequencedSet<ObjectName> order = new LinkedHashSet<>(fetch.region.store().newestObjectsFirst());
    order.retainAll(left.keySet());
    fetch.failed.retainAll(order);
    fetch.failed.forEach(order::addLast);
    List<Archived.Item> batch = new ArrayList<>();
    for (long bytes = 0;
        !order.isEmpty() && bytes < BATCH_BYTES && batch.size() < MOST_OBJECTS_A_BATCH; ) {
      batch.add(requireNonNull(left.get(order.removeFirst())));
      bytes += batch.getLast().place().length();
    }
    return batch;
  }

  private CompletableFuture<Done> copy(
      Fetch fetch, ArchiveFolder archive, Archived.Item item, Placement placement) {
    Region region = fetch.region;
    if (region.state() != RegionState.SERVING) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the region has left");
    }
    long regionId = region.spec().regionId();
    return imports
        .copy(
            archive,
            item.place(),
            bytes -> services.objects().put(placement, regionId, item.name(), bytes))
        .whenComplete((_, failure) -> {
          fetch.failed.remove(item.name());
          if (failure != null) {
            fetch.failed.add(item.name());
            fetch.error = TallowException.of(failure).getMessage();
          }
        })
        .thenCompose(_ -> pace.restAfter(item.place().length()));
  }

  /** Null if the region has got other disks, whose repair may have missed the objects (S14). */
  private static RegionStore.@Nullable Rewrite revision(
      Region region, Placement placement, List<ObjectName> fetched) {
    if (region.folder().placement().version() != placement.version()) {
      return null;
    }
    Set<ObjectName> left = new HashSet<>(region.store().newestObjectsFirst());
    fetched.forEach(left::remove);
    RegionStore.Rewrite revision = region.store().revise();
    revision.put(Section.REMOTE, remoteOf(region).only(left).toSection());
    return new Fetched(revision, region.folder().remote(), fetched);
  }

  /** The places go within the turn, so that a split links all that its manifest gives as local. */
  private record Fetched(RegionStore.Rewrite revision, RemoteObjects remote, List<ObjectName> names)
      implements RegionStore.Rewrite {
    @Override
    public void put(Section section, byte[] contents) {
      revision.put(section, contents);
    }

    @Override
    public CompletableFuture<ObjectName> write() {
      return revision.write();
    }

    @Override
    public void install() {
      revision.install();
      remote.fetched(names);
    }

    @Override
    public void abandon() {
      revision.abandon();
    }
  }

  /** Any node can answer this, also for a region that has no owner. */
  CompletableFuture<Unfetched> read(List<ArchiveRequest.Manifest> manifests) {
    List<CompletableFuture<Unfetched>> reads = manifests.stream().map(this::read).toList();
    return reads.stream()
        .reduce(
            completedFuture(Unfetched.NONE), (sum, next) -> sum.thenCombine(next, Unfetched::plus));
  }

  private CompletableFuture<Unfetched> read(ArchiveRequest.Manifest manifest) {
    return CheckpointedRegion.lost(
            services
                .objects()
                .get(manifest.placement(), manifest.regionId(), manifest.name(), 0, -1))
        .thenApply(bytes -> {
          Engine.Listed listed =
              services.engine().objectsOf(manifest.range(), manifest.name(), bytes);
          return new Unfetched(
              Archived.Remote.ofSection(listed.remote()).only(listed.all()).bytes(), null);
        });
  }
}
