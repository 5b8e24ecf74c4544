package io.tallow.disk.upkeep;

import io.tallow.disk.client.HedgedReads;
import io.tallow.disk.client.Replicas;
import io.tallow.disk.object.ObjectFolders;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskRequest.CompareFolders;
import io.tallow.wire.DiskRequest.CopyObjects;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Listings;
import io.tallow.wire.DiskRequest.Retention;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node hold every object that any other disk of a region holds. It reads no manifest:
 * what the owner calls garbage is left out, and whatever else exists is copied.
 */
public final class ObjectRepair {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);
  private static final int REGIONS_PER_COMPARISON = 128;

  /** What one comparison could not settle. */
  static final class Shortfall {
    int missingObjects;

    /** Whether some object may be on none of the peers that answered. */
    boolean mayHaveOverlooked;

    final Set<Address> silentPeers = new HashSet<>();
  }

  private record Key(long regionId, ObjectName name) {}

  private final Loop loop;
  private final Network network;
  private final NodeIdentity self;
  private final ObjectFolders folders;
  private final VoidPacts pacts;
  private final HedgedReads reads;
  private final RepairPace pace;
  private final FetchQueue<Key> fetches;
  private final ThirdCopies thirdCopies;

  ObjectRepair(
      Environment environment,
      NodeIdentity self,
      ObjectFolders folders,
      VoidPacts pacts,
      HedgedReads reads,
      RepairPace pace) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.self = self;
    this.folders = folders;
    this.pacts = pacts;
    this.reads = reads;
    this.pace = pace;
    this.fetches = new FetchQueue<>(loop, pace);
    this.thirdCopies = new ThirdCopies(loop, folders);
  }

  public CompletableFuture<Done> copy(
      long regionId, List<ObjectName> names, List<Address> sources) {
    return Tasks.requireNone(fetchLacking(regionId, names, sources, Map.of()), "copies of objects")
        .thenCompose(_ -> folders.requirePresent(regionId, names));
  }

  /** Succeeds only if every peer answered and nothing is missing. */
  CompletableFuture<Done> restoreFully(List<RegionDuty> regions) {
    return Tasks.requireNone(
        restore(regions).thenApply(left -> left.missingObjects + left.silentPeers.size()),
        "copies or listings");
  }

  /** {@code vouched} says that this node has forgotten no object, and is being given no region. */
  Listings compare(CompareFolders request, boolean vouched) {
    return new Listings(
        request.digests().stream()
            .filter(theirs -> !theirs.equals(folders.digest(theirs.regionId())))
            .map(theirs -> folders.list(theirs.regionId()))
            .toList(),
        pacts.ids().isEmpty() ? null : pacts.ids(),
        vouched);
  }

  /** Returns the objects that are known to be missing and are being fetched. */
  int backlog() {
    return fetches.size();
  }

  public List<Long> awaitingRoom() {
    return thirdCopies.awaitingRoom();
  }

  Set<Long> regionsBeingFetched() {
    return fetches.keys().stream()
        .map(Key::regionId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  void stopFetching(Set<Long> regionIds) {
    fetches.drop(key -> regionIds.contains(key.regionId()));
  }

  /** For all the regions that are placed on this node. */
  CompletableFuture<Shortfall> restoreAll(List<RegionDuty> regions) {
    return restore(regions)
        .thenApply(shortfall -> {
          thirdCopies.tidy(shortfall.missingObjects == 0 && backlog() == 0);
          return shortfall;
        });
  }

  private CompletableFuture<Shortfall> restore(List<RegionDuty> regions) {
    Shortfall shortfall = new Shortfall();
    return Tasks.inSequence(
            loop,
            regions.stream().gather(Gatherers.windowFixed(REGIONS_PER_COMPARISON)).toList(),
            batch -> restoreBatch(batch, shortfall))
        .thenApply(missing -> {
          shortfall.missingObjects = missing;
          return shortfall;
        });
  }

  /**
   * Makes sure that a region's present disks have all that this former one has. It may hold the
   * only copy left, if it was replaced while cut off and another disk was then rolled back.
   */
  CompletableFuture<Done> handOver(RegionDuty region, Set<Address> silentPeers) {
    List<ObjectName> names = folders.list(region.regionId()).names();
    List<NodeIdentity> targets = region.placement().disks();
    List<Address> sources = new ArrayList<>(Replicas.addresses(targets));
    sources.addFirst(self.address());
    return Tasks.requireNone(
        Tasks.sum(
            targets.stream()
                .map(target ->
                    offer(
                        target.address(),
                        new CopyObjects(region.regionId(), names, sources, target.name()),
                        silentPeers))
                .toList()),
        "handovers");
  }

  /** A silent peer is waited for once in a comparison, not once for each region. */
  private CompletableFuture<Integer> offer(
      Address target, CopyObjects request, Set<Address> silentPeers) {
    // A disk whose address this node has taken would seem to hold all that this one does.
    if (silentPeers.contains(target) || target.equals(self.address())) {
      return CompletableFuture.completedFuture(1);
    }
    // Copying may take long, so a quick question first shows whether the peer is there at all.
    return Tasks.countFailure(
        network
            .call(target, new CompareFolders(List.of(), request.to()), LIST_TIMEOUT)
            .thenCompose(_ -> network.call(target, request, COPY_TIMEOUT))
            .whenComplete((_, failure) -> {
              if (failure != null && TallowException.unwrap(failure) instanceof CallFailure) {
                silentPeers.add(target);
              }
            }));
  }

  private CompletableFuture<Integer> restoreBatch(List<RegionDuty> regions, Shortfall shortfall) {
    Map<NodeIdentity, List<Long>> regionsByPeer = new LinkedHashMap<>();
    Map<Long, List<Address>> sources = new HashMap<>();
    Set<Long> stoodInFor = new HashSet<>();
    for (RegionDuty region : regions) {
      if (!Replicas.includes(Placement.regular(region.placement().disks()), self.name())) {
        stoodInFor.add(region.regionId());
      }
      List<NodeIdentity> peers = Replicas.without(region.placement().disks(), self.name());
      sources.put(region.regionId(), Replicas.addresses(peers));
      peers.stream()
          .filter(peer -> !shortfall.silentPeers.contains(peer.address()))
          .forEach(peer ->
              regionsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(region.regionId()));
    }
    Map<Long, Map<ObjectName, Integer>> elsewhere = new TreeMap<>();
    Set<Address> vouching = new HashSet<>();
    List<CompletableFuture<Integer>> comparisons = new ArrayList<>();
    regionsByPeer.forEach((peer, regionIds) ->
        comparisons.add(
            network
                .call(
                    peer.address(),
                    new CompareFolders(
                        regionIds.stream().map(folders::digest).toList(), peer.name()),
                    LIST_TIMEOUT)
                .thenCompose(reply -> {
                  if (reply.vouched()) {
                    vouching.add(peer.address());
                  }
                  reply.listings().forEach(listing -> learn(listing, elsewhere));
                  return pacts.learn(Objects.requireNonNullElse(reply.voidPacts(), List.of()));
                })
                .handle((_, failure) -> {
                  thirdCopies.notePeer(peer.address(), failure == null);
                  if (failure != null) {
                    shortfall.silentPeers.add(peer.address());
                  }
                  return 0;
                })));
    return Tasks.sum(comparisons)
        .thenRun(() ->
            shortfall.mayHaveOverlooked |=
                !sources.values().stream()
                    .allMatch(peers -> showAll(peers, shortfall.silentPeers, vouching)))
        // A stand-in only mends the objects that it was given.
        .thenRun(() ->
            stoodInFor.forEach(regionId ->
                elsewhere
                    .getOrDefault(regionId, new TreeMap<>())
                    .keySet()
                    .retainAll(new HashSet<>(folders.names(regionId)))))
        .thenRun(() ->
            sources.forEach((regionId, peers) ->
                thirdCopies.noteHolders(
                    regionId,
                    elsewhere.getOrDefault(regionId, Map.of()),
                    peers.stream().filter(shortfall.silentPeers::contains).toList())))
        .thenCompose(_ ->
            Tasks.sum(
                elsewhere.entrySet().stream()
                    .map(region ->
                        fetchLacking(
                            region.getKey(),
                            region.getValue().keySet(),
                            sources.getOrDefault(region.getKey(), List.of()),
                            region.getValue()))
                    .toList()));
  }

  /** Each committed object was on two disks, so one may be silent if all the others vouch (S14). */
  private static boolean showAll(List<Address> peers, Set<Address> silent, Set<Address> vouching) {
    return peers.stream().noneMatch(silent::contains)
        || peers.stream().filter(vouching::contains).count() >= Math.max(1, peers.size() - 1);
  }

  private void learn(Listing listing, Map<Long, Map<ObjectName, Integer>> elsewhere) {
    Map<ObjectName, Integer> holders =
        elsewhere.computeIfAbsent(listing.regionId(), _ -> new TreeMap<>());
    listing.names().forEach(name -> holders.merge(name, 1, Integer::sum));
    Retention retention = listing.retention();
    if (retention != null) {
      folders.retain(listing.regionId(), retention);
    }
  }

  /** {@code holders} counts the peers that have each object, where that is known. */
  private CompletableFuture<Integer> fetchLacking(
      long regionId,
      Collection<ObjectName> names,
      List<Address> sources,
      Map<ObjectName, Integer> holders) {
    List<Address> others =
        sources.stream().filter(source -> !source.equals(self.address())).toList();
    return Tasks.sum(
        folders.lacking(regionId, names).stream()
            .map(name ->
                Tasks.countFailure(enqueue(new Key(regionId, name), others, holders.get(name))))
            .toList());
  }

  private CompletableFuture<Done> enqueue(
      Key key, List<Address> sources, @Nullable Integer holders) {
    Urgency urgency = Urgency.MISSING_COPY;
    if (holders != null) {
      urgency = Urgency.withCopies(holders);
      fetches.raise(key, urgency);
    }
    return fetches.add(key, urgency, latest -> fetch(key, sources, latest));
  }

  private CompletableFuture<Done> fetch(Key key, List<Address> sources, Urgency urgency) {
    if (folders.lacking(key.regionId(), List.of(key.name())).isEmpty()) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    thirdCopies.requireRoom(key.regionId(), key.name());
    return reads
        .read(sources, new GetObject(key.regionId(), key.name(), 0, -1), COPY_TIMEOUT)
        .thenCompose(bytes ->
            folders
                .put(key.regionId(), key.name(), bytes)
                .thenCompose(_ -> {
                  thirdCopies.noteTaken(bytes.length);
                  return pace.pay(bytes.length, urgency);
                }));
  }
}
