package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks standing heirs, during one decision. An owner has only a few, so its traffic does not grow
 * with the cluster. The nodes of one host have different ones, so its regions spread widely.
 */
public final class HeirChooser {
  public static final int MOST_HEIRS_OF_AN_OWNER = 8;

  /** A new heir is the best of so many, drawn at random. */
  private static final int DRAWS = 24;

  /** A host's regions arrive at the same moment, so they weigh more than those a node has. */
  private static final int WEIGHT_OF_A_NEIGHBOURS_REGION = 6;

  private final Regions regions;
  private final List<Lease> candidates;
  private final Map<Long, Lease> candidatesById = new HashMap<>();
  private final Map<String, List<Lease>> leasesByHost;
  private final RandomGenerator random;
  private final Map<String, Map<Long, Integer>> sharesByHost = new HashMap<>();

  /** The caller applies each choice to the state before it asks for the next. */
  public HeirChooser(ClusterState state, Predicate<Lease> able, RandomGenerator random) {
    this.regions = state.regions();
    this.random = random;
    candidates = state.leases().all().stream().filter(able).toList();
    candidates.forEach(lease -> candidatesById.put(lease.id(), lease));
    leasesByHost =
        state.leases().all().stream()
            .filter(Lease::isLive)
            .collect(Collectors.groupingBy(lease -> lease.node().host()));
  }

  public boolean hasChoice() {
    return candidates.size() > 1 || (candidates.size() == 1 && regions.countOwners() > 1);
  }

  /** Whether the two would not fail together. With only one host, any other node will do. */
  public boolean areApart(Lease owner, Lease heir) {
    return leasesByHost.size() > 1
        ? !heir.node().host().equals(owner.node().host())
        : heir.id() != owner.id();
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
    private final Map<Long, Integer> hostShares;

    private Circle(Lease owner, LongPredicate stays) {
      this.owner = owner;
      for (Region region : regions.ownedBy(owner.id())) {
        if (stays.test(region.heir())) {
          members.add(region.heir());
          byGroup.put(region.group(), region.heir());
        }
      }
      hostShares = sharesByHost.computeIfAbsent(owner.node().host(), HeirChooser.this::sharesOf);
    }

    /** Regions of a group share an heir, so that one request still reaches one node. */
    public @Nullable Long choose(Region.Group group) {
      Long heir = byGroup.get(group);
      if (heir == null || !suits(heir)) {
        Stream<Long> strangers = members.size() < MOST_HEIRS_OF_AN_OWNER ? draw() : Stream.empty();
        heir =
            Stream.concat(members.stream(), strangers)
                .filter(this::suits)
                .min(Comparator.comparingInt(this::burden))
                .orElse(null);
      }
      if (heir != null) {
        members.add(heir);
        byGroup.put(group, heir);
        hostShares.merge(heir, 1, Integer::sum);
      }
      return heir;
    }

    private boolean suits(long lease) {
      Lease candidate = candidatesById.get(lease);
      return candidate != null && areApart(owner, candidate);
    }

    private int burden(long lease) {
      return WEIGHT_OF_A_NEIGHBOURS_REGION * hostShares.getOrDefault(lease, 0)
          + 2 * regions.countOwnedBy(lease)
          + regions.countLeftTo(lease);
    }
  }

  private Stream<Long> draw() {
    Stream<Lease> drawn =
        candidates.size() <= DRAWS
            ? candidates.stream()
            : Stream.generate(() -> candidates.get(random.nextInt(candidates.size()))).limit(DRAWS);
    return drawn.map(Lease::id);
  }

  private Map<Long, Integer> sharesOf(String host) {
    Map<Long, Integer> shares = new HashMap<>();
    for (Lease lease : leasesByHost.getOrDefault(host, List.of())) {
      regions.ownedBy(lease.id()).forEach(region -> shares.merge(region.heir(), 1, Integer::sum));
    }
    return shares;
  }
}
