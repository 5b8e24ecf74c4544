package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Undo;
import io.tallow.wire.CorrectionOrder;
import io.tallow.wire.RegionSpec.Mark;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE without a condition. It runs the steps of a TRUNCATE, so that UNDROP can undo it, but
 * commits only while its client waits (S20).
 *
 * <p>Just before the commit it holds the table, as a block does (S19), and counts the rows.
 *
 * @param rows the gateway's earlier count, until the rows have been counted under the hold
 */
@Since(5)
record EmptyTable(
    Task truncation,
    CorrectionOrder.Sender sender,
    long rows,
    @Since(value = 5, hint = true) @Nullable Hold hold)
    implements Task {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);

  /** The deletion that counts the rows, and the wall time at which the table was held for it. */
  record Hold(CorrectRows.Job counting, long since) {}

  static EmptyTable of(CorrectionOrder order) {
    var truncate = new SchemaChange.TruncateTable(order.database(), order.table());
    return new EmptyTable(
        SchemaChanges.submission(truncate).firstStep(), order.sender(), order.countedRows(), null);
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    return hold == null ? follow(context, truncation.run(context)) : count(context, hold);
  }

  /** Steps only read, so one that would commit can be run again once the rows are counted. */
  private Outcome<Task, Change> follow(Context context, Outcome<Task, Change> outcome) {
    if (truncation instanceof ChangeTables.Commit commit && commits(outcome)) {
      return begin(context, commit.job().prepared().getFirst().tableId());
    }
    return switch (outcome) {
      case Outcome.Next<Task, Change> next ->
          new Outcome.Next<>(next.changes(), at(next.step()), next.children());
      case Outcome.Done<Task, Change> done -> new Outcome.Done<>(done.changes(), rows);
      case Outcome.Call<Task, Change> call ->
          new Outcome.Call<>(
              call.reason(),
              () -> call.start().get().thenApply(rest -> () -> follow(context, rest.get())));
      case Outcome.Wait<Task, Change> _, Outcome.Fail<Task, Change> _ -> outcome;
    };
  }

  private static boolean commits(Outcome<Task, Change> outcome) {
    return outcome instanceof Outcome.Next<Task, Change> next
        && next.step().undo() instanceof Undo.Impossible<Task>;
  }

  private Outcome<Task, Change> begin(Context context, long tableId) {
    var counting =
        new CorrectRows.Job(context.state().nextId(), tableId, List.of(KeyRange.ALL), false, null);
    return context.next(
        new EmptyTable(truncation, sender, rows, new Hold(counting, context.wallNanos())),
        List.of(
            new Change.TableMarked(tableId, Mark.HELD), new Change.CorrectionBegun(counting.id())));
  }

  private Outcome<Task, Change> count(Context context, Hold held) {

    LongFunction<Outcome<Task, Change>> finish =
        counted ->
            new CorrectionRounds(context, held.counting())
                .settle(
                    false,
                    () -> Senders.ifAwaited(context, sender, true, () -> commit(context, counted)));
    return whileHeld(
        context,
        held,
        () ->
            context.whenConfirmed(
                held.counting().regions(context),
                () ->
                    new CorrectionRounds(context, held.counting())
                        .countRows(
                            job().block().database(),
                            more -> whileHeld(context, held, more),
                            finish)));
  }

  private Outcome<Task, Change> whileHeld(
      Context context, Hold held, Supplier<Outcome<Task, Change>> then) {
    if (Math.abs(context.wallNanos() - held.since()) > LONGEST_HOLD.toNanos()) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "the rows were not counted in time, and none was deleted; TRUNCATE needs no count");
    }
    return held.counting().regions(context).stream().anyMatch(context.state()::isFailingOver)
        ? pause(context)
        : then.get();
  }

  /** Nothing is waited for under the hold, such as a backup that has begun meanwhile. */
  private Outcome<Task, Change> commit(Context context, long counted) {
    return truncation.run(context) instanceof Outcome.Next<Task, Change> next && commits(next)
        ? new Outcome.Next<>(
            next.changes(), new EmptyTable(next.step(), sender, counted, null), next.children())
        : pause(context);
  }

  @Override
  public boolean interruptsService() {
    return hold != null;
  }

  /** Lets the table serve again. Its rows are counted afresh under a later hold. */
  @Override
  public Outcome<Task, Change> pause(Context context) {
    return context.next(
        at(new ChangeTables.AwaitMarks(job())),
        new Change.TableMarked(requireNonNull(hold).counting().tableId(), Mark.FULL));
  }

  private ChangeTables.Job job() {
    return ((ChangeTables.Commit) truncation).job();
  }

  private Task at(Task step) {
    return new EmptyTable(step, sender, rows, null);
  }

  @Override
  public String name() {
    return hold == null ? truncation.name() : "check_writes";
  }

  @Override
  public Undo<Task> undo() {
    if (hold != null) {
      return new Undo.From<>(
          new ChangeTables.Rollback(
              job().marked(), job().prepared(), List.of(hold.counting()), true));
    }
    Undo<Task> undo = truncation.undo();
    return undo instanceof Undo.From<Task>(Task step) ? new Undo.From<>(at(step)) : undo;
  }
}
