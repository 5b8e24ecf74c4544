package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.version.Since;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a block of changes to one database's tables and views. A single statement is a block of
 * one.
 *
 * <p>It opens new regions while they are hidden, marks every table that will change, commits all of
 * it in one entry, and publishes the new versions (S6). The locks keep the tables still from the
 * first step to the last, so each step can work the block out again. Regions keep serving, and may
 * fail over or move. Only a table that gets rows or a constraint is held, from the last checks
 * ({@link BlockHold}) until the rows are stored (S19).
 */
sealed interface ChangeTables extends Task {

  /** How long the requests that waited for a failover get, before their table changes. */
  Duration AFTER_FAILOVER = Duration.ofMillis(500);

  /**
   * A block, the ids of the tables that it has marked, the regions that it has prepared, and its
   * corrections.
   */
  @Since(5)
  record Job(
      SchemaChange.Block block,
      List<Long> marked,
      List<Prepared> prepared,
      List<CorrectRows.Job> corrections) {
    List<Long> tableIds() {
      return Stream.concat(marked.stream(), prepared.stream().map(Prepared::tableId))
          .distinct()
          .toList();
    }

    Job correctingAs(long id) {
      return new Job(
          block,
          marked,
          prepared,
          corrections.stream()
              .map(each -> CorrectRows.Job.ofBlock(id, each.tableId(), each.keys()))
              .toList());
    }
  }

  /**
   * The hidden regions of a new or a truncated table.
   *
   * @param draftId the table's id in the draft. It differs from {@code tableId} for a new table.
   */
  @Since(5)
  record Prepared(long draftId, long tableId, long firstRegionId, int count) {
    boolean isOfNewTable() {
      return draftId != tableId;
    }

    boolean has(Region region) {
      return firstRegionId <= region.id() && region.id() < firstRegionId + count;
    }
  }

  @Since(5)
  record Plan(SchemaChange.Block block) implements ChangeTables, First {
    @Override
    public boolean purges() {
      return onlyPurges(block);
    }

    /**
     * Each change is weighed three times, and a message's encoding is far quicker than the log's.
     */
    @Override
    public long bytes() {
      return BlockBytes.of(block);
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return plan(context, block);
    }
  }

  /**
   * Once this has passed, no region serves an old version without asking the coordinator.
   *
   * <p>A block that holds tables comes here a second time, to check and commit under the hold. That
   * is no step of its own, because a leader of 0.5.0 stages corrections only at this one.
   *
   * @param heldSince the wall time at which the hold began, or null the first time
   */
  @Since(5)
  record AwaitMarks(Job job, @Since(value = 5, hint = true) @Nullable Long heldSince)
      implements ChangeTables, Reversible {
    AwaitMarks(Job job) {
      this(job, null);
    }

    @Override
    public String name() {
      if (heldSince != null) {
        return "check_writes";
      }
      return job.marked().isEmpty() ? "await_regions" : "await_marks";
    }

    @Override
    public boolean interruptsService() {
      return heldSince != null;
    }

    @Override
    public Outcome<Task, Change> pause(Context context) {
      return new BlockHold(context, job).release();
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      if (heldSince != null) {
        return new BlockHold(context, job)
            .check(
                heldSince,
                () ->
                    Senders.ifAwaited(
                        context, job.block(), () -> new Commit(job).underHold(context)));
      }
      boolean isMarked =
          job.marked().stream()
              .allMatch(id -> context.catalog().table(id).mark() != RegionSpec.Mark.NONE);
      if (isMarked
          && onlyAlters()
          && unconfirmedOf(context, job.tableIds()).stream()
              .anyMatch(region -> failsOver(context, region))) {
        // Marks make requests wait for the coordinator, just when it has most to do.
        return context.next(this, unmarkings(job.marked()));
      }
      return whenInformed(
          context,
          job.tableIds(),
          () ->
              context.whenConfirmed(
                  regionsOf(
                      context,
                      job.prepared().stream()
                          .filter(Prepared::isOfNewTable)
                          .map(Prepared::tableId)
                          .toList()),
                  () -> isMarked ? context.next(new Commit(job), List.of()) : markAgain(context)));
    }

    private boolean onlyAlters() {
      return job.block().changes().stream().allMatch(SchemaChange.AlterTable.class::isInstance);
    }

    private static boolean failsOver(Context context, Region region) {
      return context.state().isFailingOver(region) && !context.stalledOpenings().isStalled(region);
    }

    private Outcome<Task, Change> markAgain(Context context) {
      return context.call(
          "the requests that waited for a failover",
          io -> io.loop().sleep(AFTER_FAILOVER).thenApply(_ -> job),
          _ -> context.next(this, List.copyOf(new BlockPlan(context, job.block()).marks())));
    }

    @Override
    public Task rollback() {
      return new Rollback(job.marked(), job.prepared(), job.corrections(), heldSince != null);
    }
  }

