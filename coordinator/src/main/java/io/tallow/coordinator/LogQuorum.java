package io.tallow.coordinator;

/**
 * How many replicas a log gets where there are enough hosts, and how many of them acknowledge a
 * write. journal/three-of-four.md has the measurements.
 */
public enum LogQuorum {
  /** The default. A failover goes on with one replica absent and another rolled back. */
  THREE_OF_FOUR(3, 4),
  /**
   * Saves the disk nodes a third of their syncs. It is off because two lost hosts can then lose
   * writes, and one that stays down after a blackout stops failovers. Use it if disks are scarce.
   */
  TWO_OF_THREE(2, 3),
  /**
   * As safe as the default, and needs only three hosts or racks. It is off because every write then
   * waits for the slowest disk. Use it on three hosts, if safety matters more than latency.
   */
  THREE_OF_THREE(3, 3);

  public final int syncs;
  public final int replicas;

  LogQuorum(int syncs, int replicas) {
    this.syncs = syncs;
    this.replicas = replicas;
  }

  @Override
  public String toString() {
    return syncs + "/" + replicas;
  }
}
