package io.tallow.coordinator.raft;

import io.tallow.wire.Address;

/** Coordinators talk among themselves on the port above the one that other nodes use. */
public final class RaftPort {
  private RaftPort() {}

  public static Address of(Address coordinator) {
    return new Address(coordinator.host(), coordinator.port() + 1);
  }

  public static Address coordinatorAt(Address raftAddress) {
    return new Address(raftAddress.host(), raftAddress.port() - 1);
  }
}
