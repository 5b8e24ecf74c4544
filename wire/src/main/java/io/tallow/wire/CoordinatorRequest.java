package io.tallow.wire;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.SchemaChange;
import io.tallow.model.StatementTry;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to the coordinators' leader. Each is safe to repeat. */
public sealed interface CoordinatorRequest<R> extends Request<R> {
  /** The node that a request asks to have admitted, if it is such a request. */
  static @Nullable NodeIdentity joinerOf(Request<?> request) {
    return switch (request) {
      case Register r -> r.node();
      case AcquireLease r -> r.node();
      default -> null;
    };
  }

  /** Lets operators' requests be declared in a file of their own. */
  sealed interface Administrative<R> extends CoordinatorRequest<R> permits AdminRequest {}

  /**
   * Announces a disk node or a gateway, at start and whenever no probe has come for a while. A
   * storage node that has a lease may report its rack with it.
   */
  record Register(
      NodeIdentity node, VersionRange versions, @Since(value = 3, hint = true) long heapBytes)
      implements CoordinatorRequest<Done> {
    public Register(NodeIdentity node, VersionRange versions) {
      this(node, versions, Runtime.getRuntime().maxMemory());
    }

    public Register(NodeIdentity node) {
      this(node, VersionRange.OF_THIS_BUILD);
    }
  }

  /**
   * Registers a storage node under a new lease, revoking its last one.
   *
   * @param attempt counts up within one boot; repeating one returns the same lease
   * @param mostRegions how many its memory can hold, or 0 for any number
   */
  record AcquireLease(
      NodeIdentity node,
      long attempt,
      VersionRange versions,
      int mostRegions,
      @Since(value = 3, hint = true) long heapBytes)
      implements CoordinatorRequest<Lease> {
    public AcquireLease(NodeIdentity node, long attempt, VersionRange versions, int mostRegions) {
      this(node, attempt, versions, mostRegions, Runtime.getRuntime().maxMemory());
    }

    public AcquireLease(NodeIdentity node, long attempt) {
      this(node, attempt, VersionRange.OF_THIS_BUILD, 0);
    }
  }

  /** Says that a node runs, although its loop is too busy to answer probes. */
  record Busy(String node, long bootId) implements CoordinatorRequest<Done> {}

  /** Other nodes' requests, which a deputy sends together. */
  @Since(6)
  record Gathered(List<CoordinatorRequest<?>> requests)
      implements CoordinatorRequest<GatheredAnswers> {
    /** For how long a sound leader may wait for others to share a Raft entry with them. */
    public static final int HOLD_MILLIS = 100;
  }

  /** A lease, and the Raft index at which it was granted. Its log has no segment yet. */
  record Lease(
      long id,
      long index,
      @Since(6) boolean refusesWrites,
      @Since(value = 7, hint = true) boolean refusesQueries) {
    public Lease(long id, long index, boolean refusesWrites) {
      this(id, index, refusesWrites, false);
    }
  }

  /**
   * Asks which disk nodes a writer's next segment should use. It changes nothing. Too few disks is
   * an UNAVAILABLE error.
   *
   * @param keep the replicas that serve the writer well
   * @param avoid the names of disk nodes that failed the writer
   * @param lease the writer's
   */
  record ChooseDisks(
      List<NodeIdentity> keep, List<String> avoid, @Since(value = 3, hint = true) long lease)
      implements CoordinatorRequest<Disks> {}

  /**
   * Disk nodes on distinct hosts or racks. There are fewer than {@code wanted} while those are
   * down.
   *
   * @param quorum as in {@link Segment}
   * @param notesMisses whether the writer must send {@link NoteMissedCopies}
   */
  record Disks(
      List<NodeIdentity> disks,
      int wanted,
      @Since(5) int quorum,
      @Since(value = 5, hint = true) boolean notesMisses) {
    public Disks(List<NodeIdentity> disks, int wanted, int quorum) {
      this(disks, wanted, quorum, false);
    }

    public Disks(List<NodeIdentity> disks, int wanted) {
      this(disks, wanted, 0);
    }
  }

