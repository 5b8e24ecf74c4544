package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Locks;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.SeenTable;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Procedure;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks all of a step's outcome before any of it is applied. A refusal here fails one procedure,
 * whereas a change that throws half-way ends the leader's term.
 */
final class OutcomeCheck {
  private final Catalog catalog;
  private final ClusterVersion version;
  private final Procedure<Task> procedure;

  /** Whether the tables that earlier changes of the outcome have made or removed exist. */
  private final Map<Long, Boolean> exists = new HashMap<>();

  OutcomeCheck(Catalog catalog, ClusterVersion version, Procedure<Task> procedure) {
    this.catalog = catalog;
    this.version = version;
    this.procedure = procedure;
  }

  /** Returns the outcome, or throws the reason why it cannot be applied. */
  Outcome<Task, Change> require(Outcome<Task, Change> outcome) {
    switch (outcome) {
      case Outcome.Next<Task, Change> next -> {
        next.changes().forEach(this::check);
        version.check(next.step());
        version.check(next.children());
      }
      case Outcome.Done<Task, Change> done -> {
        done.changes().forEach(this::check);
        version.check(done.sequels());
      }
      case Outcome.Wait<Task, Change> _,
          Outcome.Call<Task, Change> _,
          Outcome.Fail<Task, Change> _ -> {}
    }
    return outcome;
  }

  private void check(Change change) {
    version.check(change);
    switch (change) {
      case Change.TablePrepared c -> exists.put(c.schema().id(), true);
      case Change.TableKept c -> exists.put(c.schema().id(), true);
      case Change.TableRemoved c -> {
        requireTable(c.id());
        exists.put(c.id(), false);
      }
      case Change.TableShown c -> requireTable(c.id());
      case Change.TableTruncated c -> requireTable(c.id());
      case Change.CorrectionCounted c -> requireTable(c.tableId());
      case Change.RegionPrepared c -> requireTable(c.tableId());
      case Change.RegionTransferred c -> requireTable(c.tableId());
      case Change.TableAltered c -> requireLocked(c.schema().id());
      // A rollback must end even if an earlier release let its procedure mark without the lock.
      case Change.TableMarked c when procedure.failure() != null -> requireTable(c.id());
      case Change.TableMarked c -> requireLocked(c.id());
      default -> {}
    }
  }

  private void requireTable(long id) {
    if (!exists.getOrDefault(id, catalog.findTable(id) != null)) {
      throw SeenTable.conflict("table " + id + " was dropped by another client");
    }
  }

  /** Locks go by name, and a name may come to mean another table while its procedure queues. */
  private void requireLocked(long id) {
    requireTable(id);
    Table table = catalog.findTable(id);
    if (table == null || table.schema().isView()) {
      return;
    }
    String name = table.schema().name();
    String database = catalog.database(table.schema().databaseId()).name();
    if (!Locks.allowChanging(procedure.locks(), database, name)) {
      throw SeenTable.conflict("another client changed \"" + name + "\" or its views");
    }
  }
}
