package io.tallow.coordinator.procedures;

import io.tallow.coordinator.procedures.ChangeTables.AwaitMarks;
import io.tallow.coordinator.procedures.ChangeTables.Job;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.SeenTable;
import io.tallow.model.TallowException;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.procedure.Outcome;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec.Mark;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs every check that could refuse a block's rows or its new constraints, before its commit
 * (S19).
 *
 * <p>The tables are <em>held</em> meanwhile: they take no request and seal no bucket, so what the
 * checks find is still true when the rows are stored. The price is that their clients wait, so a
 * hold that lasts too long fails the block.
 */
record BlockHold(Context context, Job job) {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);
  private static final Duration LONGEST_WAIT_FOR_ROOM = Duration.ofSeconds(2);

  static boolean isNeededBy(BlockPlan plan) {
    return !tablesOf(plan).isEmpty();
  }

  /** Does all that can be done while the tables still serve, and then holds them. */
  Outcome<Task, Change> begin() {
    List<Region> written = regionsOf(tables().stream().filter(BlockHold::getsRows).toList());
    if (!written.isEmpty() && context.fitness().areDisksFull()) {
      throw refusal("the disks are full");
    }
    for (Region region : regionsOf(tables())) {
      if (context.stalledOpenings().isStalled(region)) {
        throw refusal("region " + region.id() + " cannot open");
      }
    }
    List<Region> corrected =
        job.corrections().stream().flatMap(each -> each.regions(context).stream()).toList();
    return context.whenConfirmed(
        written,
        () ->
            corrected.isEmpty()
                ? hold()
                : RegionSteps.askAll(
                    context,
                    corrected,
                    "flush",
                    target -> new StorageRequest.Flush(List.of(target), false, true),
                    _ -> hold(),
                    this::hold));
  }

  /** What was staged before this hold may have missed a write, so the corrections get a new id. */
  private Outcome<Task, Change> hold() {
    List<Change> changes = new ArrayList<>(markings(Mark.HELD));
    long id = context.state().nextId();
    if (!job.corrections().isEmpty()) {
      changes.add(new Change.CorrectionBegun(id));
    }
    return context.next(new AwaitMarks(job.correctingAs(id), context.wallNanos()), changes);
  }

  /** Lets the tables serve again. The checks start afresh under a later hold. */
  Outcome<Task, Change> release() {
    return context.next(new AwaitMarks(job), markings(Mark.FULL));
  }

  /** Yields {@code commit} once the owners hold the tables, and every check has passed. */
  Outcome<Task, Change> check(long heldSince, Supplier<Outcome<Task, Change>> commit) {
    if (hasPassed(LONGEST_HOLD, heldSince)) {
      return timeOut();
    }
    List<Region> regions = regionsOf(tables());
    if (regions.stream().anyMatch(context.state()::isFailingOver)) {
      return release();
    }
    return context.whenConfirmed(
        regions,
        () ->
            HeldRegions.ask(
                context,
                regions,
                reports -> {
                  tables().forEach(table -> requireStillValid(table, reports));
                  return whenRoomy(reports, heldSince, () -> stage(0, heldSince, commit));
                }));
  }

  private void requireStillValid(DraftTable table, HeldRegions reports) {
    List<Region> regions = regionsOf(List.of(table));
    List<Long> counts = table.writeCounts();
    if (counts != null && !reports.areUnwrittenSince(counts, regions)) {
      throw SeenTable.conflict(
          "another client may have written to a table since its rows were "
              + (table.isTruncated() || table.isDropped()
                  ? "removed"
                  : "checked against the new constraint"));
    }
    long sealedBefore = reports.sealedBefore(table.schema(), regions);
    if (getsRows(table)
        && sealedBefore != Long.MIN_VALUE
        && new NetRows(table).changesRollupsBefore(sealedBefore)) {
      throw SeenTable.conflict(
          "a row for \""
              + table.schema().name()
              + "\" expired before the commit, so its materialized views could not count it");
    }
  }

  private Outcome<Task, Change> whenRoomy(
      HeldRegions reports, long heldSince, Supplier<Outcome<Task, Change>> then) {
    for (Region region : regionsOf(tables().stream().filter(BlockHold::getsRows).toList())) {
      RegionRequest.HeldRegion report = reports.of(region);
      if (report != null && report.lacksRoom()) {
        if (hasPassed(LONGEST_WAIT_FOR_ROOM, heldSince)) {
          throw refusal("the disks or the memory of region " + region.id() + " are full");
        }
        return context.waitOn(region.id(), "room in region " + region.id());
      }
    }
    return then.get();
  }

  /** Compares the rows that the block has read, and stages what it makes of them (S20). */
  private Outcome<Task, Change> stage(
      int from, long heldSince, Supplier<Outcome<Task, Change>> then) {
    if (from == job.corrections().size()) {
      return then.get();
    }
    CorrectRows.Job correction = job.corrections().get(from);
    return new CorrectionRounds(context, correction)
        .prepare(
            job.block().database(),
            new BlockPlan(context, job.block()).encodedCorrection(correction.tableId()),
            more -> hasPassed(LONGEST_HOLD, heldSince) ? timeOut() : more.get(),
            _ -> stage(from + 1, heldSince, then));
  }

  private Outcome<Task, Change> timeOut() {
    if (context.liveness().hasBeenAwakeFor(LONGEST_HOLD)) {
      throw refusal("its regions did not check it within " + LONGEST_HOLD.toSeconds() + " s");
    }
    // The time may have gone on an outage or a stall, in which nobody asked the regions.
    return release();
  }

  /** The hold may have begun by another leader's clock. An error only ends it early. */
  private boolean hasPassed(Duration time, long heldSince) {
    return Math.abs(context.wallNanos() - heldSince) > time.toNanos();
  }

  private static TallowException refusal(String reason) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "the transaction was rolled back, because " + reason);
  }

  private List<DraftTable> tables() {
    return tablesOf(new BlockPlan(context, job.block()));
  }

  private static List<DraftTable> tablesOf(BlockPlan plan) {
    List<Long> altered = plan.alteredTables();
    return plan.draft().touched().stream()
        .filter(
            table -> getsRows(table) || table.writeCounts() != null || plan.removesForClient(table))
        .filter(table -> altered.contains(table.schema().id()) || plan.ended().contains(table))
        .toList();
  }

  private static boolean getsRows(DraftTable table) {
    return !table.rows().isEmpty();
  }

  private List<Region> regionsOf(List<DraftTable> tables) {
    return tables.stream()
        .flatMap(table -> DroppedTables.visibleRegions(context, table.schema().id()).stream())
        .toList();
  }

  private List<Change> markings(Mark mark) {
    return tables().stream()
        .<Change>map(table -> new Change.TableMarked(table.schema().id(), mark))
        .toList();
  }
}
