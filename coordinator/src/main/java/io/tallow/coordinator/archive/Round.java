package io.tallow.coordinator.archive;

import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.model.version.Since;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Codec;
import io.tallow.wire.LeaderTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one round adds to its history. The checkpoint before each of its entries that has a cut can
 * be restored, and so can the one after the last, which is the round's own.
 *
 * @param millis the moment of its own checkpoint
 * @param cut where that cuts the logs
 * @param previousMillis that of the round before it, which it thus names
 * @param firstStamp that of the round before it, or 0 if a gap lies between them. It then has no
 *     entries.
 * @param entries of the Raft log
 * @param holdings the manifests and log pieces that are new, and how far each log is archived
 * @param base only for the first round of a chain
 */
@Since(6)
public record Round(
    int format,
    long number,
    long stamp,
    long millis,
    LeaderTime cut,
    long previousMillis,
    long firstStamp,
    List<byte[]> entries,
    Holdings.Image holdings,
    @Nullable Base base) {
  static final int FORMAT = 1;

  /** The files with the whole catalog and all the holdings, as of the round's own checkpoint. */
  @Since(6)
  record Base(String catalog, String holdings, String clusterId) {}

  boolean followsAGap() {
    return firstStamp == 0;
  }

  ArchiveState lastArchiveState() {
    for (byte[] entry : entries.reversed()) {
      for (Change change : Codec.decode(entry, Entry.class).changes().reversed()) {
        if (change instanceof Change.ArchiveSet(ArchiveState archive)) {
          return archive;
        }
      }
    }
    throw new IllegalStateException("round " + number + " lacks the commit of the one before it");
  }
}
