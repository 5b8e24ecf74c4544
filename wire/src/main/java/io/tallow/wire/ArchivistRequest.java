package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader has another coordinator do for it, so that archives cost the leader little. */
public sealed interface ArchivistRequest<R> extends Request<R> {
  @Override
  default boolean bulk() {
    return !(this instanceof RunRounds);
  }

  /**
   * Makes the receiver the archivist for the next few seconds.
   *
   * @param keptFromMillis an archivist of 0.6.0 may delete earlier checkpoints
   * @param mayLeaveGap false while another coordinator may still have the entries since the last
   *     round
   */
  @Since(6)
  record RunRounds(String history, long keptFromMillis, boolean mayLeaveGap)
      implements ArchivistRequest<Progress> {}

  /**
   * How the archivist is doing.
   *
   * @param index that of its catalog
   * @param publishedMillis the moment of the latest round that it has published, or 0
   * @param takenRound the number of the next round, if another cluster has written or pruned it
   * @param checkedStamp that of the latest round whose files have all been found sound, or 0
   */
  @Since(6)
  record Progress(
      long index,
      long publishedMillis,
      List<String> otherClaims,
      String activity,
      @Nullable String error,
      Stance stance,
      @Since(value = 7, hint = true) long takenRound,
      @Since(value = 7, hint = true) long checkedStamp) {
    public static Progress starting(long index) {
      return new Progress(index, 0, List.of(), "starting", null, Stance.GOES_ON, 0, 0);
    }
  }

  /** Whether the archivist has given up, so that another coordinator should try, and why. */
  @Since(6)
  enum Stance {
    GOES_ON,
    /** It cannot reach the folder or some node. */
    IS_STUCK,
    /** It reaches the folder, but lacks the entries since the last round, or misses that round. */
    WOULD_LEAVE_GAP
  }

  /** {@code ownHistory} is null unless the cluster's archive is in that folder. */
  @Since(6)
  record FindPoint(String folder, Archived.Wish wish, @Nullable String ownHistory)
      implements ArchivistRequest<Archived.Point> {}

  /** Gives a checkpoint's databases and tokens, encoded as the header of a backup. */
  @Since(6)
  record ReadArchivedHeader(String folder, Archived.Point point)
      implements ArchivistRequest<byte[]> {}

  /** Gives its tables from number {@code first} up to {@code end}, encoded as a backup's. */
  @Since(6)
  record ReadArchivedTables(String folder, Archived.Point point, int first, int end)
      implements ArchivistRequest<byte[]> {}
}
