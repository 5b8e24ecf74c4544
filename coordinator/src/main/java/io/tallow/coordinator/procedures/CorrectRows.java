package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.Reliance;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.CorrectionOrder;
import java.util.List;

/**
 * Deletes or updates rows, in all of their regions or in none (S20).
 *
 * <p>Each owner flushes, which fixes the rows that the statement applies to, and stages its effect
 * in the region's manifest. The procedure commits only if the client still waits after that, so no
 * row that is written after a reply is touched. The owners then put what they have staged into
 * effect. Regions keep serving throughout, and may fail over, move or split.
 */
public sealed interface CorrectRows extends Task {
  String TYPE = "correct_rows";

  static Submission<Task> of(CorrectionOrder order, String key) {
    String database = order.database();
    return new Submission<>(
        TYPE,
        database + "." + order.table(),
        database,
        key,
        order.correction() == null
            ? Locks.tables(database, List.of(order.table()))
            : Locks.partOfTable(database, order.table(), "rows"),
        new Plan(order));
  }

  /** A later correction has a higher id. */
  @Since(5)
  record Job(long id, long tableId, List<KeyRange> keys) {
    List<Region> regions(Context context) {
      return DroppedTables.visibleRegions(context, tableId).stream()
          .filter(region -> keys.stream().anyMatch(region.range()::overlaps))
          .toList();
    }

    /** Counts it in its table, unless that is gone. */
    List<Change> counting(Context context) {
      return context.catalog().findTable(tableId) == null
          ? List.of()
          : List.of(new Change.CorrectionCounted(tableId));
    }
  }

  @Since(5)
  record Plan(CorrectionOrder order) implements CorrectRows, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table =
          context
              .catalog()
              .findTable(context.catalog().database(order.database()).id(), order.table());
      if (table == null
          || table.id() != order.tableId()
          || !table.schema().holds(order.version(), Reliance.PLAN, null)) {
        throw new TallowException(
            ErrorCode.SERIALIZATION_FAILURE, "the table changed while the statement waited");
      }
      if (order.correction() == null) {
        return context.next(EmptyTable.of(order));
      }
      var job = new Job(context.state().nextId(), table.id(), order.keys());
      return context.next(new AwaitRegions(job, order), new Change.CorrectionBegun(job.id()));
    }
  }

  @Since(5)
  record AwaitRegions(Job job, CorrectionOrder order) implements CorrectRows, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return new CorrectionRounds(context, job)
          .prepare(
              order,
              rows -> context.next(new Commit(job, order.sender(), order.countedRows() + rows)));
    }

    @Override
    public Task rollback() {
      return new Rollback(job);
    }
  }

  @Since(5)
  record Commit(Job job, CorrectionOrder.Sender sender, long rows)
      implements CorrectRows, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return Senders.ifAwaited(
          context,
          sender,
          true,
          () ->
              context
                  .cuts()
                  .beforeChanging(
                      List.of(job.tableId()),
                      () ->
                          context.next(
                              new Publish(job, rows),
                              new Change.CorrectionCounted(job.tableId()))));
    }

    @Override
    public Task rollback() {
      return new Rollback(job);
    }
  }

  @Since(5)
  record Publish(Job job, long rows) implements CorrectRows, Final {
    @Override
    public boolean storesRows() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return new CorrectionRounds(context, job)
          .settle(true, () -> new Outcome.Done<>(job.counting(context), rows));
    }
  }

  @Since(5)
  record Rollback(Job job) implements CorrectRows, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return new CorrectionRounds(context, job).settle(false, context::done);
    }
  }
}
