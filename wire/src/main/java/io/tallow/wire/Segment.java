package io.tallow.wire;

import java.util.List;

/**
 * A run of consecutive entries of one lease's log. A lease's entries count up from 0.
 *
 * @param endEntry one past the last entry, or {@link #OPEN}
 * @param replicas the disk nodes that hold it, each with its boot id when it was chosen (S12)
 */
public record Segment(
    long id, long lease, long firstEntry, long endEntry, List<NodeIdentity> replicas) {
  public static final long OPEN = Long.MAX_VALUE;
}
