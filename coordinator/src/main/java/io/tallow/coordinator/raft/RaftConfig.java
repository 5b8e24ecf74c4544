package io.tallow.coordinator.raft;

import io.tallow.wire.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * One member's settings.
 *
 * @param members one or three, this one included. Only their names are stored in the log.
 * @param snapshotEntries how many entries are applied between snapshots
 * @param leaveOutAfter how long a member is absent before the others arrange to restart without it
 */
public record RaftConfig(
    String name, List<Peer> members, Path folder, int snapshotEntries, Duration leaveOutAfter) {
  public static final int DEFAULT_SNAPSHOT_ENTRIES = 4096;

  public RaftConfig(String name, List<Peer> members, Path folder, int snapshotEntries) {
    this(name, members, folder, snapshotEntries, Duration.ofSeconds(45));
  }

  /** A member, and the address at which it answers the others. */
  public record Peer(String name, Address address) {}

  List<Peer> others() {
    return members.stream().filter(member -> !member.name().equals(name)).toList();
  }

  Address address() {
    return members.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .orElseThrow()
        .address();
  }

  boolean isAlone() {
    return members.size() == 1;
  }
}
