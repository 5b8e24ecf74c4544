package io.tallow.coordinator.raft;

import io.tallow.wire.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * One member's settings.
 *
 * @param members the one or three coordinators. Only their names are stored in the log. The arbiter
 *     is not among them: it makes itself known by calling them.
 * @param snapshotEntries how many entries are applied between snapshots
 * @param leaveOutAfter how long a member is absent before the others arrange to restart without it,
 *     even with too few witnesses
 */
public record RaftConfig(
    String name,
    Address address,
    List<Peer> members,
    Path folder,
    int snapshotEntries,
    Duration leaveOutAfter) {
  public static final int DEFAULT_SNAPSHOT_ENTRIES = 4096;

  /** The name of the fourth voter. */
  public static final String ARBITER = "arbiter";

  private static final Duration LEAVE_OUT_AFTER = Duration.ofSeconds(45);

  public RaftConfig(String name, List<Peer> members, Path folder, int snapshotEntries) {
    this(name, members, folder, snapshotEntries, LEAVE_OUT_AFTER);
  }

  RaftConfig(
      String name, List<Peer> members, Path folder, int snapshotEntries, Duration leaveOutAfter) {
    this(name, addressOf(name, members), members, folder, snapshotEntries, leaveOutAfter);
  }

  public static RaftConfig ofArbiter(
      Address address, List<Peer> coordinators, Path folder, int snapshotEntries) {
    return new RaftConfig(ARBITER, address, coordinators, folder, snapshotEntries, LEAVE_OUT_AFTER);
  }

  /** A member, and the address at which it answers the others. */
  public record Peer(String name, Address address) {}

  List<Peer> others() {
    return members.stream().filter(member -> !member.name().equals(name)).toList();
  }

  private static Address addressOf(String name, List<Peer> members) {
    return members.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .orElseThrow()
        .address();
  }

  boolean isArbiter() {
    return name.equals(ARBITER);
  }

  boolean isAlone() {
    return members.size() == 1;
  }
}
