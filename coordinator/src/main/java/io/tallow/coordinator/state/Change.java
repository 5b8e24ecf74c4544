package io.tallow.coordinator.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.Alert;
import io.tallow.model.ChangeScope;
import io.tallow.model.Database;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.StatementTry;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Reports;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.TableRevision;
import io.tallow.wire.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the {@link ClusterState}, as it is stored in the Raft log. The leader has checked it,
 * so applying it never fails.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Change {

  /** A node has started, for the first time or again. */
  record NodeJoined(NodeIdentity node) implements Change {}

  record BuildReported(Build build) implements Change {}

  /** {@code founding}: the cluster is new, and rises further once all its coordinators can. */
  record VersionRaised(int version, @Since(value = 3, hint = true) boolean founding)
      implements Change {
    public VersionRaised(int version) {
      this(version, false);
    }
  }

  /** Ids and indexes go on from here. Epochs, versions and column ids skip too, past lost ones. */
  @Since(4)
  record HistorySkipped(long to) implements Change {}

  /** The last change of a salvage, which is due until the state is of its log's era (S15). */
  @Since(7)
  record Salvaged(long era) implements Change {}

  @Since(3)
  record StatementTried(StatementKeys.Key key, StatementTry attempt) implements Change {}

  @Since(3)
  record StatementKeysAged() implements Change {}

  @Since(5)
  record KeySpent(SpentKeys.Key key) implements Change {}

  /** Replaces all the locks of one connection. */
  @Since(5)
  record LocksSet(LockTable.Holding holding) implements Change {}

  /** {@code lagNanos}: how far its date is ahead of the time by which old records expire. */
  @Since(5)
  record ChangeRecorded(RecordedChange change, @Since(value = 6, hint = true) long lagNanos)
      implements Change {}

  @Since(5)
  record RecordedChangeFailed(long procedureId, String error) implements Change {}

  record NodeDraining(String node, boolean draining) implements Change {}

  @Since(3)
  record CellAssigned(String node, int cell) implements Change {}

  record NodeRemoved(String node) implements Change {}

  /** See {@link MissedCopies}. */
  @Since(5)
  record CopiesMissed(List<String> disks) implements Change {}

  record LeaseGranted(long id, String node, long attempt, int mostRegions) implements Change {}

  record LeaseRevoked(long id) implements Change {}

  /** Gives a log the withdrawn segments that a lone coordinator's older folder did not know. */
  @Since(5)
  record SegmentsSet(long lease, List<Segment> segments) implements Change {}

  /** Adds a failover to the history, or replaces the one of the same lease. */
  record FailoverNoted(Reports.Failover failover) implements Change {}

  /** The log is fenced. {@code last} replaces its open segment, if it had one (S12). */
  record LeaseSealed(long id, @Nullable Segment last) implements Change {}

  /** Seals the open segment where this one begins (S11). */
  record SegmentOpened(Segment segment) implements Change {}

  record SegmentReplicasSet(long lease, long segmentId, List<NodeIdentity> replicas)
      implements Change {}

  record LogFlushed(long lease, long beforeEntry) implements Change {}

  record DatabaseSet(Database database) implements Change {}

  /** Takes the database's tables, tokens and alerts with it. */
  record DatabaseRemoved(long id) implements Change {}

  record TokenAdded(Token token) implements Change {}

  record TokenRemoved(long id) implements Change {}

  @Since(6)
  record AlertSet(Alert alert) implements Change {}

  @Since(6)
  record AlertRemoved(long id) implements Change {}

  /** Adds a hidden table. */
  record TablePrepared(TableSchema schema) implements Change {}

  record TableShown(long id) implements Change {}

  record TableMarked(
      long id, RegionSpec.Mark mark, @Since(value = 3, hint = true) @Nullable ChangeScope pending)
      implements Change {
    public TableMarked(long id, RegionSpec.Mark mark) {
      this(id, mark, null);
    }
  }

  /** Commits a table's next version, and removes its mark. */
  record TableAltered(TableSchema schema) implements Change {}

  /** The same, as a difference. */
  @Since(3)
  record TableRevised(TableRevision revision) implements Change {}

  record TableTruncated(long id) implements Change {}

  /** Gives a delete or an update its id. */
  @Since(5)
  record CorrectionBegun(long id) implements Change {}

  /** A delete or an update has committed, or has now taken effect in every region. */
  @Since(5)
  record CorrectionCounted(long tableId, @Since(value = 6, hint = true) long passedOverAt)
      implements Change {}

  /** Changes only the index, which becomes the stamp of a checkpoint (S26). */
  @Since(6)
  record CheckpointTaken() implements Change {}

  @Since(6)
  record ArchiveSet(ArchiveState archive) implements Change {}

  /** Adds or updates a table that keeps regions for UNDROP. */
  record TableKept(TableSchema schema, Dropped dropped) implements Change {}

  /** Takes the table's regions with it. */
  record TableRemoved(long id) implements Change {}

  /** Adds an empty, hidden region. */
  record RegionPrepared(
      long id,
      long tableId,
      KeyRange range,
      long lease,
      List<String> disks,
      @Since(4) long ancestor)
      implements Change {
    public RegionPrepared(long id, long tableId, KeyRange range, long lease, List<String> disks) {
      this(id, tableId, range, lease, disks, 0);
    }
  }

  @Since(4)
  record LackFound(long regionId, Region.Lack lack) implements Change {}

  /**
   * Gives a region without an owner its first, and the manifest that was put in its folder.
   *
   * @param replay for the child of a lost split, what its parent may not have flushed
   */
  record RegionFilled(
      long id,
      @Nullable ObjectName manifest,
      long lease,
      long epoch,
      @Since(value = 5, hint = true) @Nullable List<Span> replay)
      implements Change {
    public RegionFilled(long id, @Nullable ObjectName manifest, long lease, long epoch) {
      this(id, manifest, lease, epoch, null);
    }
  }

  record RegionShown(long id) implements Change {}

  /** Hides a region, and gives it to another table. */
  record RegionTransferred(long id, long tableId) implements Change {}

  /** Leaves a region without an owner. It was released, and its manifest holds all its rows. */
  record RegionParked(long id) implements Change {}

  record RegionRemoved(long id) implements Change {}

  /** Orders the owner to release the region. {@code successor} is the lease that gets it, or 0. */
  record RegionReleasing(long id, @Since(5) long successor) implements Change {
    public RegionReleasing(long id) {
      this(id, 0);
    }
  }

  /** Orders the owner to release a region for good, and promises each child to a lease. */
  @Since(5)
  record RegionSplitting(long id, List<Long> children, List<Long> successors) implements Change {}

  /** Gives a region to a lease, under the next epoch. Its last owner has let go of it (S8). */
  record RegionAssigned(long id, long lease) implements Change {}

  record HeirNamed(long regionId, long lease) implements Change {}

  record RegionPlaced(long id, List<String> disks) implements Change {}

  /** A flush, or a compaction if {@code flushedBefore} is null (S14). */
  record ManifestCommitted(long regionId, ObjectName manifest, @Nullable Long flushedBefore)
      implements Change {}

  /** It is forgotten when a manifest of that kind is committed. */
  @Since(4)
  record RewriteTried(long regionId, boolean isFlush, RewriteTry latest) implements Change {}

  record RegionConfirmed(StorageRequest.RegionStatus status) implements Change {}

  /** Gives regions their present orders anew, since they have not confirmed their table's. */
  @Since(5)
  record RegionsReordered(List<Long> ids) implements Change {}

  /**
   * Each region has confirmed the table's mark and version, or has later orders of its own (S7).
   */
  @Since(5)
  record TableConfirmed(long id) implements Change {}

  record ClosureConfirmed(long lease, long regionId) implements Change {}
}
