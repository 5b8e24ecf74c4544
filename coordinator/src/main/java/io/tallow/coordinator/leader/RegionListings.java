package io.tallow.coordinator.leader;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Database;
import io.tallow.model.ListingFilter;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Reports;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists and counts the visible regions. Counting looks only at the leases. For a list, the loop
 * collects references to immutable values, and another thread makes the rows.
 */
final class RegionListings {
  static final List<String> STATES =
      List.of("open", "opening", "releasing", "failing_over", "unavailable");

  private static final int MOST_PICKED = 10_000;
  private static final int OWNER_CHECKS = 40;
  private static final Duration OWNER_CHECK_PAUSE = Duration.ofMillis(25);

  /** A lease as its regions show it. It has no node once it has been revoked. */
  private record Owner(@Nullable String node, boolean serves) {
    String stateOf(Tenure.Stage stage) {
      if (node == null) {
        return "failing_over";
      }
      return switch (stage) {
        case OPENING -> "opening";
        case OPEN -> serves ? "open" : "unavailable";
        case RELEASING -> "releasing";
      };
    }
  }

  private record Listed(String database, Table table, boolean isPending, List<Region> regions) {
    Stream<Reports.Region> rows(Map<Long, Owner> owners) {
      return regions.stream()
          .filter(region -> !region.hidden() && owners.containsKey(region.lease()))
          .map(region -> row(region, Objects.requireNonNull(owners.get(region.lease()))));
    }

    Reports.Region row(Region region, Owner owner) {
      return new Reports.Region(
          database,
          table.schema().name(),
          region.id(),
          owner.node(),
          region.epoch(),
          owner.stateOf(region.tenure().stage()),
          region.range(),
          table.schema().version(),
          table.mark() != RegionSpec.Mark.NONE || isPending || !region.tenure().isConfirmed(),
          Placement.regular(region.contents().disks()),
          region.isRefused());
    }
  }

  private final Workspace workspace;
  private final ClusterState state;
  private final Liveness liveness;

  RegionListings(Workspace workspace) {
    this.workspace = workspace;
    state = workspace.state();
    liveness = workspace.liveness();
  }

  /** A leader that is new, or has just woken, first gives the owners a moment to answer it. */
  CompletableFuture<Reports.Regions> answer(AdminRequest.ListRegions request) {
    CompletableFuture<Done> heard = workspace.promise();
    awaitOwners(
        state.leases().all().stream()
            .filter(Lease::isLive)
            .map(lease -> lease.node().name())
            .toList(),
        heard,
        OWNER_CHECKS);
    // What was read from the working state is sent only once that state has committed.
    return heard.thenCompose(
        _ -> read(request).thenCombine(workspace.answer(() -> Done.DONE), (report, _) -> report));
  }

  /** For the whole cluster. */
  List<Reports.RegionCount> counts() {
    List<Reports.RegionCount> counts = new ArrayList<>();
    for (Lease lease : state.leases().all()) {
      Owner owner = ownerOf(lease);
      for (Tenure.Stage stage : Tenure.Stage.values()) {
        int regions = state.regions().countVisible(lease.id(), stage);
        if (regions > 0) {
          counts.add(new Reports.RegionCount(owner.node(), owner.stateOf(stage), regions));
        }
      }
    }
    return Reports.RegionCount.sums(counts.stream());
  }

