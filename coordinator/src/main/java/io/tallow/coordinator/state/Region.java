package io.tallow.coordinator.state;

import io.tallow.model.KeyRange;
import io.tallow.model.version.Since;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key range of one table.
 *
 * @param hidden true while a procedure prepares it; gateways then know nothing of it
 * @param home the storage node that a failover took it from, until it is back there
 * @param ancestor its {@link #origin()}, or 0 if that is itself
 * @param lack what an accepted loss could not find for it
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
    @Since(4) @Nullable RewriteTry flush,
    @Since(4) @Nullable RewriteTry compaction,
    @Since(4) long ancestor,
    @Since(4) @Nullable Lack lack) {

  @Since(4)
  public enum Lack {
    /** They may be in any folder that lacks a table. */
    ROWS,
    /** It only keeps a folder on the disks, while a visible region lacks rows. */
    TABLE
  }

  /** Regions of one group hold the same devices, so one request tends to touch them all. */
  public record Group(long databaseId, long firstKey) {}

  public long lease() {
    return tenure.lease();
  }

  /** The earliest region that it is known to be a part of. It stays under UNDROP. */
  public long origin() {
    return ancestor == 0 ? id : ancestor;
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

  public boolean isRefused() {
    return RegionSpec.REFUSED.equals(contents.manifest());
  }

  public Group group() {
    return new Group(databaseId, range.first());
  }

  /** The region under its next owner, if this one's log ends at {@code logEnd}. */
  Region handedOver(Lease owner, long logEnd, long newLease, long index) {
    return with(contentsLeftBy(owner, logEnd)).with(tenure.passedTo(newLease, index));
  }

  /** What a child of a lost split must replay. Its last span ends where the owner's log will. */
  public List<Span> logsForLostChild(Lease owner) {
    return contents.inherit(id, contentsLeftBy(owner, Segment.OPEN)).replay();
  }

  Contents contentsLeftBy(Lease owner, long logEnd) {
    long first = Math.max(contents.flushedBefore(), owner.flushedBefore());
    Contents left = contents.handOver(new Span(owner.id(), epoch(), first, logEnd, 0, false));
    return tenure.skippedEpochs() == 0 ? left : left.afterLostChanges(logEnd);
  }

  /** Whether owners were lost in its flushes, so that the next has to wait. */
  public boolean isFlushHeld() {
    return flush != null && !flush.begun() && flush.losses() >= RewriteTry.LOSSES_BEFORE_A_HOLD;
  }

  /** The record of a hold outlasts the hold, until an owner asks to flush again. */
  public boolean isFlushHeldAt(long wallMillis) {
    return isFlushHeld() && flush != null && wallMillis < flush.heldUntilMillis();
  }

  /** Whether its owner lacks the memory to open it without that flush. */
  public boolean awaitsHeldFlush() {
    return isFlushHeld() && flush != null && flush.lease() == lease() && tenure.confirmedAt() == 0;
  }

  Region with(Tenure newTenure) {
    return with(newTenure, contents, home, flush, compaction);
  }

  Region with(Contents newContents) {
    return with(tenure, newContents, home, flush, compaction);
  }

  Region withHome(@Nullable String node) {
    return with(tenure, contents, node, flush, compaction);
  }

  Region withTry(boolean isFlush, @Nullable RewriteTry latest) {
    return with(tenure, contents, home, isFlush ? latest : flush, isFlush ? compaction : latest);
  }

  Region hiddenIn(long newTableId) {
    return filed(databaseId, newTableId, true, lack);
  }

  Region keptBy(Region other) {
    return filed(other.databaseId, other.tableId, true, lack);
  }

  Region lacking(@Nullable Lack what) {
    return filed(databaseId, tableId, hidden, what);
  }

  Region shown() {
    return filed(databaseId, tableId, false, lack);
  }

  private Region with(
      Tenure tenure,
      Contents contents,
      @Nullable String home,
      @Nullable RewriteTry flush,
      @Nullable RewriteTry compaction) {
    return new Region(
        id,
        databaseId,
        tableId,
        range,
        hidden,
        tenure,
        contents,
        home,
        flush,
        compaction,
        ancestor,
        lack);
  }

  private Region filed(long databaseId, long tableId, boolean hidden, @Nullable Lack lack) {
    return new Region(
        id,
        databaseId,
        tableId,
        range,
        hidden,
        tenure,
        contents,
        home,
        flush,
        compaction,
        ancestor,
        lack);
  }
}
