package io.tallow.coordinator.leader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.tallow.coordinator.balance.Cure;
import io.tallow.coordinator.balance.MoveBudget;
import io.tallow.coordinator.balance.RoundRobin;
import io.tallow.coordinator.placement.HeirChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Leases;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Sees to it that every region has a standing heir, and that no node is heir to too many. */
final class HeirNamer {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /**
   * Choices that are no longer good, such as those made while few nodes were up, are made again.
   */
  private static final int ROUNDS_BETWEEN_REVIEWS = 40;

  private static final int ROUNDS_BETWEEN_RELIEFS = 8;
  private static final int SLACK = 8;
  private static final int REVIEWED_A_ROUND = 2048;
  private static final double PLACES_FOR_AN_OWNER = 128;

  /** Keeps a round to a few milliseconds of the leader's loop. */
  private static final int MOST_IN_A_ROUND = 1024;

  private final Workspace workspace;
  private final ClusterState state;
  private final MoveBudget cures;
  private final RoundRobin reviews = new RoundRobin(REVIEWED_A_ROUND);
  private int rounds;

  /** The heirs that suit all their owners. A new owner gets a new heir, so that stays true. */
  private final TopologyMemo<Set<Long>> fitting;

  /** The heirs that are lost or draining, and 0, which stands for none. */
  private final TopologyMemo<List<Long>> ended;

  /**
   * A review goes on in each round for as long as it replaces heirs that are in the wrong place.
   */
  private boolean reviewing;

  private boolean relieving;

  HeirNamer(Workspace workspace, MoveBudget cures) {
    this.cures = cures;
    this.workspace = workspace;
    state = workspace.state();
    fitting = new TopologyMemo<>(state, HashSet::new);
    ended =
        new TopologyMemo<>(
            state,
            () ->
                Stream.concat(
                        Stream.of(0L), state.regions().heirs().stream().filter(this::hasEnded))
                    .toList());
  }

  void start() {
    workspace.chores().every(PERIOD, this::round);
  }

  private void round() {
    rounds++;
    nameWhereNeeded();
    if (relieving || rounds % ROUNDS_BETWEEN_RELIEFS == 0) {
      relieving = cures.free(Cure.HEIR) > 0 && relieveAnHeir();
    }
  }

  private void nameWhereNeeded() {
    List<Long> unfit =
        Stream.concat(
                ended.get().stream(),
                workspace.fitness().leasesStandingAside().stream().map(Lease::id))
            .filter(heir -> state.regions().countLeftTo(heir) > 0)
            .sorted()
            .distinct()
            .toList();
    boolean review = rounds % ROUNDS_BETWEEN_REVIEWS == 0 || reviewing || reviews.isMidway();
    if (cures.free(Cure.HEIR) == 0 || (unfit.isEmpty() && !review)) {
      return;
    }
    reviewing = false;
    HeirChooser chooser = chooserAmong(lease -> cures.admits(Cure.HEIR, lease));
    if (chooser.hasChoice()) {
      Stream<Region> heirless = unfit.stream().flatMap(state.regions()::streamLeftTo);
      name(chooser, review ? Stream.concat(heirless, misplaced(chooser)) : heirless, this::stays);
    }
  }

  private boolean hasEnded(long heir) {
    Lease lease = state.leases().findLive(heir);
    return lease == null || state.isDraining(lease);
  }

  private boolean stays(long heir) {
    return !hasEnded(heir)
        && !workspace.fitness().shouldStandAside(state.leases().get(heir).node().name());
  }

