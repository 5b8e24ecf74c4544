package io.tallow.coordinator;

import io.tallow.model.version.VersionRange;
import io.tallow.procedure.Limits;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import java.time.Duration;
import java.util.List;

/**
 * A coordinator's settings. They should be the same on all coordinators, apart from {@code self}.
 *
 * @param self its name is its name in the consensus group too
 * @param coordinators all of them, this one included
 * @param copies how many hosts hold each object and sealed log segment
 * @param logQuorum for open segments, when there are three copies
 * @param silence how long a process may be silent before it is given up; a whole host gets 5/7
 * @param defaultRegions the regions of a table that states no count, or 0 to suit the cluster
 * @param autoBalance whether regions are moved and split without being asked
 * @param heapBytes the heap that is this coordinator's own
 * @param deputiesAlways whether a single cell has a deputy too. That only adds a hop, and is for
 *     tests: see journal/deputies-watch.md.
 * @param onOneMachine whether all hosts are labels on this machine, and so have one clock
 */
public record CoordinatorConfig(
    NodeIdentity self,
    List<Address> coordinators,
    int copies,
    LogQuorum logQuorum,
    Duration silence,
    int defaultRegions,
    boolean autoBalance,
    Limits limits,
    VersionRange versions,
    String clusterId,
    long heapBytes,
    boolean deputiesAlways,
    boolean onOneMachine) {

  public static final Duration DEFAULT_KEEP_RESULTS = Limits.DEFAULT.keepResults();

  /** Longer than a full collection of a busy heap. */
  private static final Duration DEFAULT_SILENCE = Duration.ofMillis(700);

  public static CoordinatorConfig of(NodeIdentity self, List<Address> coordinators, int copies) {
    return new CoordinatorConfig(
        self,
        List.copyOf(coordinators),
        copies,
        LogQuorum.THREE_OF_FOUR,
        DEFAULT_SILENCE,
        0,
        true,
        Limits.DEFAULT,
        VersionRange.OF_THIS_BUILD,
        "",
        Runtime.getRuntime().maxMemory(),
        false,
        false);
  }

  public CoordinatorConfig withLogQuorum(LogQuorum quorum) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        quorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withSilence(Duration duration) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        duration,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withDefaultRegions(int count) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        count,
        autoBalance,
        limits,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withAutoBalance(boolean on) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        on,
        limits,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withKeepResults(Duration duration) {
    Limits changed = limits.withKeepResults(duration);
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        changed,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withVersions(VersionRange spoken) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        spoken,
        clusterId,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withClusterId(String id) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        id,
        heapBytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withHeapBytes(long bytes) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        clusterId,
        bytes,
        deputiesAlways,
        onOneMachine);
  }

  public CoordinatorConfig withDeputiesAlways(boolean on) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        clusterId,
        heapBytes,
        on,
        onOneMachine);
  }

  public CoordinatorConfig withOneMachine(boolean on) {
    return new CoordinatorConfig(
        self,
        coordinators,
        copies,
        logQuorum,
        silence,
        defaultRegions,
        autoBalance,
        limits,
        versions,
        clusterId,
        heapBytes,
        deputiesAlways,
        on);
  }

  /** The fewest copies that anything is written with (S11). */
  public int fewestCopies() {
    return Math.min(copies, 2);
  }
}