  /** Seals a lease's open segment where {@code next} begins, and opens that, in one entry (S11). */
  record RollSegment(Segment next, @Since(5) @Nullable Segment withdrawn)
      implements CoordinatorRequest<Rolled> {
    public RollSegment(Segment next) {
      this(next, null);
    }

    /** Returns the new segments in order. Entries that are withdrawn lie before the next. */
    public List<Segment> segments() {
      return withdrawn == null ? List.of(next) : List.of(withdrawn, next);
    }
  }

  /** Only a revoked lease is refused. */
  record Rolled(boolean accepted) {}

  /**
   * Asks before a flush or a compaction in the background, so that the leader knows of it.
   *
   * @param unhurried nothing waits for the rewrite, so its requests may wait to share a Raft entry
   * @param isTakenBack the last one has ended without a commit, so a later loss is not its doing
   */
  record BeginRewrite(
      long lease,
      long regionId,
      boolean isFlush,
      @Since(value = 5, hint = true) boolean unhurried,
      @Since(value = 7, hint = true) boolean isTakenBack)
      implements CoordinatorRequest<Permit> {
    public BeginRewrite(long lease, long regionId, boolean isFlush) {
      this(lease, regionId, isFlush, false);
    }

    public BeginRewrite(long lease, long regionId, boolean isFlush, boolean unhurried) {
      this(lease, regionId, isFlush, unhurried, false);
    }

    public BeginRewrite takenBack() {
      return new BeginRewrite(lease, regionId, isFlush, true, true);
    }
  }

  /**
   * Asks whether a correction that a region has staged by now may be discarded. It may if no
   * unfinished procedure has it, because one that commits ends only after every region has settled
   * (S20).
   *
   * @param correctionId null from an owner of 0.5.0, whose stage any procedure of the database may
   *     have
   */
  @Since(5)
  record DiscardStage(long databaseId, @Since(value = 5, hint = true) @Nullable Long correctionId)
      implements CoordinatorRequest<Permit> {}

  /** A rewrite is refused for a while once such work of that region has outlived several owners. */
  record Permit(boolean granted) {}

  /**
   * Commits a flush or a compaction (S14). It succeeds again if {@code manifest} is the current
   * one.
   *
   * @param flushedBefore for a flush: the manifest holds all earlier epochs' records, and this
   *     epoch's before this entry. Null for a compaction.
   * @param unhurried as in {@link BeginRewrite}
   */
  record CommitManifest(
      long lease,
      long regionId,
      long epoch,
      long placementVersion,
      @Nullable ObjectName previous,
      ObjectName manifest,
      @Nullable Long flushedBefore,
      @Since(value = 5, hint = true) boolean unhurried)
      implements CoordinatorRequest<Committed> {
    public CommitManifest(
        long lease,
        long regionId,
        long epoch,
        long placementVersion,
        @Nullable ObjectName previous,
        ObjectName manifest,
        @Nullable Long flushedBefore) {
      this(lease, regionId, epoch, placementVersion, previous, manifest, flushedBefore, false);
    }
  }

  /**
   * A refusal is final, but an earlier try of the same commit may have been accepted.
   *
   * @param placement the current one, or null if the region is gone
   * @param neverAccepted no try of this commit was accepted, and none can be
   */
  record Committed(
      boolean accepted,
      @Nullable Placement placement,
      @Since(value = 4, hint = true) boolean neverAccepted) {}

  /**
   * Says that no region that the lease holds, or has released without yet being told to close it,
   * has an unflushed record before this entry. Idle regions thus pin no log.
   */
  record TrimLog(long lease, long beforeEntry) implements CoordinatorRequest<Done> {}

  /**
   * Records that these disk nodes have not confirmed an object that they should hold (S14).
   *
   * @param holdUp whether the object lacks its quorum for want of them, so that they need stand-ins
   */
  @Since(5)
  record NoteMissedCopies(List<String> disks, @Since(value = 5, hint = true) boolean holdUp)
      implements CoordinatorRequest<Done> {
    public static final int SINCE = 5;
  }

  /**
   * Asks whether these versions are still their tables' current ones, linearizably (S6). Before
   * cluster version 5, an empty list stands in for {@link TakeTicket}, since every release answers
   * it.
   */
  record CheckVersions(List<TableVersion> known) implements CoordinatorRequest<Versions> {}

  record TableVersion(long tableId, long version) {}

