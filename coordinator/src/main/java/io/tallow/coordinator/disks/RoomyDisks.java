package io.tallow.coordinator.disks;

import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Picks disk nodes that have room for a region. One instance serves one plan. */
final class RoomyDisks {
  /** Sizes are rounded up by at most an eighth, so that many regions share a chooser. */
  private static final int STEPS_PER_DOUBLING = 8;

  private final Context context;
  private final DiskStandings disks;
  private final Predicate<Node> able;
  private final DiskChooser any;
  private final Map<Long, DiskChooser> bySize = new HashMap<>();

  RoomyDisks(Context context, DiskStandings disks, Predicate<Node> able) {
    this.context = context;
    this.disks = disks;
    this.able = able;
    any = context.disks(able);
  }

  /** Chooses without regard to room. */
  DiskChooser any() {
    return any;
  }

  /** Returns {@code kept}, and those that the choice adds from disks with room for the bytes. */
  List<NodeIdentity> extend(
      List<String> kept, long bytes, Function<DiskChooser, List<NodeIdentity>> choice) {
    List<NodeIdentity> usual = choice.apply(any);
    if (usual.stream()
        .allMatch(
            disk -> kept.contains(disk.name()) || disks.roomForCopies(disk.name()) >= bytes)) {
      return usual;
    }
    long step = Math.max(1, Long.highestOneBit(bytes) / STEPS_PER_DOUBLING);
    return choice.apply(
        bySize.computeIfAbsent(Math.ceilDiv(bytes, step) * step, this::withRoomFor));
  }

  private DiskChooser withRoomFor(long bytes) {
    return context.disks(able.and(disk -> disks.roomForCopies(disk.name()) >= bytes));
  }
}
