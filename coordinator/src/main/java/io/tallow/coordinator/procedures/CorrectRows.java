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
import io.tallow.wire.Probe;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * A later correction has a higher id.
   *
   * @param isWrite see {@link CorrectionOrder}
   * @param passesOverFrom see {@link CorrectionOrder}
   */
  @Since(5)
  record Job(
      long id,
      long tableId,
      List<KeyRange> keys,
      @Since(value = 5, hint = true) boolean isWrite,
      @Since(value = 6, hint = true) @Nullable Long passesOverFrom) {
    /** A block lists only the rows that it can see. */
    static Job ofBlock(long id, long tableId, List<KeyRange> keys) {
      return new Job(id, tableId, keys, false, Long.MIN_VALUE);
    }

    List<Region> regions(Context context) {
      return DroppedTables.visibleRegions(context, tableId).stream()
          .filter(region -> keys.stream().anyMatch(region.range()::overlaps))
          .toList();
    }

    /** Counts it in its table, unless that is gone. */
    List<Change> counting(Context context) {
      Table table = context.catalog().findTable(tableId);
      if (table == null) {
        return List.of();
      }
      long now =
          context.expiryTime() == Probe.UNKNOWN_TIME ? context.wallNanos() : context.expiryTime();
      boolean passesOver =
          passesOverFrom != null && passesOverFrom < table.schema().oldestLiveTime(now);
      return List.of(new Change.CorrectionCounted(tableId, passesOver ? now : 0));
    }
  }

  /** A step at which regions may have the correction staged. */
  sealed interface Begun extends CorrectRows {
    Job job();

    @Override
    default boolean interruptsService() {
      return job().isWrite();
    }
  }

  /** Whether a procedure at this step may yet put that correction into effect. */
  static boolean mayPublish(Task step, long correctionId) {
    List<Job> jobs =
        switch (step) {
          case Begun begun -> List.of(begun.job());
          case ChangeTables block ->
              switch (block) {
                case ChangeTables.AwaitMarks each -> each.job().corrections();
                case ChangeTables.CheckWrites each -> each.job().corrections();
                case ChangeTables.Commit each -> each.job().corrections();
                case ChangeTables.StoreRows each -> each.corrections();
                case ChangeTables.Plan _, ChangeTables.Publish _, ChangeTables.Rollback _ ->
                    List.of();
              };
          default -> List.of();
        };
    return jobs.stream().anyMatch(job -> job.id() == correctionId);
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
      // Queries wait for a staged write, so it lets a backup copy its table before it is staged.
      return order.isWrite()
          ? context.cuts().beforeChanging(List.of(table.id()), () -> begin(context))
          : begin(context);
    }

    private Outcome<Task, Change> begin(Context context) {
      var job =
          new Job(
              context.state().nextId(),
              order.tableId(),
              order.keys(),
              order.isWrite(),
              order.passesOverFrom());
      return context.next(new AwaitRegions(job, order), new Change.CorrectionBegun(job.id()));
    }
  }

  @Since(5)
  record AwaitRegions(Job job, CorrectionOrder order) implements Begun, Reversible {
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
  record Commit(Job job, CorrectionOrder.Sender sender, long rows) implements Begun, Reversible {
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
                      () -> context.next(new Publish(job, rows), job.counting(context))));
    }

    @Override
    public Task rollback() {
      return new Rollback(job);
    }
  }

  @Since(5)
  record Publish(Job job, long rows) implements Begun, Final {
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
  record Rollback(Job job) implements Begun, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return new CorrectionRounds(context, job).settle(false, context::done);
    }
  }
}
