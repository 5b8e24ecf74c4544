package io.tallow.wire;

import io.tallow.model.Column;
import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.FoldedPage;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Requests to a storage node. */
public sealed interface StorageRequest<R> extends Request<R> {
  /** Lets the requests that procedures make be declared in a file of their own. */
  sealed interface ForProcedure<R> extends StorageRequest<R>
      permits RegionRequest, ArchiveRequest {}

  /**
   * Tells a lease what its regions should be (S2). Regions that are not named stay as they are. The
   * reply comes when all have settled, or within a second. Another lease answers UNAVAILABLE.
   *
   * @param log where the lease's own log lies, for heirs to read
   * @param revisions for these tables, the specs hold only the revision's outline
   * @param awaited regions whose orders the node has and which are the same still. It only reports
   *     on those.
   * @param compact whether the message is encoded without repeats of nodes and columns
   */
  record ApplyRegions(
      long lease,
      List<RegionSpec> specs,
      List<Closure> closures,
      List<Segment> log,
      @Since(3) @Nullable List<TableRevision> revisions,
      @Since(7) @Nullable List<Long> awaited,
      @Since(7) boolean compact)
      implements StorageRequest<Applied> {
    public ApplyRegions(
        long lease, List<RegionSpec> specs, List<Closure> closures, List<Segment> log) {
      this(lease, specs, closures, log, null, null, false);
    }

    /** Gives each table these columns, by its id. A table's specs still share one schema. */
    public ApplyRegions withColumns(Map<Long, List<Column>> columns) {
      Map<Long, TableSchema> schemas = new HashMap<>();
      List<RegionSpec> changed = new ArrayList<>();
      for (RegionSpec spec : specs) {
        changed.add(
            spec.with(
                schemas.computeIfAbsent(
                    spec.schema().id(),
                    id -> spec.schema().withColumns(Objects.requireNonNull(columns.get(id))))));
      }
      return new ApplyRegions(lease, changed, closures, log, revisions, awaited, compact);
    }

    /**
     * The specs with their whole schemas. {@code held} gives the one that the node has for a
     * region, as its owner or heir. A spec is left out if that is not the one that its revision
     * needs. It then goes unanswered, and comes again whole.
     */
    public List<RegionSpec> wholeSpecs(LongFunction<@Nullable TableSchema> held) {
      if (revisions == null) {
        return specs;
      }
      Map<Long, TableRevision> byTable = new HashMap<>();
      revisions.forEach(revision -> byTable.put(revision.outline().id(), revision));
      Map<Long, TableSchema> revised = new HashMap<>();
      List<RegionSpec> whole = new ArrayList<>();
      for (RegionSpec spec : specs) {
        TableRevision revision = byTable.get(spec.schema().id());
        TableSchema known = revision == null ? null : held.apply(spec.regionId());
        if (revision == null) {
          whole.add(spec);
        } else if (known != null && revision.appliesTo(known)) {
          whole.add(spec.with(revised.computeIfAbsent(known.id(), _ -> revision.applyTo(known))));
        }
      }
      return whole;
    }
  }

  /**
   * Like {@link ApplyRegions}, for regions of which only the table's mark or version has changed.
   */
  @Since(5)
  record ApplyTables(long lease, long index, List<TableOrders> tables)
      implements StorageRequest<Applied> {}

  /**
   * Tells an heir what to keep ready. It forgets a region that it has not heard of for a while.
   *
   * @param urgent true before a planned move: fetch at once, and answer only then
   */
  record Brief(List<Briefing> briefings, boolean urgent) implements StorageRequest<Briefed> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** The regions whose hot parts or schema the heir does not know. */
  record Briefed(List<Long> unknown) {}

  /** As of {@code index}, the region is not this lease's: it was dropped, split or moved away. */
  record Closure(long regionId, long index) {}

  /** The answer to a command. */
  record Applied(List<RegionStatus> regions) {}

  /**
   * Confirms a command (S7).
   *
   * @param index the highest that the node has taken for this region
   * @param endEntry when RELEASED, one past the region's last log entry (S8)
   */
  record RegionStatus(long regionId, long epoch, long index, RegionState state, long endEntry) {
    /** Whether the region serves under a table's orders. A later epoch has its own (S7). */
    public boolean confirms(long orderedEpoch, long orderedAt) {
      return epoch == orderedEpoch && index >= orderedAt && state == RegionState.SERVING;
    }
  }

