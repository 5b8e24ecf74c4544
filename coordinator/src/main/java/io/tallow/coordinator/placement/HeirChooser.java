package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import io.tallow.coordinator.state.Span;
import io.tallow.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks standing heirs, during one decision. An owner has only a few, so its traffic does not grow
 * with the cluster. The nodes of one host or rack have different ones, so that its regions spread
 * evenly over the hosts that survive it.
 */
public final class HeirChooser {
  public static final int MOST_HEIRS_OF_AN_OWNER = 8;

  private static final int MOST_KEPT_TOGETHER = 512;

  /** A new heir is the best of so many, drawn at random. */
  private static final int DRAWS = 24;

  /** A host's regions arrive at the same moment, so they weigh more than those a node has. */
  private static final int WEIGHT_OF_A_NEIGHBOURS_REGION = 6;

  private static final int WEIGHT_OF_A_RACKS_REGION = 12;

  /** Where an heir is, as its owner sees it. The best comes first. */
  private enum Distance {
    APART_IN_ITS_CELL,
    APART,
    IN_ITS_RACK,
    UNFIT
  }

  /** One cell's part of a rack. */
  private record Rack(int cell, String name) {}

  private final FailureDomains domains;
  private final ClusterState state;
  private final Regions regions;
  private final TenantSpread spread;
  private final Map<Integer, List<Lease>> candidatesByCell = new HashMap<>();
  private final Map<Long, Distance> bestByOwner = new HashMap<>();

  private final Predicate<Lease> able;

  private final RandomGenerator random;
  private final Map<String, Map<Long, Integer>> sharesByHost = new HashMap<>();
  private final Map<Rack, Map<String, Integer>> sharesByRack = new HashMap<>();
  private final Map<String, Integer> nodesByHost = new HashMap<>();
  private @Nullable List<Lease> candidates;

  /** The caller applies each choice to the state before it asks for the next. */
  public HeirChooser(FailureDomains domains, Predicate<Lease> able, RandomGenerator random) {
    this.domains = domains;
    state = domains.state();
    regions = state.regions();
    spread = new TenantSpread(regions);
    this.random = random;
    this.able = able;
  }

  public boolean hasChoice() {
    long count = state.leases().all().stream().filter(able).limit(2).count();
    return count > 1 || (count == 1 && regions.countOwners() > 1);
  }

  /** Whether the two would not fail together and share a cell, as far as any heir could. */
  public boolean fits(Lease owner, Lease heir) {
    Distance distance = distance(owner, heir);
    return distance != Distance.UNFIT && distance.compareTo(bestFor(owner)) <= 0;
  }

  /** Prepares to choose for one owner. It keeps those of its heirs that {@code stays} accepts. */
  public Circle circleOf(Lease owner, LongPredicate stays) {
    return new Circle(owner, stays);
  }

  /** The heirs of one owner. */
  public final class Circle {
    private final Lease owner;
    private final Set<Long> members = new LinkedHashSet<>();
    private final Map<Region.Group, Long> byGroup = new HashMap<>();
    private final Map<Long, Long> strangerByTenant = new HashMap<>();
    private final Map<Long, Integer> hostShares;

    /** How many regions each host would inherit from the owner's rack. Null without racks. */
    private final @Nullable Map<String, Integer> rackShares;

    private Circle(Lease owner, LongPredicate stays) {
      this.owner = owner;
      Map<Long, Boolean> kept = new HashMap<>();
      for (Region region : regions.ownedBy(owner.id())) {
        if (kept.computeIfAbsent(
            region.heir(), heir -> stays.test(heir) && fits(owner, state.leases().get(heir)))) {
          admit(region.group(), region.heir());
        }
      }
      hostShares = sharesByHost.computeIfAbsent(owner.node().host(), HeirChooser.this::sharesOf);
      String rack = domains.rackOf(owner.node());
      rackShares =
          rack == null
              ? null
              : sharesByRack.computeIfAbsent(
                  new Rack(cellOf(owner), rack), HeirChooser.this::sharesOfRack);
    }

    /**
     * Regions of a group share an heir, so that one request still reaches one node. An heir that
     * would inherit very many from this host shares further ones with the others.
     *
     * <p>A move swaps a region's owner and heir if it can, so that a region that goes back after a
     * failover has the heir again that was chosen for it.
     */
    public @Nullable Long choose(Region region) {
      Region.Group group = region.group();
      Long heir = byGroup.get(group);
      if (heir == null && region.heir() == 0) {
        heir = lastOwnerIfWelcome(region);
      }
      if (heir == null || !suits(heir) || hostShares.getOrDefault(heir, 0) >= MOST_KEPT_TOGETHER) {
        Stream<Long> strangers =
            members.size() < MOST_HEIRS_OF_AN_OWNER ? draw(owner) : Stream.empty();
        heir =
            Stream.concat(members.stream(), strangers)
                .filter(this::suits)
                .min(
                    Comparator.comparing((Long each) -> spreadsTooFar(group, each))
                        .thenComparingInt(this::burden))
                .orElse(null);
      }
      if (heir != null) {
        admit(group, heir);
        hostShares.merge(heir, 1, Integer::sum);
        if (rackShares != null) {
          rackShares.merge(hostOf(heir), 1, Integer::sum);
        }
      }
      return heir;
    }

