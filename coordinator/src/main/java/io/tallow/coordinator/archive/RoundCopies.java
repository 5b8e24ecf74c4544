package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import io.tallow.coordinator.archive.RecentEntries.Noted;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Wanted;
import io.tallow.wire.Archived;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has storage nodes copy what one try at a round needs and its history lacks. */
final class RoundCopies {
  private static final int REGIONS_A_REQUEST = 128;
  private static final Duration END_LIMIT = Duration.ofSeconds(1);

  /** A piece of a log is a few megabytes, and the objects of one request may be a hundred. */
  private static final Duration PATIENCE_WITH_A_LOG = Duration.ofSeconds(6);

  private static final Duration PATIENCE_WITH_OBJECTS = Duration.ofSeconds(20);

  private final Archivist archivist;
  private final Rounds rounds;
  private final Holdings holdings;
  private final Capture checkpoint;
  private final List<Noted> entries;
  private final long round;
  private final Map<Long, Long> parents = new HashMap<>();
  private int regionsLeft;
  private @Nullable String missing;

  /** {@code entries} are those since the last round, or none after a gap. */
  RoundCopies(
      Archivist archivist,
      Rounds rounds,
      Holdings holdings,
      Capture checkpoint,
      List<Noted> entries,
      long round) {
    this.archivist = archivist;
    this.rounds = rounds;
    this.holdings = holdings;
    this.checkpoint = checkpoint;
    this.entries = entries;
    this.round = round;
  }

  /** Gives the highest stamp among the records that a checkpoint of the round cuts. */
  CompletableFuture<Long> copyLogs() {
    Set<Long> leases = new TreeSet<>(checkpoint.retainedFrom().keySet());
    Set<Long> writers = new HashSet<>(checkpoint.writers());
    entries.forEach(entry -> entry.leases().forEach(lease -> writers.add(lease.id())));
    leases.addAll(writers);
    for (long lease : leases) {
      holdings.skipTo(
          lease, entries.isEmpty() ? requireNonNull(checkpoint.retainedFrom().get(lease)) : 0);
    }
    Map<Long, List<Lease>> versions =
        Stream.concat(
                checkpoint.snapshot().cluster().leases().stream(),
                archivist.recent().all().stream().flatMap(entry -> entry.leases().stream()))
            .collect(groupingBy(Lease::id));
    return Parallel.each(
            archivist.loop(),
            leases.iterator(),
            id ->
                findEnd(id, versions.getOrDefault(id, List.of()))
                    .thenCompose(end -> copyLog(id, end)))
        .thenApply(_ ->
            writers.stream()
                .flatMap(id ->
                    holdings
                        .pieces(id, checkpoint.retainedFrom().getOrDefault(id, 0L), Segment.OPEN)
                        .stream())
                .mapToLong(Archived.LogPiece::highestStamp)
                .max()
                .orElse(0));
  }