  /** OPENING and RELEASING are unsettled: send a fresh spec again. */
  enum RegionState {
    OPENING,
    SERVING,
    RELEASING,
    RELEASED,
    CLOSED
  }

  /** A region, and the schema version that the request was planned against (S5, S9). */
  record Target(long regionId, long epoch, long tableId, long version) {}

  /** What a region did with a request. */
  enum Outcome {
    DONE,
    /** A definite refusal: the node does not serve that epoch, or does not yet. Try again soon. */
    NOT_SERVING,
    /** A definite refusal: the table has changed. Refresh and plan the whole request again. */
    STALE_SCHEMA,
    /** A definite refusal: the region is full, or needs a coordinator and found none. */
    BUSY,
    /** This try, or an earlier one that got no answer, may or may not be stored (S9). */
    UNKNOWN
  }

  /**
   * Writes row batches, in one log append. A region that is still opening holds the request. One
   * that is cancelled or late is dropped, unless it has reached the log (S9).
   *
   * @param notAfter the deadline, on the monotonic clock of the node that gets the request
   * @param arriveBy on the same clock; a later arrival is refused, as the client may have hung up
   * @param bootId sent only by gateways of 0.4.0
   */
  record Write(
      List<Batch> batches,
      Caller caller,
      @Since(value = 3, hint = true) @Nullable Long notAfter,
      @Since(value = 4, hint = true) @Nullable Long arriveBy,
      @Since(value = 4, hint = true) @Nullable Long bootId)
      implements StorageRequest<Written> {
    /** A write that no client waits for. */
    public Write(List<Batch> batches) {
      this(batches, Caller.NONE, null, null, null);
    }

    @Override
    public boolean repeatable() {
      return batches.isEmpty();
    }

    @Override
    public boolean cancellable() {
      return true;
    }
  }

  /**
   * Rows for one region.
   *
   * @param use that of all the request's lines for this table, in any region
   * @param id the same in every try; null before cluster version 5
   * @param unanswered the first of this batch's tries that may have been stored, if any
   * @param firstInEpoch whether all such tries went to earlier epochs
   */
  record Batch(
      Target target,
      byte[] rows,
      @Since(value = 3, hint = true) @Nullable ColumnUse use,
      @Since(5) @Nullable ChangeId id,
      @Since(5) @Nullable TryMark unanswered,
      @Since(5) boolean firstInEpoch) {
    public Batch(Target target, byte[] rows) {
      this(target, rows, null, null, null, false);
    }
  }

  /** Orders the tries that a region is sent: by its epoch, and then by {@link Write#notAfter}. */
  record TryMark(long epoch, long notAfter) {
    public boolean isAfter(TryMark other) {
      return epoch == other.epoch ? notAfter > other.notAfter : epoch > other.epoch;
    }
  }

  /**
   * One outcome for each batch, in order.
   *
   * @param clock the node's monotonic time, by which the next write states its deadline
   * @param bootId that of the node that answers, which gateways of 0.4.0 need
   * @param closed by batch, before which time its region takes no row, or {@code Long.MIN_VALUE}.
   *     It is null unless that has made a batch BUSY (S22).
   */
  record Written(
      List<Outcome> outcomes,
      @Since(value = 3, hint = true) @Nullable Long clock,
      @Since(value = 4, hint = true) @Nullable Long bootId,
      @Since(value = 5, hint = true) @Nullable List<Long> closed) {
    public Written(List<Outcome> outcomes, @Nullable Long clock, @Nullable Long bootId) {
      this(outcomes, clock, bootId, null);
    }

    public Written(List<Outcome> outcomes) {
      this(outcomes, null, null);
    }
  }