  /** Regions whose heir is in the wrong host, rack or cell. */
  private Stream<Region> misplaced(HeirChooser chooser) {
    Set<Long> known = fitting.get();
    List<Long> heirs =
        reviews
            .next(
                state.regions().heirs(),
                heir -> known.contains(heir) ? 0 : state.regions().countLeftTo(heir))
            .stream()
            .filter(heir -> !known.contains(heir) && stays(heir))
            .toList();

    Leases leases = state.leases();
    List<Region> wrong = new ArrayList<>();
    for (long heir : heirs) {
      List<Region> found =
          state.regions().leftTo(heir).stream()
              .filter(each -> !chooser.fits(leases.get(each.lease()), leases.get(heir)))
              .toList();
      wrong.addAll(found);
      if (found.isEmpty()) {
        known.add(heir);
      }
    }
    return wrong.stream();
  }

  /**
   * Passes one owner's regions from an heir that has too many to nodes below the average, and says
   * whether it did. Such an heir lacks the memory to keep them all open, and is the last to serve
   * after a failover. It stays at or above the average, so the regions never pass back and forth.
   */
  private boolean relieveAnHeir() {
    Regions regions = state.regions();
    int average = Math.ceilDiv(regions.countOwned(), Math.max(1, regions.countOwners()));
    List<Long> laden =
        regions.heirs().stream()
            .filter(heir -> regions.countLeftTo(heir) > average + average / 4 + SLACK)
            .filter(this::stays)
            .toList();
    if (laden.isEmpty()) {
      return false;
    }
    long heir = laden.get(workspace.term().random().nextInt(laden.size()));
    int before = regions.countLeftTo(heir);
    List<Region> share =
        regions
            .streamLeftTo(heir)
            .collect(groupingBy(Region::lease, TreeMap::new, toList()))
            .values()
            .stream()
            .filter(
                each -> each.size() <= before - average && each.stream().allMatch(this::isSettled))
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    Set<Long> light =
        state.leases().all().stream()
            .map(Lease::id)
            .filter(lease -> regions.countLeftTo(lease) < average && cures.admits(Cure.HEIR, lease))
            .collect(toSet());
    name(chooserAmong(light::contains), share.stream(), other -> other != heir && stays(other));
    return regions.countLeftTo(heir) < before;
  }

  private HeirChooser chooserAmong(LongPredicate able) {
    return new HeirChooser(
        workspace.context().domains(), lease -> able.test(lease.id()), workspace.term().random());
  }

  private void name(HeirChooser chooser, Stream<Region> regions, LongPredicate kept) {
    Map<Long, List<Region>> byOwner = new TreeMap<>();
    double[] places = {0};
    Map<Long, Double> placesByHeir = new HashMap<>();
    regions
        .filter(this::isSettled)
        .takeWhile(region -> (places[0] += placesFor(region.lease())) <= cures.free(Cure.HEIR))
        .limit(MOST_IN_A_ROUND)
        .forEach(
            region -> byOwner.computeIfAbsent(region.lease(), _ -> new ArrayList<>()).add(region));
    byOwner.forEach((owner, due) -> {
      HeirChooser.Circle circle = chooser.circleOf(state.leases().get(owner), kept);
      for (Region region : due) {
        Long heir = circle.choose(region.group());
        if (heir != null && heir != region.heir()) {
          reviewing |=
              stays(region.heir())
                  && !chooser.fits(state.leases().get(owner), state.leases().get(region.heir()));
          if (placesByHeir.merge(heir, placesFor(owner), Double::sum) >= 1) {
            placesByHeir.merge(heir, -1.0, Double::sum);
            cures.take(Cure.HEIR, heir);
          }
          workspace.change(new Change.HeirNamed(region.id(), heir));
        }
      }
    });
  }

  /**
   * What filling one heir takes from the budget. A node's memory is bounded, so the more regions it
   * has, the smaller each is.
   */
  private double placesFor(long owner) {
    return Math.min(1, PLACES_FOR_AN_OWNER / state.regions().countOwnedBy(owner));
  }

  private boolean isSettled(Region region) {
    Lease owner = state.leases().findLive(region.lease());
    return !region.hidden()
        && region.tenure().goal() == RegionSpec.Goal.SERVE
        && region.tenure().isConfirmed()
        && owner != null
        && workspace.fitness().canServe(owner);
  }
}
