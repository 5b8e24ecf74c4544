package io.tallow.wire;

import io.tallow.model.KeyRange;
import io.tallow.model.version.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the system tables. */
public final class Reports {
  private Reports() {}

  /**
   * {@code rackRisks} say why the loss of a rack might not be survived, and {@code
   * secondFailureRisks} why two failures at once might not.
   */
  public record Nodes(
      List<Node> nodes,
      @Since(value = 3, hint = true) @Nullable List<String> rackRisks,
      @Since(value = 5, hint = true) @Nullable List<String> secondFailureRisks,
      @Since(value = 6, hint = true) @Nullable Clock clock,
      @Since(value = 6, hint = true) @Nullable Archive archive)
      implements SharedReply {}

  /**
   * The cluster's archive, while it runs.
   *
   * @param fromMillis the oldest checkpoint of its history, or 0 while it has none
   * @param lagMillis the age of the latest, or else of the archive
   * @param otherClaims nothing is pruned while there are any
   */
  @Since(value = 6, hint = true)
  public record Archive(
      String folder,
      String history,
      long keepMillis,
      long fromMillis,
      long toMillis,
      long lagMillis,
      List<String> otherClaims,
      String activity,
      @Nullable String error,
      ArchiveState.@Nullable HandOver handOver,
      @Since(value = 7, hint = true) ArchiveState.@Nullable Gap lastGap) {}

  /**
   * The cluster's time, by which rows expire, beside what the hosts' clocks say.
   *
   * @param remark if the two differ, what that means and what to do
   */
  @Since(value = 6, hint = true)
  public record Clock(long clusterNanos, long clockNanos, @Nullable String remark) {
    /** It is negative if the clock is behind. */
    public long lagNanos() {
      return clockNanos - clusterNanos;
    }
  }

  /**
   * A node.
   *
   * @param state up, catching_up, unhealthy, draining, drained or down
   * @param regions those that a storage node owns, or that a disk node holds
   * @param lease a storage node's live lease, or 0
   * @param missingCopies the objects and segments that a disk node lacks; if it is down, its
   *     regions
   * @param health healthy, probation, suspect, starved, slow, cut_off or dead: the node's or its
   *     host's
   * @param doubt why it is not healthy
   * @param complete whether it is a sound disk node that has all its copies
   * @param soleLogs the logs with entries that no other complete disk node is sure to have
   */
  public record Node(
      String node,
      Role role,
      String host,
      Address address,
      String state,
      boolean isLeader,
      int regions,
      long lease,
      long silentMillis,
      int missingCopies,
      String health,
      @Nullable String doubt,
      @Since(value = 3, hint = true) @Nullable String rack,
      @Since(value = 5, hint = true) boolean complete,
      @Since(value = 5, hint = true) int soleLogs) {}

  /** Regions, or else their counts. A leader of an earlier release always gives the regions. */
  public record Regions(
      List<Region> regions, @Since(value = 5, hint = true) @Nullable List<RegionCount> counts)
      implements SharedReply {
    public List<RegionCount> counted() {
      return counts != null
          ? counts
          : RegionCount.sums(
              regions.stream().map(region -> new RegionCount(region.node(), region.state(), 1)));
    }

    /** The same regions, with the open ones as unavailable. */
    public Regions withNoneOpen() {
      return new Regions(
          regions.stream().map(Region::closed).toList(),
          counts == null ? null : RegionCount.sums(counts.stream().map(RegionCount::closed)));
    }
  }

  /** How many regions have this node and state. */
  @Since(5)
  public record RegionCount(@Nullable String node, String state, int regions) {
    /** Adds up those with the same node and state. */
    public static List<RegionCount> sums(Stream<RegionCount> parts) {
      Map<RegionCount, Integer> sums = new LinkedHashMap<>();
      parts.forEach(part -> sums.merge(part.with(0), part.regions, Integer::sum));
      return sums.entrySet().stream().map(sum -> sum.getKey().with(sum.getValue())).toList();
    }

    private RegionCount with(int count) {
      return new RegionCount(node, state, count);
    }

    private RegionCount closed() {
      return new RegionCount(node, closedState(state), regions);
    }
  }

