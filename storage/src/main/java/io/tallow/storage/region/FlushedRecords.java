package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.FlushMark;
import io.tallow.wire.LogSpan;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a replay after an accepted loss begins, if the manifest is from before 0.5.1 and so
 * has no {@link FlushMark}. Such a manifest names only its latest batches.
 *
 * <p>Only the start of a log is skipped. Once a record is replayed, so are all later ones, since it
 * may have overwritten their rows.
 */
final class FlushedRecords {
  private RecentBatches.@Nullable Flushed lastFlush;
  private boolean hasReplayed;

  /** Takes each record once, in the log's order. */
  boolean skips(RegionStore store, Change change, LogSpan span) {
    if (!hasReplayed) {
      hasReplayed =
          !span.mayBeFlushed()
              || store.section(Section.FLUSH_MARK).length > 0
              || !isFlushed(store, change, span);
    }
    return !hasReplayed;
  }

  private boolean isFlushed(RegionStore store, Change change, LogSpan span) {
    if (lastFlush == null) {
      lastFlush = new RecentBatches.Flushed(store.section(Section.RECENT_BATCHES));
    }
    // A parent flushes just before it splits, so its records without an id count as flushed.
    return lastFlush.holds(change, span.epoch()) || (change.id() == null && span.ancestor() != 0);
  }
}
