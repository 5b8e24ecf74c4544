package io.tallow.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's heartbeat. The node answers after {@code holdMillis}, and the leader then asks
 * again, so that a dying process breaks a call at once.
 *
 * @param lease a storage node's live lease, or 0 if it has none
 * @param index the Raft index that {@code lease} reflects
 * @param wallNanos the time by which rows may expire, or {@link WitnessedClock#UNKNOWN}
 */
public record Probe(Address leader, int holdMillis, long lease, long index, long wallNanos)
    implements Request<Probe.Reply> {
  /**
   * A node's state.
   *
   * @param lease the lease that a storage node believes it holds, or 0
   * @param healthy false when a storage node cannot reach its disks, or a disk node cannot write
   * @param unreachable the names of storage nodes that a gateway has lately failed to reach
   * @param disk what only a disk node reports
   * @param wallNanos the node's wall clock, which {@link Presence} fills in
   */
  public record Reply(
      long bootId,
      long lease,
      boolean healthy,
      List<String> unreachable,
      @Nullable DiskHealth disk,
      long wallNanos) {
    public Reply(
        long bootId,
        long lease,
        boolean healthy,
        List<String> unreachable,
        @Nullable DiskHealth disk) {
      this(bootId, lease, healthy, unreachable, disk, WitnessedClock.UNKNOWN);
    }

    public Reply(long bootId, long lease, boolean healthy, List<String> unreachable) {
      this(bootId, lease, healthy, unreachable, null);
    }

    Reply at(long nowNanos) {
      return new Reply(bootId, lease, healthy, unreachable, disk, nowNanos);
    }
  }
}
