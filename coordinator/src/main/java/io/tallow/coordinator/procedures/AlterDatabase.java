package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ChangeScope;
import io.tallow.model.Database;
import io.tallow.model.Expiry;
import io.tallow.model.LimitUse;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes some of a database's options. If gateways or regions go by one of them, every table gets
 * a new version in the same entry, by mark, commit, publish. A region that takes a request thus
 * confirms the options that it was planned under (S5, S6). A longer TTL reaches the tables that
 * {@linkplain InheritedTtl follow it} in that entry too.
 */
sealed interface AlterDatabase extends Task {

  record Plan(SchemaChange.AlterDatabase request) implements AlterDatabase, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database old = context.catalog().database(request.database());
      Database.Options options = request.changes().applyTo(old.options());
      CatalogLimits.check(options);
      var altered = new Database(old.id(), old.name(), options);
      Set<Long> raised = raisedBy(context, altered);
      if (raised.isEmpty()
          && options.limitsRequestsLike(old.options())
          && options.undropWindow().equals(old.options().undropWindow())) {
        return context.done(new Change.DatabaseSet(altered));
      }
      ChangeScope pending = LimitUse.between(old.options(), options);
      return context.next(
          new AwaitMarks(altered),
          markAll(
              context,
              old.id(),
              id ->
                  raised.contains(id)
                      ? new Change.TableMarked(id, RegionSpec.Mark.FULL)
                      : new Change.TableMarked(id, RegionSpec.Mark.LIMITS, pending)));
    }
  }

  @Since(4)
  record AwaitMarks(Database altered) implements AlterDatabase, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenInformed(context, altered.id(), () -> context.next(new Commit(altered)));
    }

    @Override
    public Task rollback() {
      return new Rollback(altered.id());
    }
  }

  @Since(4)
  record Commit(Database altered) implements AlterDatabase, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (context.expiryTime() == Probe.UNKNOWN_TIME
          && (withDropped(context, altered.id()).anyMatch(AlterDatabase::hasCut)
              || !raisedBy(context, altered).isEmpty())) {
        return context.waitForTime();
      }
      return context
          .cuts()
          .beforeChangingAll(
              altered.id(),
              () -> context.next(new Publish(altered.id()), commit(context, altered)));
    }

    @Override
    public Task rollback() {
      return new Rollback(altered.id());
    }
  }

  @Since(4)
  record Publish(long databaseId) implements AlterDatabase, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenInformed(context, databaseId, context::done);
    }
  }

  @Since(4)
  record Rollback(long databaseId) implements AlterDatabase, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(
          markAll(context, databaseId, id -> new Change.TableMarked(id, RegionSpec.Mark.NONE)));
    }
  }

  private static List<Change> commit(Context context, Database altered) {
    List<Change> changes = new ArrayList<>(List.of(new Change.DatabaseSet(altered)));
    var inherited = new InheritedTtl(context, altered.id());
    // A longer window must not reopen a TTL whose rows may have been deleted.
    Expiry expiry = context.expiryIn(altered.id());
    for (TableSchema table : tablesOf(context, altered.id())) {
      // A leader of 0.5.1 may have planned the change, and marked no table for a longer TTL.
      boolean mayRise = context.catalog().table(table.id()).mark() == RegionSpec.Mark.FULL;
      TableSchema next =
          mayRise
              ? SchemaEditor.successor(
                  table,
                  inherited.under(altered.options().ttlNanos(), table),
                  TtlChange.of(context, table, expiry),
                  Set.of(TableChange.Kind.LIMITS))
              : table.after(TableChange.Kind.LIMITS);
      changes.add(new Change.TableAltered(next.withEachExpiry(expiry::settled)));
    }
    for (Table table : context.catalog().droppedOf(altered.id())) {
      TableSchema kept = table.schema();
      TableSchema raised = inherited.under(altered.options().ttlNanos(), kept);
      // No row has been deleted since the drop.
      Dropped dropped = requireNonNull(table.dropped());
      Expiry atDrop = expiry.asOf(dropped.atNanos());
      TableSchema next =
          raised.ttlNanos() == kept.ttlNanos()
              ? kept
              : TtlChange.of(context, kept, atDrop).withRegionsOf(kept, raised);
      next = next.withEachExpiry(atDrop::settled);
      if (!next.equals(kept)) {
        changes.add(new Change.TableKept(next, dropped));
      }
    }
    return changes;
  }

  /** The ids of the tables that get a longer TTL, dropped ones too. */
  private static Set<Long> raisedBy(Context context, Database altered) {
    var inherited = new InheritedTtl(context, altered.id());
    return withDropped(context, altered.id())
        .filter(table ->
            inherited.under(altered.options().ttlNanos(), table).ttlNanos() != table.ttlNanos())
        .map(TableSchema::id)
        .collect(Collectors.toSet());
  }

  private static Stream<TableSchema> withDropped(Context context, long databaseId) {
    return Stream.concat(
        tablesOf(context, databaseId).stream(),
        context.catalog().droppedOf(databaseId).stream().map(Table::schema));
  }

  private static boolean hasCut(TableSchema table) {
    return table.ttlCut() != null
        || table.allRollups().stream().anyMatch(view -> view.expiryOn(table).ttlCut() != null);
  }

  private static List<Change> markAll(
      Context context, long databaseId, LongFunction<Change> marking) {
    return tablesOf(context, databaseId).stream().map(table -> marking.apply(table.id())).toList();
  }

  private static Outcome<Task, Change> whenInformed(
      Context context, long databaseId, Supplier<Outcome<Task, Change>> then) {
    return context.whenInformed(
        tablesOf(context, databaseId).stream()
            .flatMap(table -> context.regions().ofTable(table.id()).stream())
            .toList(),
        then);
  }

  private static List<TableSchema> tablesOf(Context context, long databaseId) {
    return context.catalog().tablesOf(databaseId).stream()
        .filter(Table::visible)
        .map(Table::schema)
        .filter(table -> !table.isView())
        .toList();
  }
}
