package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.wire.CatalogBytes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works out the changes that make or drop a view, or throws the error that a user should see. */
record ViewEditor(Views views) {
  List<Change> create(SchemaChange.CreateView request, long newId, CatalogRoom room) {
    String name = request.name();
    View view = request.view();
    CatalogLimits.checkName("view", name);
    CatalogLimits.checkCount(
        "characters in a view", view.query().length(), CatalogLimits.VIEW_LENGTH);
    CatalogLimits.checkCount("columns in a view", view.outputs().size(), CatalogLimits.COLUMNS);
    view.outputs().forEach(output -> CatalogLimits.checkName("column", output.name()));
    CatalogLimits.checkCount(
        "columns in the tables that a view reads",
        view.sources().stream().mapToLong(source -> source.columns().size()).sum(),
        4 * CatalogLimits.COLUMNS);
    TableSchema old = find(name);
    if (old != null && !request.orReplace()) {
      throw SchemaChanges.duplicateTable(name);
    }
    List<Long> ids = request.sourceIds();
    List<TableSchema> sources =
        IntStream.range(0, view.sources().size())
            .mapToObj(i -> unchanged(view.sources().get(i), ids == null ? null : ids.get(i)))
            .toList();
    TableSchema made = TableSchema.ofView(newId, views.databaseId(), name, 1, view);
    room.require(
        views.databaseId(), CatalogBytes.of(made) - (old == null ? 0 : CatalogBytes.of(old)));
    if (old == null) {
      CatalogLimits.checkCount(
          "tables in a database",
          views.catalog().countTablesOf(views.databaseId()) + 1L,
          CatalogLimits.TABLES);
      return List.of(new Change.TablePrepared(made), new Change.TableShown(newId));
    }
    List<View.Output> kept = definitionOf(old).outputs();
    if (view.outputs().size() < kept.size()
        || !view.outputs().subList(0, kept.size()).equals(kept)) {
      throw invalid(
          "a view that is replaced must keep the names and types of its columns, and can only add more at the end");
    }
    if (views.below(sources).contains(old)) {
      throw invalid("view \"" + name + "\" would read itself");
    }
    return List.of(new Change.TableAltered(Views.replaced(old, view)));
  }

  List<Change> drop(SchemaChange.DropView request) {
    String name = request.name();
    TableSchema old = find(name);
    if (old == null) {
      if (request.ifExists()) {
        return List.of();
      }
      throw new TallowException(ErrorCode.UNKNOWN_TABLE, "view \"" + name + "\" does not exist");
    }
    var _ = definitionOf(old);
    if (!request.cascade()) {
      Views.requireNone(views.reading(name), "view \"" + name + "\"");
    }
    return views.removalOf(List.of(old));
  }

  /**
   * The gateway bound the query before the lock was taken. In one table, a column's id fixes its
   * type.
   */
  private TableSchema unchanged(View.Source source, @Nullable Long boundId) {
    TableSchema table = find(source.table());
    if (table == null) {
      throw SchemaChanges.unknownTable(source.table());
    }
    Set<View.Input> present = new HashSet<>(View.inputsOf(table, _ -> true));
    if ((boundId != null && boundId != table.id())
        || !source.columns().stream().filter(View.Input::used).allMatch(present::contains)) {
      throw invalid(
          "\""
              + table.name()
              + "\" changed while the view was being made; run the statement again");
    }
    return table;
  }

  private @Nullable TableSchema find(String name) {
    Table table = views.catalog().findTable(views.databaseId(), name);
    return table == null ? null : table.schema();
  }

  private static View definitionOf(TableSchema table) {
    if (table.view() == null) {
      throw new TallowException(
          ErrorCode.WRONG_OBJECT_TYPE, "\"" + table.name() + "\" is not a view");
    }
    return table.view();
  }

  private static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }
}
