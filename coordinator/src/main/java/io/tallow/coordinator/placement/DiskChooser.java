package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Picks disk nodes that would not fail together, the least used first, and from one {@link Cells
 * cell} as far as it can. One instance serves one decision.
 */
public final class DiskChooser {
  /** A disk may have a sixteenth more than the least used, which balancing leaves alone. */
  private static final int USE_FOR_ONE_MORE = 16;

  private record Candidate(NodeIdentity disk, int use, int tieBreak) {}

  private final FailureDomains domains;
  private final Predicate<Node> able;
  private final ToIntFunction<String> use;
  private final RandomGenerator random;
  private final Map<Integer, Pool> cells = new HashMap<>();
  private @Nullable Pool anywhere;

  /** {@code use} gives what a disk node has already, of whatever is being placed. */
  public DiskChooser(
      FailureDomains domains,
      Predicate<Node> able,
      ToIntFunction<String> use,
      RandomGenerator random) {
    this.domains = domains;
    this.able = able;
    this.use = use;
    this.random = random;
  }

  /** Returns {@code keep} and as many more as are wanted, or as there are other domains. */
  public List<NodeIdentity> choose(int cell, List<NodeIdentity> keep) {
    List<NodeIdentity> near = chooseWithin(cell, keep);
    return near.size() >= domains.width() ? near : anywhere().extend(near);
  }

  /** The same, from the cell alone. */
  public List<NodeIdentity> chooseWithin(int cell, List<NodeIdentity> keep) {
    if (keep.size() >= domains.width()) {
      return List.copyOf(keep);
    }
    return cells
        .computeIfAbsent(cell, _ -> new Pool(domains.state().sites().inCell(cell, Role.DISK)))
        .extend(keep);
  }

  private Pool anywhere() {
    if (anywhere == null) {
      anywhere = new Pool(domains.state().nodes(Role.DISK));
    }
    return anywhere;
  }

  private final class Pool {
    private final PriorityQueue<Candidate> candidates =
        new PriorityQueue<>(
            Comparator.comparingInt(Candidate::use).thenComparingInt(Candidate::tieBreak));

    /** While one of three racks is down, these spare each choice a search in vain. */
    private final List<NodeIdentity> oneOfEachDomain;

    private final boolean favoursFewSets;

    Pool(List<Node> nodes) {
      List<NodeIdentity> disks = nodes.stream().filter(able).map(Node::identity).toList();
      disks.forEach(disk ->
          candidates.add(new Candidate(disk, use.applyAsInt(disk.name()), random.nextInt())));
      oneOfEachDomain = domains.oneOfEach(disks);
      favoursFewSets =
          domains.width() == Placement.MOST_REGULAR && CopySets.canBeFewAmong(disks.size());
    }

    List<NodeIdentity> extend(List<NodeIdentity> keep) {
      List<NodeIdentity> chosen = new ArrayList<>(keep);
      List<Candidate> seen = new ArrayList<>();
      while (chosen.size() < domains.width() && hasAnotherDomain(chosen) && !candidates.isEmpty()) {
        Candidate next = candidates.remove();
        if (domains.isApartFromAll(next.disk(), chosen)) {
          if (favoursFewSets && chosen.size() == Placement.MOST_REGULAR - 1) {
            next = usualThird(next, chosen);
          }
          chosen.add(next.disk());
          seen.add(new Candidate(next.disk(), next.use() + 1, random.nextInt()));
        } else {
          seen.add(next);
        }
      }
      candidates.addAll(seen);
      return List.copyOf(chosen);
    }

    /**
     * Among the disks that are about as little used, takes the one that {@link CopySets} favours.
     */
    private Candidate usualThird(Candidate leastUsed, List<NodeIdentity> pair) {
      List<String> names = pair.stream().map(NodeIdentity::name).toList();
      candidates.add(leastUsed);
      Candidate third =
          candidates.stream()
              .filter(other -> other.use() <= leastUsed.use() + leastUsed.use() / USE_FOR_ONE_MORE)
              .filter(other -> domains.isApartFromAll(other.disk(), pair))
              .min(Comparator.comparingLong(other -> CopySets.rank(names, other.disk().name())))
              .orElseThrow();
      candidates.remove(third);
      return third;
    }

    private boolean hasAnotherDomain(List<NodeIdentity> chosen) {
      return oneOfEachDomain.size() == domains.width()
          || oneOfEachDomain.stream().anyMatch(disk -> domains.isApartFromAll(disk, chosen));
    }
  }
}
