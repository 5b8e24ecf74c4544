package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.SchemaChange;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Undo;
import io.tallow.wire.CorrectionOrder;

/**
 * A DELETE without a condition. It runs the steps of a TRUNCATE, so that UNDROP can undo it, but
 * commits only while its client waits (S20).
 */
@Since(5)
record EmptyTable(Task truncation, CorrectionOrder.Sender sender, long rows) implements Task {

  static EmptyTable of(CorrectionOrder order) {
    var truncate = new SchemaChange.TruncateTable(order.database(), order.table());
    return new EmptyTable(
        SchemaChanges.submission(truncate, ChangeTables.SINCE).firstStep(),
        order.sender(),
        order.countedRows());
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    return follow(context, truncation.run(context), false);
  }

  /** Steps only read, so one that would commit can be run again once the gateway has answered. */
  private Outcome<Task, Change> follow(
      Context context, Outcome<Task, Change> outcome, boolean isAwaited) {
    return switch (outcome) {
      case Outcome.Next<Task, Change> next
          when !isAwaited && !isFinal(truncation) && isFinal(next.step()) ->
          Senders.ifAwaited(
              context, sender, true, () -> follow(context, truncation.run(context), true));
      case Outcome.Next<Task, Change> next ->
          new Outcome.Next<>(next.changes(), at(next.step()), next.children());
      case Outcome.Done<Task, Change> done -> new Outcome.Done<>(done.changes(), rows);
      case Outcome.Call<Task, Change> call ->
          new Outcome.Call<>(
              call.reason(),
              () -> call.start().get().thenApply(rest -> () -> follow(context, rest.get(), false)));
      case Outcome.Wait<Task, Change> _, Outcome.Fail<Task, Change> _ -> outcome;
    };
  }

  private static boolean isFinal(Task step) {
    return step.undo() instanceof Undo.Impossible<Task>;
  }

  private Task at(Task step) {
    return new EmptyTable(step, sender, rows);
  }

  @Override
  public String name() {
    return truncation.name();
  }

  @Override
  public Undo<Task> undo() {
    Undo<Task> undo = truncation.undo();
    return undo instanceof Undo.From<Task>(Task step) ? new Undo.From<>(at(step)) : undo;
  }
}
