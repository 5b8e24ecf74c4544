package io.tallow.wire;

import io.tallow.model.ObjectName;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to the coordinators' leader. Each is safe to repeat. */
public sealed interface CoordinatorRequest<R> extends Request<R> {
  /** Announces a disk node or a gateway, at start and whenever no probe has come for a while. */
  record Register(NodeIdentity node) implements CoordinatorRequest<Done> {}

  /**
   * Registers a storage node under a new lease, revoking its last one.
   *
   * @param attempt counts up within one boot; repeating one returns the same lease
   */
  record AcquireLease(NodeIdentity node, long attempt) implements CoordinatorRequest<Lease> {}

  /** A lease, and the Raft index at which it was granted. Its log has no segment yet. */
  record Lease(long id, long index) {}

  /**
   * Seals a lease's open segment and opens the next, in one entry (S11). If {@code previous} is
   * already sealed by such a request, the reply is the segment that followed it.
   *
   * @param previous the open segment's id, or 0 for the lease's first segment
   * @param endEntry one past the last acknowledged entry
   * @param avoid the names of disk nodes that failed the writer
   */
  record RollSegment(long lease, long previous, long endEntry, List<String> avoid)
      implements CoordinatorRequest<Rolled> {}

  /** The new segment, or null if the lease is revoked. Too few disks is an UNAVAILABLE error. */
  record Rolled(@Nullable Segment segment) {}

  /**
   * Commits a flush or a compaction (S14). It succeeds again if {@code manifest} is the current
   * one.
   *
   * @param flushedBefore for a flush: the manifest holds all earlier epochs' records, and this
   *     epoch's before this entry. Null for a compaction.
   */
  record CommitManifest(
      long lease,
      long regionId,
      long epoch,
      long placementVersion,
      @Nullable ObjectName previous,
      ObjectName manifest,
      @Nullable Long flushedBefore)
      implements CoordinatorRequest<Committed> {}

  /** A refusal is final. {@code placement} is the current one, or null if the region is gone. */
  record Committed(boolean accepted, @Nullable Placement placement) {}

  /**
   * Says that no region that the lease holds, or has released without yet being told to close it,
   * has an unflushed record before this entry. Idle regions thus pin no log.
   */
  record TrimLog(long lease, long beforeEntry) implements CoordinatorRequest<Done> {}

  /** Asks for the tables' current schemas, linearizably (S6). Dropped tables are left out. */
  record CheckVersions(List<Long> tableIds) implements CoordinatorRequest<Versions> {}

  record Versions(List<TableSchema> schemas) {}

  /**
   * Asks what changed after {@code sinceIndex}, or for everything if that is 0.
   *
   * @param linearizable true: answer through the log, as the check of S5. False: any coordinator
   *     may answer, as soon as something has changed or after {@code waitMillis}; the reply's index
   *     is never below {@code sinceIndex}.
   */
  record FetchCatalog(long sinceIndex, boolean linearizable, int waitMillis)
      implements CoordinatorRequest<CatalogDelta> {}

  /**
   * Runs a schema change, and answers once it is applied everywhere or fails with its error.
   *
   * @param idempotencyKey the client's, or a random one that the gateway keeps across its retries
   */
  record ChangeSchema(SchemaChange change, String idempotencyKey)
      implements CoordinatorRequest<Changed> {}

  /** A catalog at {@code index} or later shows the change. */
  record Changed(long procedureId, long index) {}
}
