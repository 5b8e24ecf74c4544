package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ChangeScope;
import io.tallow.model.Database;
import io.tallow.model.LimitUse;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes some of a database's options. If gateways or regions go by one of them, every table gets
 * a new version in the same entry, by mark, commit, publish. A region that takes a request thus
 * confirms the options that it was planned under (S5, S6).
 */
sealed interface AlterDatabase extends Task {

  int MARKS_SINCE = 4;

  record Plan(SchemaChange.AlterDatabase request) implements AlterDatabase, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database old = context.catalog().database(request.database());
      Database.Options options = request.changes().applyTo(old.options());
      CatalogLimits.check(options);
      var altered = new Database(old.id(), old.name(), options);
      if (options.limitsRequestsLike(old.options())
          && options.undropWindow().equals(old.options().undropWindow())) {
        return context.done(new Change.DatabaseSet(altered));
      }
      if (context.state().version() < MARKS_SINCE) {
        return context.done(commit(context, altered));
      }
      ChangeScope pending = LimitUse.between(old.options(), options);
      return context.next(
          new AwaitMarks(altered), markAll(context, old.id(), RegionSpec.Mark.LIMITS, pending));
    }
  }

  @Since(MARKS_SINCE)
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

  @Since(MARKS_SINCE)
  record Commit(Database altered) implements AlterDatabase, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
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

  @Since(MARKS_SINCE)
  record Publish(long databaseId) implements AlterDatabase, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenInformed(context, databaseId, context::done);
    }
  }

  @Since(MARKS_SINCE)
  record Rollback(long databaseId) implements AlterDatabase, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(markAll(context, databaseId, RegionSpec.Mark.NONE, null));
    }
  }

  private static List<Change> commit(Context context, Database altered) {
    List<Change> changes = new ArrayList<>(List.of(new Change.DatabaseSet(altered)));
    // A longer window must not reopen a TTL whose rows may have been deleted.
    Duration window = context.catalog().database(altered.id()).options().undropWindow();
    for (TableSchema table : tablesOf(context, altered.id())) {
      changes.add(
          new Change.TableAltered(
              table
                  .withEachExpiry(each -> each.settledAt(context.expiryTime(), window))
                  .after(TableChange.Kind.LIMITS)
                  .storableAt(context.state().version())));
    }
    return changes;
  }

  private static List<Change> markAll(
      Context context, long databaseId, RegionSpec.Mark mark, @Nullable ChangeScope pending) {
    return tablesOf(context, databaseId).stream()
        .<Change>map(table -> new Change.TableMarked(table.id(), mark, pending))
        .toList();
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
