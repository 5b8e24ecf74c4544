package io.tallow.wire;

import io.tallow.model.version.Since;
import java.time.Duration;
import java.util.List;

/** A gateway's order about the snapshot that one statement reads and corrects (S20). */
@Since(5)
public record SnapshotOrder(
    long id,
    Action action,
    List<StorageRequest.Target> regions,
    long correctedTableId,
    String tenant) {
  /** An owner ends a pause by itself after this long, and then refuses the snapshot. */
  public static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

  /** What the owner is to do. */
  public enum Action {
    /** Lets new writes wait, so that several owners' snapshots are of one moment. */
    PAUSE,
    /** Takes the snapshot if the pause still lasts, and ends the pause. */
    TAKE_PAUSED,
    /** Takes the snapshot of tables that have no other owner. */
    TAKE,
    DROP,
    /** No owner follows it. See {@code ReleaseQuestion}. */
    @Since(6)
    TELL_RELEASE
  }
}