  /** The question brings the writer the checkpoint's stamp, so no later record belongs to it. */
  private CompletableFuture<RegionRequest.LogEnd> findEnd(long id, List<Lease> earlier) {
    ClusterState state = archivist.state();
    List<Lease> versions =
        Stream.concat(earlier.stream(), Stream.ofNullable(state.leases().find(id))).toList();
    List<Segment> known = versions.stream().map(Lease::segments).reduce(List.of(), Segment::joined);
    if (versions.isEmpty()
        || (state.leases().find(id) == null && versions.getLast().phase() != Lease.Phase.SEALED)) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE, "the log of lease " + id + " is gone");
    }
    Lease lease = versions.getLast();
    CompletableFuture<RegionRequest.LogEnd> end =
        switch (lease.phase()) {
          case LIVE ->
              archivist
                  .network()
                  .call(state.addressOf(id), new RegionRequest.FindLogEnd(id), END_LIMIT);
          case REVOKED ->
              throw new TallowException(
                  ErrorCode.UNAVAILABLE, "the log of " + lease.node().name() + " is being sealed");
          case SEALED ->
              completedFuture(new RegionRequest.LogEnd(lease.endEntry(), lease.segments()));
        };
    return end.thenApply(found ->
        new RegionRequest.LogEnd(
            found.entry(),
            Segment.joined(known, found.segments()).stream()
                .map(archivist.state()::readdressed)
                .toList()));
  }

  private CompletableFuture<Done> copyLog(long lease, RegionRequest.LogEnd end) {
    long first = holdings.end(lease).orElseThrow();
    if (first >= end.entry()) {
      return completedFuture(Done.DONE);
    }
    List<Segment> segments =
        end.segments().stream().filter(each -> each.endEntry() > first).toList();
    return rounds
        .workers()
        .run(
            lease,
            PATIENCE_WITH_A_LOG,
            to -> new ArchiveRequest.ArchiveLog(to, lease, first, end.entry(), segments))
        .thenCompose(piece -> {
          holdings.add(piece);
          rounds.madeProgress("copying logs");
          return copyLog(lease, end);
        });
  }

  /** Hidden regions are copied too, so that an UNDROP or a split costs nothing. */
  CompletableFuture<Done> copyObjects() {

    Map<Long, List<Region>> lacking = new TreeMap<>();
    Stream.concat(
            entries.stream().flatMap(entry -> entry.regions().stream()),
            checkpoint.regions().stream())
        .forEach(region -> {
          requireNonNullElse(region.tenure().children(), List.<Long>of())
              .forEach(child -> parents.put(child, region.id()));
          if (isLacking(region)) {
            lacking.computeIfAbsent(region.id(), _ -> new ArrayList<>()).add(region);
          }
        });
    List<List<List<Region>>> requests = new ArrayList<>();
    lacking.values().stream()
        .collect(
            groupingBy(versions -> versions.getLast().lease(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(ofOwner ->
            ofOwner.stream()
                .gather(Gatherers.windowFixed(REGIONS_A_REQUEST))
                .forEach(requests::add));
    // Otherwise the first owner's would all be under way at once, and no other's.
    Collections.shuffle(requests, archivist.loop().random());
    regionsLeft = lacking.size();
    rounds.madeProgress(progress(regionsLeft));
    return Parallel.each(archivist.loop(), requests.iterator(), this::copyRegions)
        .thenApply(done -> {
          if (missing != null) {
            throw new TallowException(ErrorCode.SERIALIZATION_FAILURE, missing);
          }
          return done;
        });
  }

  /** Takes the versions of some regions of one owner, and asks until all are copied. */
  private CompletableFuture<Done> copyRegions(List<List<Region>> regions) {
    List<Wanted> wanted = regions.stream().map(this::wanted).toList();
    return rounds
        .workers()
        .run(
            regions.getFirst().getLast().lease(),
            PATIENCE_WITH_OBJECTS,
            to -> new ArchiveRequest.ArchiveRegions(to, wanted))
        .thenCompose(copies ->
            copies.borrows()
                ? rounds.noteLoan(round, copies).thenApply(_ -> copies)
                : completedFuture(copies))
        .thenCompose(copies -> {
          holdings.add(copies);
          List<List<Region>> left =
              regions.stream()
                  .map(versions -> versions.stream().filter(this::isLacking).toList())
                  .filter(versions -> !versions.isEmpty())
                  .toList();
          regionsLeft -= regions.size() - left.size();
          rounds.madeProgress(progress(regionsLeft));
          missing = missing != null ? missing : copies.missing();
          boolean goesOn = !left.isEmpty() && copies.missing() == null;
          CompletableFuture<Done> noted =
              entries.isEmpty() ? rounds.noteDraft(round, copies) : completedFuture(Done.DONE);
          return noted.thenCompose(done -> goesOn ? copyRegions(left) : completedFuture(done));
        });
  }

  private static String progress(int left) {
    return "copying the objects of " + left + " regions";
  }

  /** A region that an accepted loss has left without its rows must not hold up all others. */
  private boolean isLacking(Region region) {
    ObjectName manifest = region.contents().manifest();
    return manifest != null
        && region.lack() == null
        && !region.isRefused()
        && holdings.listing(region.id(), manifest) == null;
  }

  /** A disk node that the region has left may be the only one with an object that is pinned. */
  private Wanted wanted(List<Region> versions) {
    Region region = versions.getLast();
    ClusterState state = archivist.state();
    List<NodeIdentity> disks =
        Stream.concat(
                versions.reversed().stream(), Stream.ofNullable(state.regions().find(region.id())))
            .flatMap(each -> each.contents().disks().stream())
            .distinct()
            .map(state::findIdentity)
            .filter(Objects::nonNull)
            .toList();
    return new Wanted(
        region.id(),
        region.range(),
        new Placement(region.contents().placementVersion(), disks),
        versions.stream()
            .map(each -> requireNonNull(each.contents().manifest()))
            .distinct()
            .toList(),
        earlierListing(region.id()));
  }

  /** A child's own objects have later epochs than its parent's, so equal names mean equal bytes. */
  private Archived.@Nullable Place earlierListing(long regionId) {
    Archived.Place own = holdings.latestListing(regionId);
    Long parent = parents.get(regionId);
    return own != null || parent == null ? own : earlierListing(parent);
  }
}
