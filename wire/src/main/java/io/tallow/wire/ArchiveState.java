package io.tallow.wire;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinators agree on about the cluster's archive (S27).
 *
 * @param history names the folder of this cluster's rounds
 * @param head its latest round, or null before the first
 * @param origin where the cluster's rounds ended before it began this history
 */
@Since(6)
public record ArchiveState(
    String folder,
    String history,
    long keepMillis,
    boolean isRunning,
    long startedAtMillis,
    @Nullable Head head,
    @Nullable Head origin,
    List<Floor> floors,
    @Nullable HandOver handOver) {
  /**
   * A round that has committed. Rounds count up from 1 in each history.
   *
   * @param sequence that of the last Raft entry in its checkpoint
   * @param chain the name of its chain's folder
   * @param file what its marker names
   * @param previousMillis the moment of the round before it, whose marker is known to be written
   * @param chainBytes of the Raft entries in its chain so far
   * @param lastGap the latest in its history
   */
  @Since(6)
  public record Head(
      String history,
      long round,
      long stamp,
      long sequence,
      long millis,
      String chain,
      String file,
      long previousMillis,
      @Since(value = 7, hint = true) long chainBytes,
      @Since(value = 7, hint = true) @Nullable Gap lastGap) {}

  /** The moments of the rounds on either side, and why there are none in between. */
  @Since(value = 7, hint = true)
  public record Gap(long fromMillis, long toMillis, String cause) {}

  /** The oldest round of a history that is kept, and its moment. */
  @Since(6)
  public record Floor(String history, long round, long millis) {}

  /**
   * A hand-over that has not been cancelled (S30). No other has its number.
   *
   * @param tries how many tries to cancel it have begun to write to the archive
   * @param voidTries how many of those began before it was last asked for, and cannot succeed now
   * @param priorRound the archive's last round before it began
   * @param priorHistory the history of that round, since another may begin meanwhile
   */
  @Since(value = 6, hint = true)
  public record HandOver(
      long number,
      Phase phase,
      @Since(value = 7, hint = true) int tries,
      @Since(value = 7, hint = true) int voidTries,
      @Since(value = 7, hint = true) long priorRound,
      @Since(value = 7, hint = true) @Nullable String priorHistory) {
    public HandOver in(Phase next) {
      return new HandOver(number, next, tries, voidTries, priorRound, priorHistory);
    }

    public HandOver withAnotherTry() {
      return new HandOver(number, phase, tries + 1, voidTries, priorRound, priorHistory);
    }

    public HandOver askedForAgain() {
      return new HandOver(number, phase, tries, tries, priorRound, priorHistory);
    }
  }

  @Since(value = 6, hint = true)
  public enum Phase {
    REFUSES_STATEMENTS,
    REFUSES_WRITES_TOO,
    /** The archive has all that was acknowledged. */
    COMPLETE
  }

  public static TallowException handedOver() {
    return new TallowException(
        ErrorCode.HANDED_OVER,
        "this cluster hands over to another site; use that site, or run tallow archive hand-over --cancel");
  }

  public static ArchiveState stopped(String folder, String history) {
    return new ArchiveState(folder, history, 0, false, 0, null, null, List.of(), null);
  }

  public ArchiveState running(long keep, long nowMillis) {
    return new ArchiveState(
        folder,
        history,
        keep,
        true,
        isRunning ? startedAtMillis : nowMillis,
        head,
        origin,
        floors,
        handOver);
  }

  public ArchiveState stopped() {
    return new ArchiveState(folder, history, keepMillis, false, 0, head, origin, floors, handOver);
  }

  /** For a cluster that may no longer be the only one with its past. */
  public ArchiveState forked(String newHistory) {
    return new ArchiveState(
        folder,
        newHistory,
        keepMillis,
        isRunning,
        startedAtMillis,
        null,
        head == null ? origin : head,
        floors,
        handOver);
  }

  public ArchiveState after(Head next) {
    var later =
        new ArchiveState(
            folder, history, keepMillis, isRunning, startedAtMillis, next, null, floors, handOver);
    return head == null ? later.with(new Floor(history, next.round, next.millis)) : later;
  }

  public ArchiveState with(Floor floor) {
    List<Floor> raised =
        Stream.concat(
                floors.stream().filter(each -> !each.history.equals(floor.history)),
                Stream.of(floor))
            .toList();
    return new ArchiveState(
        folder, history, keepMillis, isRunning, startedAtMillis, head, origin, raised, handOver);
  }

  public ArchiveState handingOver(@Nullable HandOver other) {
    return new ArchiveState(
        folder, history, keepMillis, isRunning, startedAtMillis, head, origin, floors, other);
  }

  public boolean refusesWrites() {
    return handOver != null && handOver.phase != Phase.REFUSES_STATEMENTS;
  }

  /** Another site may have taken writes since, so this one's rows may be stale. */
  public boolean refusesQueries() {
    return handOver != null && handOver.phase == Phase.COMPLETE;
  }

  public Floor floorOf(String anyHistory) {
    return floors.stream()
        .filter(each -> each.history.equals(anyHistory))
        .findAny()
        .orElse(new Floor(anyHistory, 0, 0));
  }

  public long nextRound() {
    return head == null ? 1 : head.round + 1;
  }
}
