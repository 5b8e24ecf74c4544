package io.tallow.coordinator.state;

import io.tallow.model.KeyRange;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * A key range of one table.
 *
 * @param hidden true while a procedure prepares it; gateways then know nothing of it
 * @param home the storage node that a failover took it from, until it is back there
 */
public record Region(
    long id,
    long databaseId,
    long tableId,
    KeyRange range,
    boolean hidden,
    Tenure tenure,
    Contents contents,
    @Since(3) @Nullable String home,
    @Since(RewriteTry.SINCE) @Nullable RewriteTry flush,
    @Since(RewriteTry.SINCE) @Nullable RewriteTry compaction) {

  /** Regions of one group hold the same devices, so one request tends to touch them all. */
  public record Group(long databaseId, long firstKey) {}

  public long lease() {
    return tenure.lease();
  }

  public long heir() {
    return tenure.heir();
  }

  public long epoch() {
    return tenure.epoch();
  }

  /** Whether its owner has yet to open it from earlier owners' logs. */
  public boolean isReplaying() {
    return tenure.confirmedAt() == 0 && !contents.replay().isEmpty();
  }

  public Group group() {
    return new Group(databaseId, range.first());
  }

  /** The region under its next owner, if this one's log ends at {@code logEnd}. */
  Region handedOver(Lease owner, long logEnd, long newLease, long index) {
    long first = Math.max(contents.flushedBefore(), owner.flushedBefore());
    return with(contents.handOver(new Span(owner.id(), epoch(), first, logEnd)))
        .with(Tenure.begin(newLease, tenure.nextEpoch(), index));
  }

  Region with(Tenure newTenure) {
    return new Region(
        id, databaseId, tableId, range, hidden, newTenure, contents, home, flush, compaction);
  }

  Region with(Contents newContents) {
    return new Region(
        id, databaseId, tableId, range, hidden, tenure, newContents, home, flush, compaction);
  }

  Region withHome(@Nullable String node) {
    return new Region(
        id, databaseId, tableId, range, hidden, tenure, contents, node, flush, compaction);
  }

  Region withTry(boolean isFlush, @Nullable RewriteTry latest) {
    return isFlush
        ? new Region(
            id, databaseId, tableId, range, hidden, tenure, contents, home, latest, compaction)
        : new Region(id, databaseId, tableId, range, hidden, tenure, contents, home, flush, latest);
  }

  Region hiddenIn(long newTableId) {
    return new Region(
        id, databaseId, newTableId, range, true, tenure, contents, home, flush, compaction);
  }

  Region shown() {
    return new Region(
        id, databaseId, tableId, range, false, tenure, contents, home, flush, compaction);
  }
}
