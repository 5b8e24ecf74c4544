package io.tallow.cli.server;

import java.util.Locale;

/** What a process runs, and which ports it opens, counting up from its first. */
public enum NodeKind {
  /** Other nodes, then other coordinators. */
  COORDINATOR(2, 0),
  /** The same. */
  ARBITER(2, 0),
  STORAGE(1, 0),
  DISK(1, 0),
  /** HTTP, PostgreSQL, then other nodes. */
  GATEWAY(3, 2),
  /** HTTP, PostgreSQL, then monitoring. */
  ALL(3, 2);

  private final int ports;
  private final int internalOffset;

  NodeKind(int ports, int internalOffset) {
    this.ports = ports;
    this.internalOffset = internalOffset;
  }

  public int ports() {
    return ports;
  }

  /** Returns the port for other nodes, which also serves {@code /ready} and {@code /metrics}. */
  public int internalPort(int firstPort) {
    return firstPort + internalOffset;
  }

  public boolean isVoter() {
    return this == COORDINATOR || this == ARBITER;
  }

  public static String coordinatorName(int position) {
    return "coordinator-" + (position + 1);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns an -Xmx that the node surely accepts, whatever its collector keeps back of it. */
  public int leastHeapMegabytes() {
    return switch (this) {
      case STORAGE -> 160;
      case ALL -> 256;
      case COORDINATOR, ARBITER, DISK, GATEWAY -> 0;
    };
  }
}
