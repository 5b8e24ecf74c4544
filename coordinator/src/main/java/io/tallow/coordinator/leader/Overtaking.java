package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Locks;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Procedure;
import io.tallow.wire.RegionSpec.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gets the changes that free space past a <em>stuck</em> procedure: one that has committed and
 * cannot store its rows, because the disks are full or a region is lost.
 *
 * <p>A change that removes tables for good runs despite the stuck procedure's locks, since no
 * half-changed table survives it. A change to another table needs none of those locks, so the
 * queued procedures that stand between the two are cancelled.
 */
record Overtaking(Workspace workspace) {
  void makeWay(List<Procedure<Task>> stuck, Predicate<Procedure<Task>> freesSpace) {
    List<Procedure<Task>> earlier = new ArrayList<>();
    List<Procedure<Task>> behind = new ArrayList<>();
    for (Procedure<Task> each : List.copyOf(workspace.ledger().unfinished())) {
      List<Procedure<Task>> stuckAhead = conflicting(each, stuck);
      List<Procedure<Task>> queuedAhead = conflicting(each, behind);
      boolean waits = !each.started() && !(stuckAhead.isEmpty() && queuedAhead.isEmpty());
      if (each.started() && !stuckAhead.isEmpty()) {
        // An earlier leader has let it pass.
        workspace.executor().letOvertake(each.id());
      } else if (waits
          && (each.step().purges() || (stuckAhead.isEmpty() && freesSpace.test(each)))) {
        queuedAhead.forEach(this::cancel);
        behind.removeAll(queuedAhead);
        earlier.removeAll(queuedAhead);
        if (!stuckAhead.isEmpty() && conflicting(each, earlier).size() == stuckAhead.size()) {
          workspace.executor().letOvertake(each.id());
        }
      } else if (waits) {
        behind.add(each);
      }
      earlier.add(each);
    }
  }

  private void cancel(Procedure<Task> queued) {
    workspace
        .executor()
        .cancel(
            queued.id(),
            "it waited for a change whose rows cannot be stored now, and held up one that may free space");
  }

  private static List<Procedure<Task>> conflicting(Procedure<Task> one, List<Procedure<Task>> all) {
    return all.stream()
        .filter(other -> other.id() < one.id())
        .filter(other -> one.locks().stream().anyMatch(lock -> conflicts(lock, other)))
        .toList();
  }

  private static boolean conflicts(Lock lock, Procedure<Task> other) {
    return other.locks().stream()
        .anyMatch(
            held -> held.name().equals(lock.name()) && (held.exclusive() || lock.exclusive()));
  }

  /** While two procedures share a held table, neither takes off the mark that the other needs. */
  Outcome<Task, Change> keepingMarks(Procedure<Task> procedure, Outcome<Task, Change> outcome) {
    return switch (outcome) {
      case Outcome.Next<Task, Change> next ->
          new Outcome.Next<>(keepingMarks(procedure, next.changes()), next.step(), next.children());
      case Outcome.Done<Task, Change> done ->
          new Outcome.Done<>(keepingMarks(procedure, done.changes()), done.count(), done.sequels());
      case Outcome.Wait<Task, Change> _,
          Outcome.Call<Task, Change> _,
          Outcome.Fail<Task, Change> _ ->
          outcome;
    };
  }

  private List<Change> keepingMarks(Procedure<Task> procedure, List<Change> changes) {
    return changes.stream()
        .flatMap(change ->
            change instanceof Change.TableMarked marking
                ? shared(procedure, marking)
                : Stream.of(change))
        .toList();
  }

  private Stream<Change> shared(Procedure<Task> procedure, Change.TableMarked marking) {
    Catalog catalog = workspace.state().catalog();
    Table table = catalog.findTable(marking.id());
    if (table == null || table.mark() != Mark.HELD || marking.mark() == Mark.HELD) {
      return Stream.of(marking);
    }
    String database = catalog.database(table.schema().databaseId()).name();
    for (Procedure<Task> other : workspace.ledger().unfinished()) {
      if (other.id() != procedure.id()
          && other.started()
          && Objects.equals(other.tenant(), procedure.tenant())
          && Locks.allowChanging(other.locks(), database, table.schema().name())) {
        return other.id() < procedure.id()
            ? Stream.empty()
            : Stream.of(new Change.TableMarked(table.id(), Mark.FULL));
      }
    }
    return Stream.of(marking);
  }
}