  private CompletableFuture<Reports.Regions> read(AdminRequest.ListRegions request) {
    String name = request.database();
    if (request.countsOnly() && name == null) {
      return CompletableFuture.completedFuture(new Reports.Regions(List.of(), counts()));
    }
    ListingFilter filter = Objects.requireNonNullElse(request.filter(), ListingFilter.ALL);
    Collection<Database> databases =
        (name == null
                ? state.catalog().databases().stream()
                : Stream.ofNullable(state.catalog().findDatabase(name)))
            .filter(database -> filter.admits("database", database.name()))
            .toList();
    Map<Long, Owner> owners = ownersFor(databases, filter);
    Map<Long, List<Region>> picked = pick(filter, owners);
    List<Listed> tables = new ArrayList<>();
    for (Database database : databases) {
      for (Table table : state.catalog().tablesOf(database.id())) {
        if (filter.admits("table_name", table.schema().name())) {
          List<Region> regions =
              picked == null
                  ? state.regions().ofTable(table.id())
                  : picked.getOrDefault(table.id(), List.of());
          tables.add(
              new Listed(
                  database.name(),
                  table,
                  state.pendingTables().orderedAt(table.id()) != 0,
                  regions));
        }
      }
    }

    Loop loop = workspace.term().environment().loop();
    return loop.adopt(
        CompletableFuture.supplyAsync(
            () -> {
              var all =
                  new Reports.Regions(
                      tables.stream().flatMap(table -> table.rows(owners)).toList(), null);
              return request.countsOnly() ? new Reports.Regions(List.of(), all.counted()) : all;
            },
            loop.workers()));
  }

  /** By lease, those that may have a region that the filter admits. */
  private Map<Long, Owner> ownersFor(Collection<Database> databases, ListingFilter filter) {
    Map<Long, Owner> owners = new HashMap<>();
    for (Database database : databases) {
      for (long lease : state.regions().ownersOfDatabase(database.id())) {
        owners.computeIfAbsent(lease, _ -> ownerOf(state.leases().get(lease)));
      }
    }
    owners.entrySet().removeIf(each -> !mayMatch(each.getKey(), each.getValue(), filter));
    return owners;
  }

  private boolean mayMatch(long lease, Owner owner, ListingFilter filter) {
    return filter.admits("node", owner.node())
        && Stream.of(Tenure.Stage.values())
            .anyMatch(stage ->
                filter.admits("state", owner.stateOf(stage))
                    && state.regions().countVisible(lease, stage) > 0);
  }

  /** By table, the regions that the filter names by id or by owner. Null if they are many. */
  private @Nullable Map<Long, List<Region>> pick(ListingFilter filter, Map<Long, Owner> owners) {
    List<String> ids = filter.valuesOf("region_id");
    if (ids == null && filter.admits("node", null) && filter.admits("state", null)) {
      return null;
    }
    Stream<Region> regions =
        ids == null
            ? owners.keySet().stream().flatMap(lease -> state.regions().ownedBy(lease).stream())
            : state.regions().findAll(ids.stream().map(Long::valueOf).toList()).stream();
    // Going by table is quicker for most of the cluster, since the loop then reads no region.
    long owned =
        ids != null ? 0 : owners.keySet().stream().mapToLong(state.regions()::countOwnedBy).sum();
    return owned > MOST_PICKED
        ? null
        : regions
            .sorted(Comparator.comparingLong(Region::id))
            .collect(Collectors.groupingBy(Region::tableId));
  }

  private void awaitOwners(List<String> owners, CompletableFuture<Done> heard, int checksLeft) {
    List<String> left =
        owners.stream().filter(owner -> liveness.isUp(owner) && liveness.isUnheard(owner)).toList();
    if (checksLeft > 0 && !left.isEmpty()) {
      workspace.term().schedule(OWNER_CHECK_PAUSE, () -> awaitOwners(left, heard, checksLeft - 1));
    } else {
      heard.complete(Done.DONE);
    }
  }

  /** A lease outlives its node's trouble for as long as no other node could take its regions. */
  private Owner ownerOf(Lease lease) {
    String node = lease.node().name();
    Probe.Reply reply = liveness.lastReply(node);
    // An answer that waits for a late leader to read it is no sign of trouble at the owner.
    boolean isSilent = liveness.isUnheard(node) && !liveness.isUp(node);
    return new Owner(lease.isLive() ? node : null, !isSilent && (reply == null || reply.healthy()));
  }
}