  /**
   * The ids of the tables that have not changed, and the others' schemas. Dropped and held ones are
   * left out.
   *
   * @param revised those that are one version further than the asker knew
   * @param ticket for an empty list, from release 0.5.1 on
   */
  record Versions(
      List<Long> unchanged,
      List<TableSchema> changed,
      @Since(3) @Nullable List<TableRevision> revised,
      @Since(value = 5, hint = true) @Nullable Ticket ticket) {
    public Versions(List<Long> unchanged, List<TableSchema> changed) {
      this(unchanged, changed, null, null);
    }
  }

  /**
   * Asks what changed after {@code sinceIndex}, or for everything if that is 0.
   *
   * @param linearizable true: answer through the log, as the check of S5. False: any coordinator
   *     may answer, as soon as something has changed or after {@code waitMillis}; the reply's index
   *     is never below {@code sinceIndex}.
   * @param page the part that is wanted, or null if the asker takes only whole answers
   * @param versions those that the asker speaks, or null if it is of a release before 0.4.0
   * @param mayRefer whether the leader may send the asker to a follower for a whole catalog
   * @param referredAt the index that the leader's referral named, or 0
   */
  record FetchCatalog(
      long sinceIndex,
      boolean linearizable,
      int waitMillis,
      @Since(value = 3, hint = true) CatalogDelta.@Nullable Page page,
      @Since(value = 4, hint = true) @Nullable VersionRange versions,
      @Since(value = 5, hint = true) boolean mayRefer,
      @Since(5) long referredAt)
      implements CoordinatorRequest<CatalogDelta> {
    public FetchCatalog(long sinceIndex, boolean linearizable, int waitMillis) {
      this(sinceIndex, linearizable, waitMillis, null, VersionRange.OF_THIS_BUILD, false, 0);
    }

    public FetchCatalog at(CatalogDelta.Page wanted) {
      return new FetchCatalog(
          sinceIndex, linearizable, waitMillis, wanted, versions, mayRefer, referredAt);
    }

    public FetchCatalog allowingReferral() {
      return new FetchCatalog(sinceIndex, linearizable, waitMillis, page, versions, true, 0);
    }

    public FetchCatalog referred(long index) {
      return new FetchCatalog(sinceIndex, linearizable, 0, page, versions, false, index);
    }

    /** Refuses an asker that could not read the answer, and would pass that on as a final error. */
    public void requireSpeaks(int clusterVersion) {
      if (clusterVersion > (versions == null ? 3 : versions.newest())) {
        throw new TallowException(
            ErrorCode.UNAVAILABLE,
            "this gateway's release lacks cluster version " + clusterVersion + "; upgrade it");
      }
    }
  }

  /**
   * Runs a schema change, and answers once it is applied everywhere or fails with its error.
   *
   * @param idempotencyKey the client's, or a random one that the gateway keeps across its retries
   * @param databaseId the only database that the change may reach, or 0 for whichever has the name
   * @param ticket null if the change may run however late it arrives
   * @param isClientsKey whether a client chose the key, and so may send it again much later
   */
  record ChangeSchema(
      SchemaChange change,
      String idempotencyKey,
      @Since(value = 4, hint = true) long databaseId,
      @Since(5) @Nullable Ticket ticket,
      @Since(5) boolean isClientsKey,
      @Since(value = 5, hint = true) @Nullable Author author,
      @Since(value = 5, hint = true) @Nullable Ticket hintedTicket,
      @Since(value = 5, hint = true) boolean hintedClientsKey)
      implements CoordinatorRequest<Changed>, Ticketed {
    public ChangeSchema(
        SchemaChange change,
        String idempotencyKey,
        long databaseId,
        @Nullable Ticket ticket,
        boolean isClientsKey,
        @Nullable Author author) {
      this(change, idempotencyKey, databaseId, ticket, isClientsKey, author, null, false);
    }

    public ChangeSchema(
        SchemaChange change,
        String idempotencyKey,
        long databaseId,
        @Nullable Ticket ticket,
        boolean isClientsKey) {
      this(change, idempotencyKey, databaseId, ticket, isClientsKey, null);
    }

    public ChangeSchema(SchemaChange change, String idempotencyKey, long databaseId) {
      this(change, idempotencyKey, databaseId, null, false);
    }

    public ChangeSchema(SchemaChange change, String idempotencyKey) {
      this(change, idempotencyKey, 0);
    }
  }

