package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The Raft entries since the archive's last round, and the manifests and log segments that came and
 * went with them. Every coordinator keeps them, so that a new archivist leaves no gap.
 */
final class RecentEntries {
  /** The disk nodes pin for as long, and a round after that covers only its own checkpoint. */
  static final Duration KEPT_FOR = Duration.ofMinutes(5);

  private static final long MOST_BYTES = 64 << 20;

  /** An entry, with each version of the regions and leases that it touched. */
  record Noted(long sequence, long at, byte[] bytes, List<Region> regions, List<Lease> leases) {
    long weight() {
      return bytes.length + 64L * (1 + regions.size() + leases.size());
    }
  }

  private final Loop loop;
  private final Deque<Noted> noted = new ArrayDeque<>();
  private final Map<Long, Lease> leases = new HashMap<>();
  private long weight;

  RecentEntries(Loop loop) {
    this.loop = loop;
  }

  /** Applies the next entry, and notes it. */
  void apply(Committed committed, Entry entry, byte[] bytes, LongConsumer touched) {
    ClusterState state = committed.cluster();
    if (noted.isEmpty()) {
      leases.clear();
      state.leases().all().forEach(lease -> leases.put(lease.id(), lease));
    }
    var next =
        new Noted(entry.sequence(), loop.nanoTime(), bytes, new ArrayList<>(0), new ArrayList<>(0));
    committed.apply(entry, touched.andThen(id -> note(state, id, next)));
    noted.add(next);
    weight += next.weight();
    ArchiveState.Head head = requireNonNull(state.archive()).head();
    long archived = head == null ? 0 : head.sequence();
    while (!noted.isEmpty()
        && (noted.getFirst().sequence <= archived
            || next.at - noted.getFirst().at > KEPT_FOR.toNanos()
            || weight > MOST_BYTES)) {
      weight -= noted.removeFirst().weight();
    }
  }

  private void note(ClusterState state, long id, Noted entry) {
    Region region = state.regions().find(id);
    if (region != null) {
      if (region.contents().manifest() != null) {
        entry.regions.add(region);
      }
      return;
    }
    Lease now = state.leases().find(id);
    Lease before = now == null ? leases.remove(id) : leases.put(id, now);
    if (now == null
        || before == null
        || now.phase() != before.phase()
        || !now.segments().equals(before.segments())) {
      Stream.of(before, now).filter(Objects::nonNull).forEach(entry.leases::add);
    }
  }

  void clear() {
    noted.clear();
    weight = 0;
  }

  /** Whether a round should begin now, so that it ends before any entry must go. */
  boolean areFillingUp() {
    return weight > MOST_BYTES / 8;
  }

  boolean reachBackTo(ArchiveState.Head round) {
    return !noted.isEmpty() && noted.getFirst().sequence == round.sequence() + 1;
  }

  List<Noted> all() {
    return List.copyOf(noted);
  }
}