  /**
   * Scans regions of one table and merges their results.
   *
   * @param vouched another region has answered this scan, so its version was current after it began
   *     (S6)
   * @param use that of the whole statement, or null if any change may affect it
   * @param gatewayConfirms the node may leave it to the gateway to confirm that it is the owner
   *     (S13)
   * @param snapshot the {@link SnapshotOrder#id} of the rows to read, or 0 for the present ones
   * @param cut if there, a region waits until it has settled that correction, and answers
   *     STALE_SCHEMA if it is beyond it
   */
  record Scan(
      List<Target> targets,
      ScanPlan plan,
      Caller caller,
      boolean vouched,
      @Since(value = 3, hint = true) @Nullable ColumnUse use,
      @Since(5) boolean gatewayConfirms,
      @Since(value = 5, hint = true) long snapshot,
      @Since(value = 5, hint = true) @Nullable CorrectionCut cut)
      implements StorageRequest<Scanned> {
    public Scan(List<Target> targets, ScanPlan plan, Caller caller, boolean vouched) {
      this(targets, plan, caller, vouched, null, false, 0, null);
    }

    @Override
    public boolean cancellable() {
      return true;
    }

    /** A whole table's answer can be large, and must not hold up writes. */
    @Override
    public boolean bulk() {
      return plan.readsEverySeries();
    }
  }

  /**
   * A node's answer to a scan.
   *
   * @param result there only when every region answered DONE
   * @param unconfirmed if there, the result may be stale until this log's replicas confirm it (S13)
   * @param folded there in place of the result, if that is a page whose texts repeat
   * @param laterCut that of a region which has refused because it is beyond the scan's
   * @param usedNanos how long the node's threads have worked on it
   * @param millisSinceStall since one of the regions kept refusing writes, if that was lately, and
   *     0 while it does (S31)
   */
  record Scanned(
      Outcome outcome,
      @Nullable ScanResult result,
      @Since(5) @Nullable OpenLog unconfirmed,
      @Since(5) @Nullable FoldedPage folded,
      @Since(value = 5, hint = true) @Nullable CorrectionCut laterCut,
      @Since(value = 6, hint = true) long usedNanos,
      @Since(value = 6, hint = true) @Nullable Long millisSinceStall) {
    public Scanned(Outcome outcome, @Nullable ScanResult result) {
      this(outcome, result, null, null, null, 0, null);
    }
  }

  /** Flushes the regions, compacts them fully if asked, and answers once that is committed. */
  record Flush(List<Target> targets, boolean compact, boolean mayBeHeld)
      implements StorageRequest<Outcome> {
    /** An operator's request, which the leader does not hold back. */
    public Flush(List<Target> targets, boolean compact) {
      this(targets, compact, false);
    }
  }

  /**
   * Flushes the regions, and deletes the rows from before their version's {@code expiredBefore}.
   */
  record Purge(List<Target> targets) implements StorageRequest<Outcome> {}

  /** Measures the serving regions of one database, or with {@link Token#ALL_DATABASES} of all. */
  record Measure(long databaseId, String tenant) implements StorageRequest<Sizes> {}

  record Sizes(List<Size> regions) {}

  /**
   * How large a region is.
   *
   * @param unflushedBytes rows that are only in the log so far
   * @param series as last counted, or null if there has not yet been time to
   */
  record Size(
      long regionId, long epoch, long storedBytes, long unflushedBytes, @Nullable Long series) {}

  /** A released region's orders from its last owner, for when the leader sends none (S8). */
  @Since(5)
  record TakeOver(long lease, RegionSpec spec) implements StorageRequest<Applied> {}

  /**
   * Tells an owner the leader's time, for its log's records (S26).
   *
   * @param until the last time at which the leader may cut that log, unless it calls again
   * @param echo of the last reply
   */
  @Since(6)
  record ShareTime(long lease, LeaderTime sentAt, long until, @Nullable Echo echo)
      implements StorageRequest<ClockReading> {
    /** A reading of the owner's clock, and the leader's time when that arrived. */
    @Since(6)
    public record Echo(long reading, long arrivedAt) {}
  }

  /** {@code fits} is false if the call was out of date, or the calls contradict each other. */
  @Since(6)
  record ClockReading(long nanos, boolean fits) {}

  /** Asks an owner where a region goes, or went, after its release. */
  @Since(5)
  record FindSuccessor(long regionId) implements StorageRequest<NextRoutes> {}

  @Since(5)
  record NextRoutes(List<Route> routes) {}

  /**
   * Has a lease refuse all writes, or take them again, unless it has had a later index (S30). The
   * reply comes once the writes that it took before have been acknowledged or withdrawn.
   */
  @Since(6)
  record GateWrites(
      long lease,
      long index,
      boolean refuses,
      @Since(value = 7, hint = true) boolean refusesQueries)
      implements StorageRequest<Done> {}
}
