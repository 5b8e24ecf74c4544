package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Applies a block of changes to one database's tables and views. A single statement is a block of
 * one.
 *
 * <p>It opens new regions while they are hidden, marks every table that will change, commits all of
 * it in one entry, and publishes the new versions (S6). The locks keep the tables still from the
 * first step to the last, so each step can work the block out again. Regions keep serving, and may
 * fail over or move. Only a table that gets rows is held, from the commit until they are stored
 * (S19).
 */
sealed interface ChangeTables extends Task {
  int SINCE = 5;

  /** How long the requests that waited for a failover get, before their table changes. */
  Duration AFTER_FAILOVER = Duration.ofMillis(500);

  /**
   * A block, the ids of the tables that it has marked, the regions that it has prepared, and its
   * corrections.
   */
  @Since(SINCE)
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
  }

  /**
   * The hidden regions of a new or a truncated table.
   *
   * @param draftId the table's id in the draft. It differs from {@code tableId} for a new table.
   */
  @Since(SINCE)
  record Prepared(long draftId, long tableId, long firstRegionId, int count) {
    boolean isOfNewTable() {
      return draftId != tableId;
    }

    boolean has(Region region) {
      return firstRegionId <= region.id() && region.id() < firstRegionId + count;
    }
  }

  @Since(SINCE)
  record Plan(SchemaChange.Block block) implements ChangeTables, First {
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

  /** Once this has passed, no region serves an old version without asking the coordinator. */
  @Since(SINCE)
  record AwaitMarks(Job job) implements ChangeTables, Reversible {
    @Override
    public String name() {
      return job.marked().isEmpty() ? "await_regions" : "await_marks";
    }

    @Override
    public Outcome<Task, Change> run(Context context) {

      boolean isMarked =
          job.marked().stream()
              .allMatch(id -> context.catalog().table(id).mark() != RegionSpec.Mark.NONE);
      if (isMarked
          && onlyAlters()
          && unconfirmedOf(context, job.tableIds()).stream()
              .anyMatch(region -> failsOver(context, region))) {
        // Marks make requests wait for the coordinator, just when it has most to do.
        return next(context, this, unmarkings(job.marked()));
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
                  () -> isMarked ? prepareCorrections(context, 0) : markAgain(context)));
    }

    private Outcome<Task, Change> prepareCorrections(Context context, int from) {
      if (from == job.corrections().size()) {
        List<Change> holds =
            UnwrittenTables.of(context, job.block()).markings(RegionSpec.Mark.HELD);
        return next(context, holds.isEmpty() ? new Commit(job) : new CheckWrites(job), holds);
      }
      CorrectRows.Job correction = job.corrections().get(from);
      byte[] encoded = new BlockPlan(context, job.block()).encodedCorrection(correction.tableId());
      return new CorrectionRounds(context, correction)
          .prepare(
              job.block().database(),
              encoded,
              Supplier::get,
              _ -> prepareCorrections(context, from + 1));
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
          _ -> next(context, this, List.copyOf(new BlockPlan(context, job.block()).marks())));
    }

    @Override
    public Task rollback() {
      return new Rollback(job.marked(), job.prepared(), job.corrections());
    }
  }

  /** In place of {@link Commit}, while the tables that get a new constraint are held. */
  @Since(SINCE)
  record CheckWrites(Job job) implements ChangeTables, Reversible {
    @Override
    public boolean interruptsService() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return UnwrittenTables.of(context, job.block()).confirm(() -> new Commit(job).run(context));
    }

    @Override
    public Outcome<Task, Change> pause(Context context) {
      return context.next(
          new AwaitMarks(job),
          UnwrittenTables.of(context, job.block()).markings(RegionSpec.Mark.FULL));
    }

    @Override
    public Task rollback() {
      return new Commit(job).rollback();
    }
  }

  /** The commit point: one entry makes all the new versions the only current ones. */
  @Since(SINCE)
  record Commit(Job job) implements ChangeTables, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Long> reshaped =
          job.marked().stream()
              .filter(id -> context.catalog().table(id).mark() != RegionSpec.Mark.ADDITIVE)
              .toList();
      return context.cuts().beforeChanging(reshaped, () -> commit(context));
    }

    private Outcome<Task, Change> commit(Context context) {
      var plan = new BlockPlan(context, job.block());
      if (plan.changesTtl() && context.expiryTime() == Probe.UNKNOWN_TIME) {
        return context.waitForTime();
      }
      // A table is not held for rows that one of its regions is known to be unable to take.
      return context.whenConfirmed(
          regionsOf(context, plan.tablesWithRows()),
          () -> {
            List<Change> changes = new BlockCommit(context, plan, job.prepared()).changes();
            List<Long> altered = plan.alteredTables();
            if (!plan.tablesWithRows().isEmpty()) {
              changes.addAll(countings(job.corrections()));
              return context.next(new StoreRows(plan.rows(), job.corrections(), altered), changes);
            }
            // A dropped table needs no news: its marked regions ask until they are closed.
            return altered.isEmpty()
                ? context.done(changes)
                : next(context, new Publish(altered), changes);
          });
    }

    @Override
    public Task rollback() {
      return new Rollback(job.marked(), job.prepared(), job.corrections());
    }
  }

  /** Stores the block's rows in the held tables, and then lets requests in again. */
  @Since(SINCE)
  record StoreRows(List<TableRows> rows, List<CorrectRows.Job> corrections, List<Long> altered)
      implements ChangeTables, Final {
    @Override
    public boolean interruptsService() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Long> held = rows.stream().map(TableRows::tableId).toList();
      List<Change> release = new ArrayList<>(countings(corrections));
      release.addAll(unmarkings(held));
      Supplier<Outcome<Task, Change>> store =
          () -> TableRows.store(context, rows, () -> context.next(new Publish(altered), release));
      return settle(
          context, corrections, true, () -> context.whenConfirmed(regionsOf(context, held), store));
    }
  }

  /** The client is answered once every region has the new version. */
  @Since(SINCE)
  record Publish(List<Long> tableIds) implements ChangeTables, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenInformed(context, tableIds, context::done);
    }
  }

  /** A region that has not yet heard that its mark is gone merely goes on asking. */
  @Since(SINCE)
  record Rollback(List<Long> marked, List<Prepared> prepared, List<CorrectRows.Job> corrections)
      implements ChangeTables, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return settle(context, corrections, false, () -> undo(context));
    }

    private Outcome<Task, Change> undo(Context context) {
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
      changes.addAll(unmarkings(marked));
      return context.done(changes);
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
            return context.done(new BlockCommit(context, plan, prepared).changes());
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
          return next(
              context, new AwaitMarks(new Job(block, marked, prepared, corrections)), changes);
        });
  }

  /** Goes on at a step, in the form that every coordinator of the cluster can read. */
  static Outcome<Task, Change> next(Context context, ChangeTables step, List<Change> changes) {
    return context.next(context.state().version() < SINCE ? Version4Steps.of(step) : step, changes);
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

  private static List<Change> countings(List<CorrectRows.Job> corrections) {
    return corrections.stream()
        .<Change>map(each -> new Change.CorrectionCounted(each.tableId()))
        .toList();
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
