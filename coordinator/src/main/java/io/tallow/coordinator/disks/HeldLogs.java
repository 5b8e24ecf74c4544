package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.DiskRequest.HeldEntries;
import io.tallow.wire.DiskRequest.HeldLog;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What the disk nodes hold of the logs between them, for a {@link Salvage}. The lost history may
 * have trimmed a log, moved it to other disk nodes, and removed those that the state knows.
 */
record HeldLogs(ClusterState state, Map<String, Stock> stocks) {
  /**
   * Returns a lease's segments with the replicas that hold them now. The last one has an end if a
   * failover could not seal it: no replica that the salvage has given up may be awaited (S12).
   */
  List<Segment> segmentsOf(Lease lease) {
    return lease.segments().stream().map(this::located).toList();
  }

  private Segment located(Segment segment) {
    boolean isOpen = segment.endEntry() == Segment.OPEN;
    List<NodeIdentity> replicas = new ArrayList<>(segment.replicas());
    boolean hasMoved = replicas.stream().allMatch(disk -> runsOf(segment, disk).isEmpty());
    List<NodeIdentity> others = hasMoved ? otherHoldersOf(segment) : List.of();
    if (others.isEmpty() && replicas.stream().allMatch(this::hasAnswered)) {
      return segment;
    }
    replicas.sort(Comparator.comparing(disk -> !hasAnswered(disk)));
    replicas.addAll(0, others);
    Segment moved =
        segment.withReplicas(List.copyOf(replicas.subList(0, segment.replicas().size())));
    return isOpen ? moved.endingAt(heldEnd(moved, hasMoved)) : moved;
  }

  /** Those with the earliest entries come first. */
  private List<NodeIdentity> otherHoldersOf(Segment segment) {
    return stocks.keySet().stream()
        .sorted()
        .map(name -> Objects.requireNonNull(state.findIdentity(name)))
        .filter(disk -> !runsOf(segment, disk).isEmpty())
        .sorted(Comparator.comparingLong(disk -> runsOf(segment, disk).getFirst().firstEntry()))
        .toList();
  }

  /** Other disk nodes may also hold later segments, with a gap before them. */
  private long heldEnd(Segment open, boolean stopsAtAGap) {
    List<HeldEntries> runs =
        open.replicas().stream()
            .flatMap(disk -> runsOf(open, disk).stream())
            .sorted(Comparator.comparingLong(HeldEntries::firstEntry))
            .toList();
    if (runs.isEmpty()) {
      return open.replicas().stream()
          .flatMap(disk -> logOf(open, disk))
          .mapToLong(HeldLog::endEntry)
          .reduce(open.firstEntry(), Math::max);
    }
    long end = runs.getFirst().endEntry();
    for (HeldEntries run : runs) {
      if (run.firstEntry() <= end || !stopsAtAGap) {
        end = Math.max(end, run.endEntry());
      }
    }
    return end;
  }

  /** One past the last entry that the replicas lack. */
  long firstReadable(Lease lease) {
    for (Segment segment : segmentsOf(lease).reversed()) {
      long first = segment.withdrawn() ? segment.firstEntry() : heldFrom(segment);
      if (first > segment.firstEntry()) {
        return first;
      }
    }
    return 0;
  }

  boolean holdsAnyOf(Lease lease) {
    return stocks.values().stream()
        .flatMap(stock -> stock.logs().stream())
        .anyMatch(log -> log.lease() == lease.id() && !log.runs().isEmpty());
  }

  /** Where the entries begin that the replicas hold between them, up to the segment's end. */
  private long heldFrom(Segment segment) {
    List<HeldLog> logs = segment.replicas().stream().flatMap(disk -> logOf(segment, disk)).toList();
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

  private boolean hasAnswered(NodeIdentity disk) {
    return stocks.containsKey(disk.name());
  }

  private List<HeldEntries> runsOf(Segment segment, NodeIdentity disk) {
    return logOf(segment, disk)
        .flatMap(log -> log.runs().stream())
        .filter(
            run -> run.endEntry() > segment.firstEntry() && run.firstEntry() < segment.endEntry())
        .toList();
  }

  private Stream<HeldLog> logOf(Segment segment, NodeIdentity disk) {
    Stock stock = stocks.get(disk.name());
    return stock == null
        ? Stream.empty()
        : stock.logs().stream().filter(log -> log.lease() == segment.lease());
  }
}