  /**
   * A region.
   *
   * @param state open, opening, releasing, failing_over, or unavailable while its owner is silent
   *     or cannot write
   * @param schemaVersion the table's version, which an open region has unless a change is pending
   * @param isRefused it stays opening, since an accepted loss could not prove its rows
   */
  public record Region(
      String database,
      String table,
      long regionId,
      @Nullable String node,
      long epoch,
      String state,
      KeyRange range,
      long schemaVersion,
      boolean changePending,
      List<String> disks,
      @Since(value = 6, hint = true) boolean isRefused) {
    private Region closed() {
      return new Region(
          database,
          table,
          regionId,
          node,
          epoch,
          closedState(state),
          range,
          schemaVersion,
          changePending,
          disks,
          isRefused);
    }
  }

  private static String closedState(String state) {
    return state.equals("open") ? "unavailable" : state;
  }

  /** {@code nowMillis} is on the leader's clock, like the procedures' times. */
  public record Procedures(
      List<Procedure> procedures, List<Lock> locks, List<Hold> holds, long nowMillis)
      implements SharedReply {}

  /**
   * A procedure.
   *
   * @param target what it acts on, such as {@code north.turbines} or {@code region 17}
   * @param state queued, running, succeeded, failed or rolled_back
   * @param parent the procedure that waits for it, or 0
   * @param finishedAtMillis 0 until it has finished
   */
  public record Procedure(
      long id,
      String type,
      @Nullable String database,
      String target,
      String state,
      String step,
      @Nullable String waitingFor,
      @Nullable String error,
      long parent,
      List<Step> steps,
      long finishedAtMillis) {}

  /** When a procedure reached a step. The first one's time is that of its submission. */
  public record Step(String name, long startedAtMillis) {}

  /** One procedure's request for one lock. The mode is shared or exclusive. */
  public record Lock(String name, String mode, long procedureId, boolean granted) {}

  public record Hold(String step, @Nullable String database) {}

  /** The latest first. {@code nowMillis} is on the leader's clock. */
  public record Failovers(List<Failover> failovers, long nowMillis) implements SharedReply {}

  /**
   * The loss of one lease.
   *
   * @param silentMillis how long no leader had had an answer from the node when it was given up
   * @param finishedAtMillis when the last of its regions served again, or 0 until then
   * @param silenceKnown false if that leader never heard the node, so that it could only estimate
   */
  public record Failover(
      long lease,
      String node,
      String host,
      String cause,
      int regions,
      long silentMillis,
      long startedAtMillis,
      long finishedAtMillis,
      @Since(value = 4, hint = true) boolean silenceKnown) {
    /** So far, if it has not finished. Two leaders' clocks may disagree. */
    public long recoveryMillis(long nowMillis) {
      return Math.max(0, (finishedAtMillis == 0 ? nowMillis : finishedAtMillis) - startedAtMillis);
    }

    public Failover finishedAt(long millis) {
      return new Failover(
          lease, node, host, cause, regions, silentMillis, startedAtMillis, millis, silenceKnown);
    }
  }

  public record DroppedTables(List<DroppedTable> tables) {}

  /** What UNDROP can bring back. */
  public record DroppedTable(
      String database,
      String table,
      boolean truncated,
      long atNanos,
      long untilNanos,
      int regions,
      @Since(value = 3, hint = true) @Nullable Long bytes) {}

  /** The oldest first. A folder holds either backups or an archive's histories. */
  public record Backups(
      List<Backup> backups, @Since(value = 6, hint = true) @Nullable List<History> histories) {}

  /** One cluster's rounds. Between two of its stretches lies a gap without checkpoints. */
  @Since(value = 6, hint = true)
  public record History(String id, boolean claimed, List<Stretch> stretches) {}

  /** {@code isDamaged} if a file that some of its moments need was found missing or damaged. */
  @Since(value = 6, hint = true)
  public record Stretch(
      long fromMillis, long toMillis, @Since(value = 7, hint = true) boolean isDamaged) {}

  /** A complete backup. One of 0.1.0 has the time 0. */
  public record Backup(
      int number, long startedAtMillis, boolean wholeCluster, List<String> databases, int tables) {
    /** One whose header cannot be read. No sound backup is of one database and names none. */
    public static Backup damaged(int number) {
      return new Backup(number, 0, false, List.of(), 0);
    }
  }
}
