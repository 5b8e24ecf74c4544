package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Alters or renames a table, as mark, commit, publish (S6). The table's lock keeps its schema still
 * from the first step to the last. Regions keep serving throughout, and may fail over or move.
 */
sealed interface AlterTable extends Task {
  /** How long the requests that waited for a failover get, before their table changes. */
  Duration AFTER_FAILOVER = Duration.ofMillis(500);

  /** Checks the whole statement, and marks the table. */
  record Plan(SchemaChange.AlterTable request) implements AlterTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table =
          SchemaChanges.find(
              context.catalog(), request.database(), request.table(), request.ifExists());
      return table == null ? context.done() : mark(context, table.schema(), request.actions());
    }
  }

  /** Once this has passed, no region serves the old version without asking the coordinator. */
  record AwaitMarks(long tableId, List<AlterAction> actions) implements AlterTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> regions = context.regions().ofTable(tableId);
      boolean isMarked = context.catalog().table(tableId).mark() != RegionSpec.Mark.NONE;
      boolean failsOver =
          regions.stream()
              .anyMatch(region ->
                  context.state().isFailingOver(region)
                      && !context.stalledOpenings().isStalled(region));
      if (isMarked && failsOver) {
        // Marks make requests wait for the coordinator, just when it has most to do.
        return context.next(this, new Change.TableMarked(tableId, RegionSpec.Mark.NONE));
      }
      return context.whenInformed(
          regions,
          () -> isMarked ? context.next(new Commit(tableId, actions)) : markAgain(context));
    }

    private Outcome<Task, Change> markAgain(Context context) {
      return context.call(
          "the requests that waited for a failover",
          io -> io.loop().sleep(AFTER_FAILOVER).thenApply(_ -> tableId),
          _ -> mark(context, context.catalog().table(tableId).schema(), actions));
    }

    @Override
    public Task rollback() {
      return new Rollback(tableId);
    }
  }

  /** The commit point: one change makes the new version the only current one. */
  record Commit(long tableId, List<AlterAction> actions) implements AlterTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.catalog().table(tableId).mark() == RegionSpec.Mark.ADDITIVE
          ? commit(context)
          : context.cuts().beforeChanging(List.of(tableId), () -> commit(context));
    }

    private Outcome<Task, Change> commit(Context context) {
      TableSchema old = context.catalog().table(tableId).schema();
      long now = context.expiryTime();
      TableSchema altered = successor(context, old, actions, now);
      if (now == Probe.UNKNOWN_TIME && altered.ttlNanos() != old.ttlNanos()) {
        return context.waitForTime();
      }
      List<Change> changes = new ArrayList<>(List.of(new Change.TableAltered(altered)));
      changes.addAll(new Views(context.catalog(), old.databaseId()).follow(old, altered));
      return context.next(new Publish(tableId), changes);
    }

    @Override
    public Task rollback() {
      return new Rollback(tableId);
    }
  }

  /** The client is answered once every region has the new version. */
  record Publish(long tableId) implements AlterTable, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenInformed(context.regions().ofTable(tableId), context::done);
    }
  }

  /** Removes the mark. A region that has not heard yet merely goes on asking. */
  record Rollback(long tableId) implements AlterTable, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(new Change.TableMarked(tableId, RegionSpec.Mark.NONE));
    }
  }

  private static TableSchema successor(
      Context context, TableSchema old, List<AlterAction> actions, long now) {
    TableSchema altered = SchemaEditor.alter(old, actions, Expiry.of(context, old, now));
    context.room().require(old.databaseId(), CatalogBytes.of(altered) - CatalogBytes.of(old));
    return altered.storableAt(context.state().version());
  }

  static Outcome<Task, Change> mark(Context context, TableSchema old, List<AlterAction> actions) {
    TableSchema altered = successor(context, old, actions, context.wallNanos());
    if (altered.version() == old.version()) {
      return context.done();
    }
    if (!altered.name().equals(old.name())
        && context.catalog().findTable(old.databaseId(), altered.name()) != null) {
      throw SchemaChanges.duplicateTable(altered.name());
    }
    new Views(context.catalog(), old.databaseId()).check(old, altered, actions);
    boolean additive = altered.holds(old, Reliance.WRITE, null);
    RegionSpec.Mark mark = additive ? RegionSpec.Mark.ADDITIVE : RegionSpec.Mark.FULL;
    return context.next(
        new AwaitMarks(old.id(), actions),
        new Change.TableMarked(
            old.id(), mark, requireNonNull(altered.changes()).getFirst().scope()));
  }
}
