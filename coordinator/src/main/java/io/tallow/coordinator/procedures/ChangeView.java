package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates, replaces or drops a view, under its database's lock. A view has no region that could
 * refuse a plan made from its old definition. So one table that the old definition reads serves as
 * its witness, and gets a new version in the same entry, by mark, commit, publish (S5, S6).
 */
sealed interface ChangeView extends Task {
  record Plan(SchemaChange request) implements ChangeView, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (request instanceof SchemaChange.RefuseView(_, String code, String message)) {
        throw new TallowException(ErrorCode.valueOf(code), message);
      }
      List<Change> changes = changesFor(context, request);
      Views views = viewsOf(context, request);
      Table old = context.catalog().findTable(views.databaseId(), nameIn(request));
      return views.below(old == null ? List.of() : List.of(old.schema())).stream()
          .filter(table -> !table.isView())
          .findFirst()
          .map(witness ->
              context.next(
                  new AwaitMarks(witness.id(), request),
                  new Change.TableMarked(witness.id(), RegionSpec.Mark.ADDITIVE)))
          .orElseGet(() -> context.done(changes));
    }
  }

  record AwaitMarks(long witnessId, SchemaChange request) implements ChangeView, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenInformed(
          context.regions().ofTable(witnessId), () -> context.next(new Commit(witnessId, request)));
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(witnessId);
    }
  }

  record Commit(long witnessId, SchemaChange request) implements ChangeView, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Change> changes = new ArrayList<>(changesFor(context, request));
      changes.add(
          new Change.TableAltered(
              context.catalog().table(witnessId).schema().after(TableChange.Kind.VIEWS)));
      return context.next(new AlterTable.Publish(witnessId), changes);
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(witnessId);
    }
  }

  private static Views viewsOf(Context context, SchemaChange request) {
    return new Views(context.catalog(), context.catalog().database(request.database()).id());
  }

  private static String nameIn(SchemaChange request) {
    return request instanceof SchemaChange.CreateView create
        ? create.name()
        : ((SchemaChange.DropView) request).name();
  }

  private static List<Change> changesFor(Context context, SchemaChange request) {
    ViewEditor editor = new ViewEditor(viewsOf(context, request));
    return request instanceof SchemaChange.CreateView create
        ? editor.create(create, context.state().nextId(), context.room())
        : editor.drop((SchemaChange.DropView) request);
  }
}