    private @Nullable Long lastOwnerIfWelcome(Region region) {
      List<Span> inherited = region.contents().replay();
      Lease last =
          inherited.isEmpty() ? null : state.leases().findLive(inherited.getLast().lease());
      return last != null
              && (members.contains(last.id()) || members.size() < MOST_HEIRS_OF_AN_OWNER)
              && !spreadsTooFar(region.group(), last.id())
          ? last.id()
          : null;
    }

    private void admit(Region.Group group, long heir) {
      members.add(heir);
      byGroup.put(group, heir);
      if (spread.wouldCrowd(group.databaseId(), heir, MOST_HEIRS_OF_AN_OWNER)) {
        strangerByTenant.putIfAbsent(group.databaseId(), heir);
      }
    }

    /**
     * A failover may give a tenant that is near its limit one new node, for the one that it lost.
     */
    private boolean spreadsTooFar(Region.Group group, long heir) {
      return spread.wouldCrowd(group.databaseId(), heir, MOST_HEIRS_OF_AN_OWNER)
          && strangerByTenant.getOrDefault(group.databaseId(), heir) != heir;
    }

    private boolean suits(long lease) {
      Lease candidate = state.leases().get(lease);
      return able.test(candidate) && fits(owner, candidate);
    }

    private int burden(long lease) {
      return WEIGHT_OF_A_NEIGHBOURS_REGION * hostShares.getOrDefault(lease, 0)
          + burdenFromRack(hostOf(lease))
          + 2 * regions.countOwnedBy(lease)
          + regions.countLeftTo(lease);
    }

    /** A host's nodes share its cores, and a host with more nodes is taken to have more. */
    private int burdenFromRack(String host) {
      return rackShares == null
          ? 0
          : WEIGHT_OF_A_RACKS_REGION
              * rackShares.getOrDefault(host, 0)
              / nodesByHost.computeIfAbsent(host, _ -> state.leases().liveOn(host).size());
    }
  }

  /** With only one host, any other node will do. */
  private Distance distance(Lease owner, Lease heir) {
    if (domains.areApart(owner.node(), heir.node())) {
      return cellOf(owner) == cellOf(heir) ? Distance.APART_IN_ITS_CELL : Distance.APART;
    }
    boolean other =
        state.leases().countLiveHosts() > 1
            ? !heir.node().host().equals(owner.node().host())
            : heir.id() != owner.id();
    return other ? Distance.IN_ITS_RACK : Distance.UNFIT;
  }

  /** It counts nodes that are not able just now, or a passing doubt would leave a poor heir. */
  private Distance bestFor(Lease owner) {
    return bestByOwner.computeIfAbsent(
        owner.id(),
        _ -> {
          if (hasAt(
              Distance.APART_IN_ITS_CELL,
              owner,
              state.sites().inCell(cellOf(owner), Role.STORAGE))) {
            return Distance.APART_IN_ITS_CELL;
          }
          return hasAt(Distance.APART, owner, state.nodes(Role.STORAGE))
              ? Distance.APART
              : Distance.IN_ITS_RACK;
        });
  }

  private boolean hasAt(Distance distance, Lease owner, List<Node> nodes) {
    return nodes.stream()
        .filter(node -> !node.draining())
        .map(node -> state.leases().findLive(node.lease()))
        .anyMatch(heir -> heir != null && distance(owner, heir) == distance);
  }

  private Stream<Long> draw(Lease owner) {
    List<Lease> pool =
        bestFor(owner) == Distance.APART_IN_ITS_CELL
            ? candidatesByCell.computeIfAbsent(cellOf(owner), this::candidatesIn)
            : candidates();
    Stream<Lease> drawn =
        pool.size() <= DRAWS
            ? pool.stream()
            : Stream.generate(() -> pool.get(random.nextInt(pool.size()))).limit(DRAWS);
    return drawn.map(Lease::id);
  }

  private List<Lease> candidates() {
    if (candidates == null) {
      candidates = state.leases().all().stream().filter(able).toList();
    }
    return candidates;
  }

  private List<Lease> candidatesIn(int cell) {
    return state.sites().inCell(cell, Role.STORAGE).stream()
        .flatMap(node -> Stream.ofNullable(state.leases().findLive(node.lease())))
        .filter(able)
        .sorted(Comparator.comparingLong(Lease::id))
        .toList();
  }

  private int cellOf(Lease lease) {
    return state.cellOf(lease.node().name());
  }

  private String hostOf(long lease) {
    return state.leases().get(lease).node().host();
  }

  private Map<String, Integer> sharesOfRack(Rack rack) {
    Map<String, Integer> shares = new HashMap<>();
    for (Node node : state.sites().inCell(rack.cell(), Role.STORAGE)) {
      if (rack.name().equals(node.identity().rack())
          && state.leases().findLive(node.lease()) != null) {
        regions.ownedBy(node.lease()).stream()
            .filter(region -> state.leases().findLive(region.heir()) != null)
            .forEach(region -> shares.merge(hostOf(region.heir()), 1, Integer::sum));
      }
    }
    return shares;
  }

  private Map<Long, Integer> sharesOf(String host) {
    Map<Long, Integer> shares = new HashMap<>();
    for (Lease lease : state.leases().liveOn(host)) {
      regions.ownedBy(lease.id()).forEach(region -> shares.merge(region.heir(), 1, Integer::sum));
    }
    return shares;
  }
}