  /** Only 0.5.0 begins this step, which holds too few of the block's tables. */
  @Since(5)
  record CheckWrites(Job job) implements ChangeTables, Reversible {
    @Override
    public boolean interruptsService() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return new BlockHold(context, job).release();
    }

    @Override
    public Task rollback() {
      return new Rollback(job.marked(), job.prepared(), job.corrections(), true);
    }
  }

  /**
   * Waits for backups and for the hosts' time, while the tables serve. One entry then makes all the
   * new versions the only current ones: at once, or else after the checks under a hold.
   */
  @Since(5)
  record Commit(Job job) implements ChangeTables, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context
          .cuts()
          .beforeChanging(
              reshaped(context),
              () -> {
                var plan = new BlockPlan(context, job.block());
                if (lacksTime(context, plan)) {
                  return context.waitForTime();
                }
                return BlockHold.isNeededBy(plan)
                    ? new BlockHold(context, job).begin()
                    : commit(context, plan);
              });
    }

    /** Nothing is waited for while tables are held. */
    Outcome<Task, Change> underHold(Context context) {
      var plan = new BlockPlan(context, job.block());
      return context.cuts().lackAny(reshaped(context)) || lacksTime(context, plan)
          ? new BlockHold(context, job).release()
          : commit(context, plan);
    }

    /** A cut leaves out the fields that a table gains before its copy, so those need not wait. */
    private List<Long> reshaped(Context context) {
      if (job.block().changes().size() > 1) {
        return job.marked();
      }
      return job.marked().stream()
          .filter(id -> context.catalog().table(id).mark() != RegionSpec.Mark.ADDITIVE)
          .toList();
    }

    private static boolean lacksTime(Context context, BlockPlan plan) {
      return plan.changesTtl() && context.expiryTime() == Probe.UNKNOWN_TIME;
    }

    private Outcome<Task, Change> commit(Context context, BlockPlan plan) {
      List<Change> changes = new BlockCommit(context, plan, job.prepared()).changes();
      List<Long> altered = plan.alteredTables();
      long count = job.block().rowsPlusOne();
      if (!plan.tablesWithRows().isEmpty()) {
        changes.addAll(countings(context, job.corrections()));
        return context.next(new StoreRows(plan.rows(), job.corrections(), altered, count), changes);
      }
      // A dropped table needs no news: its marked regions ask until they are closed.
      return altered.isEmpty()
          ? new Outcome.Done<>(changes, count)
          : context.next(new Publish(altered, 0, count), changes);
    }

    @Override
    public Task rollback() {
      return new Rollback(job.marked(), job.prepared(), job.corrections());
    }
  }

  /** Stores the block's rows in the held tables, and then lets requests in again. */
  @Since(5)
  record StoreRows(
      List<TableRows> rows,
      List<CorrectRows.Job> corrections,
      List<Long> altered,
      @Since(value = 5, hint = true) long count)
      implements ChangeTables, Final {
    @Override
    public boolean storesRows() {
      return true;
    }

    @Override
    public boolean interruptsService() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Change> holds = lostHolds(context);
      if (!holds.isEmpty()) {
        return context.next(this, holds);
      }
      return settle(
          context,
          corrections,
          true,
          () ->
              context.whenConfirmed(
                  regionsOf(context, held(context)),
                  () ->
                      RowRounds.store(context, rows, sealedRows -> release(context, sealedRows))));
    }

    private List<Long> held(Context context) {
      return existing(context, rows.stream().map(TableRows::tableId).toList());
    }

    /**
     * Under 0.5.0, a view's new TTL could take the hold off. Regions take a block's rows only under
     * a version that they have never served, so the table gets another.
     */
    private List<Change> lostHolds(Context context) {
      List<Change> changes = new ArrayList<>();
      for (long id : held(context)) {
        Table table = context.catalog().table(id);
        if (table.mark() != RegionSpec.Mark.HELD) {
          changes.add(new Change.TableAltered(table.schema().after(TableChange.Kind.ROWS_ADDED)));
          changes.add(new Change.TableMarked(id, RegionSpec.Mark.HELD));
        }
      }
      return changes;
    }

    private Outcome<Task, Change> release(Context context, long sealedRows) {
      List<Change> changes = new ArrayList<>(countings(context, corrections));
      changes.addAll(unmarkings(held(context)));
      return context.next(new Publish(altered, sealedRows, count), changes);
    }
  }

  /**
   * The client is answered once every region has the new version, and has applied the writes that
   * it took under the old one.
   *
   * @param sealedRows how many of the block's rows came too late to be stored
   * @param count what the result keeps for the client
   */
  @Since(5)
  record Publish(
      List<Long> tableIds,
      @Since(value = 5, hint = true) long sealedRows,
      @Since(value = 5, hint = true) long count)
      implements ChangeTables, Final {
    Publish(List<Long> tableIds) {
      this(tableIds, 0, 0);
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenInformed(context, tableIds, () -> new Outcome.Done<>(List.of(), count));
    }

    @Override
    public @Nullable Failure shortfall() {
      return sealedRows == 0
          ? null
          : new Failure(
              ErrorCode.INVALID_VALUE.name(),
              "the transaction committed without "
                  + sealedRows
                  + " of its rows, which had expired and which no materialized view counts");
    }
  }

  /**
   * Takes the marks off, and only then waits for the owners to discard what they have staged. A
   * region that has not yet heard that its mark is gone merely goes on asking.
   */
  @Since(5)
  record Rollback(
      List<Long> marked,
      List<Prepared> prepared,
      List<CorrectRows.Job> corrections,
      @Since(value = 5, hint = true) boolean holdsTables)
      implements ChangeTables, Final {
    Rollback(List<Long> marked, List<Prepared> prepared, List<CorrectRows.Job> corrections) {
      this(marked, prepared, corrections, false);
    }

    @Override
    public boolean interruptsService() {
      return holdsTables;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Change> changes = undo(context);
      if (corrections.isEmpty()) {
        return context.done(changes);
      }
      return changes.isEmpty()
          ? settle(context, corrections, false, context::done)
          : context.next(new Rollback(List.of(), List.of(), corrections), changes);
    }

    private List<Change> undo(Context context) {
      List<Change> changes = new ArrayList<>();
      for (Prepared each : prepared) {
        if (each.isOfNewTable()) {
          changes.add(new Change.TableRemoved(each.tableId()));
        } else {
          context.regions().ofTable(each.tableId()).stream()
              .filter(each::has)
              .forEach(region -> changes.add(new Change.RegionRemoved(region.id())));
        }
      }
      changes.addAll(unmarkings(existing(context, marked)));
      return changes;
    }
  }

  /** Checks the whole block, prepares its regions and marks its tables. */
  static Outcome<Task, Change> plan(Context context, SchemaChange request) {
    SchemaChange.Block block = SchemaChange.Block.of(request);
    var plan = new BlockPlan(context, block);
    List<Change.TableMarked> marks = plan.marks();
    return new BlockRegions(context, plan.draft())
        .prepare((prepared, changes) -> {
          if (marks.isEmpty() && prepared.isEmpty()) {
            return new Outcome.Done<>(
                new BlockCommit(context, plan, prepared).changes(), block.rowsPlusOne());
          }
          changes.addAll(marks);
          long unusedId =
              prepared.isEmpty()
                  ? context.state().nextId()
                  : prepared.getLast().firstRegionId() + prepared.getLast().count();
          List<CorrectRows.Job> corrections = plan.corrections(unusedId);
          if (!corrections.isEmpty()) {
            changes.add(new Change.CorrectionBegun(unusedId));
          }
          List<Long> marked = marks.stream().map(Change.TableMarked::id).toList();
          return context.next(
              new AwaitMarks(new Job(block, marked, prepared, corrections)), changes);
        });
  }

  private static Outcome<Task, Change> settle(
      Context context,
      List<CorrectRows.Job> corrections,
      boolean takeEffect,
      Supplier<Outcome<Task, Change>> then) {
    return corrections.isEmpty()
        ? then.get()
        : new CorrectionRounds(context, corrections.getFirst())
            .settle(
                takeEffect,
                () ->
                    settle(context, corrections.subList(1, corrections.size()), takeEffect, then));
  }

  private static List<Change> countings(Context context, List<CorrectRows.Job> corrections) {
    return corrections.stream().flatMap(each -> each.counting(context).stream()).toList();
  }

  private static boolean onlyPurges(SchemaChange.Block block) {
    return block.changes().stream()
        .allMatch(change -> change instanceof SchemaChange.DropTable drop && drop.purge());
  }

  private static List<Long> existing(Context context, List<Long> tableIds) {
    return tableIds.stream().filter(id -> context.catalog().findTable(id) != null).toList();
  }

  private static List<Change> unmarkings(List<Long> tableIds) {
    return tableIds.stream()
        .<Change>map(id -> new Change.TableMarked(id, RegionSpec.Mark.NONE))
        .toList();
  }

  private static List<Region> regionsOf(Context context, List<Long> tableIds) {
    return tableIds.stream().flatMap(id -> context.regions().ofTable(id).stream()).toList();
  }

  private static List<Region> unconfirmedOf(Context context, List<Long> tableIds) {
    return tableIds.stream().flatMap(id -> context.regions().unconfirmedOf(id).stream()).toList();
  }

  /** Like {@link Context#whenInformed} for whole tables, without listing their regions. */
  private static Outcome<Task, Change> whenInformed(
      Context context, List<Long> tableIds, Supplier<Outcome<Task, Change>> then) {
    return context.whenInformed(
        unconfirmedOf(context, tableIds),
        () ->
            tableIds.stream()
                .filter(id -> context.state().pendingTables().orderedAt(id) != 0)
                .findFirst()
                .map(context::waitForOwnersOf)
                .orElseGet(then));
  }
}