  /**
   * Deletes or updates rows, and answers within a few seconds, finished or not. A try that failed
   * with SERIALIZATION_FAILURE does not count for its key.
   *
   * @param databaseId as in {@link ChangeSchema}
   * @param order null to only ask what has become of the key
   * @param isClientsKey as in {@link ChangeSchema}
   */
  @Since(5)
  record CorrectRows(
      String database,
      long databaseId,
      String idempotencyKey,
      @Nullable CorrectionOrder order,
      @Nullable Author author,
      @Since(value = 5, hint = true) boolean isClientsKey)
      implements CoordinatorRequest<Corrected> {}

  /**
   * How far a correction has got.
   *
   * @param wasKnown whether the key had a procedure before this request
   */
  @Since(5)
  record Corrected(boolean wasKnown, boolean finished, long rows) {}

  /** Asks for the next place in the order of clients' changes (S18). It changes nothing. */
  @Since(5)
  record TakeTicket() implements CoordinatorRequest<Ticket> {}

  /**
   * A change's place in that order.
   *
   * @param issuer random for each term of a leader
   * @param number rises with each ticket of one issuer
   */
  record Ticket(long issuer, long number) {}

  /**
   * Notes a try at a statement that writes rows, and is answered with the try that then has the
   * key.
   *
   * @param databaseId as in {@link ChangeSchema}
   */
  @Since(3)
  record NoteTry(
      String database,
      String idempotencyKey,
      StatementTry attempt,
      @Since(value = 4, hint = true) long databaseId)
      implements CoordinatorRequest<StatementTry> {}

  /**
   * Asks that a connection hold just these locks, and says that it is still open (S21).
   *
   * @param hasHeld whether the connection has been told that it holds some
   * @param waitMillis how long the answer may wait for locks that others hold
   */
  @Since(5)
  record SetLocks(LockHolder holder, boolean hasHeld, int waitMillis)
      implements CoordinatorRequest<LockHolder.Answer> {}

  /** Says that the block which fills a staged table is still open. */
  @Since(5)
  record KeepStaged(String table) implements CoordinatorRequest<Done> {}

  /** A catalog at {@code index} or later shows the change. */
  record Changed(long procedureId, long index) {}

  /**
   * Asks, linearizably, what a disk node should hold.
   *
   * @param leases the logs that it has some of
   * @param regionIds the regions that it has a folder for, or null to ask about logs instead
   * @param stamp the last one that came with its duties
   * @param known the placements that need not be sent again
   * @param edition that of the duties of this kind which the node has, or 0. A node that names one
   *     for regions may leave those placed on it out of {@code regionIds}, and is not sent them.
   */
  record FetchDuties(
      String disk,
      List<Long> leases,
      @Nullable List<Long> regionIds,
      @Since(value = 4, hint = true) @Nullable CatalogStamp stamp,
      @Since(value = 5, hint = true) RegionDuties.@Nullable Known known,
      @Since(value = 6, hint = true) long edition)
      implements CoordinatorRequest<DiskDuties> {
    public FetchDuties(
        String disk,
        List<Long> leases,
        @Nullable List<Long> regionIds,
        @Nullable CatalogStamp stamp,
        RegionDuties.@Nullable Known known) {
      this(disk, leases, regionIds, stamp, known, 0);
    }

    public FetchDuties(String disk, List<Long> leases, @Nullable List<Long> regionIds) {
      this(disk, leases, regionIds, null, null);
    }
  }

  /**
   * Makes a round the next of its history, unless another has become that (S27).
   *
   * @param highestStamp among the log records that its checkpoints may be cut at
   * @param ageMillis of its own checkpoint, by the archivist's monotonic clock
   */
  @Since(6)
  record CommitRound(
      ArchiveState.Head round, long highestStamp, @Since(value = 7, hint = true) long ageMillis)
      implements CoordinatorRequest<Done> {}

  /** Gives up a history's earlier rounds, unless a restore is reading one. */
  @Since(6)
  record RaiseFloor(String ownHistory, ArchiveState.Floor floor)
      implements CoordinatorRequest<Permit> {}
}
