package io.tallow.check.faults;

import java.util.Locale;

/** What can be done to a node, or to all nodes of a host. */
public enum FaultKind {
  KILL,
  /** SIGTERM. */
  STOP,
  PAUSE,
  EMPTY_DISK,
  OLD_DISK,
  CLOCK_AHEAD,
  CLOCK_BEHIND,
  ISOLATE,
  /** Receives nothing from other nodes, but is still heard. */
  DEAF,
  /** Hears the other nodes, but is not heard. */
  MUTE,
  PACKET_LOSS,
  CUT_FROM_COORDINATORS,
  CUT_FROM_DISKS,
  /** Leaves only the first disk node in reach. */
  CUT_FROM_OTHER_DISKS,
  CUT_FROM_GATEWAYS,
  /** Leaves only the nodes of its own role in reach. */
  CUT_FROM_OTHER_ROLES;

  public boolean dropsPackets() {
    return compareTo(ISOLATE) >= 0;
  }

  public boolean shiftsClock() {
    return this == CLOCK_AHEAD || this == CLOCK_BEHIND;
  }

  public boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
