package io.tallow.model.draft;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes or drops a view in a draft, or throws the error that a user should see. */
record ViewEditor(CatalogDraft draft, Views views) {
  private static final int LONGEST_QUERY = 65_536;

  void create(SchemaChange.CreateView request) {
    String name = request.name();
    View view =
        request.view().materialized()
            ? request.view()
            : request
                .view()
                .withSources(request.view().sources().stream().map(this::renumbered).toList());
    Checks.checkName("view", name);
    Checks.checkCount("characters in a view", view.query().length(), LONGEST_QUERY);
    Checks.checkCount("columns in a view", view.outputs().size(), TableSchema.MOST_COLUMNS);
    view.outputs().forEach(output -> Checks.checkName("column", output.name()));
    Checks.checkCount(
        "columns in the tables that a view reads",
        view.sources().stream().mapToLong(source -> source.columns().size()).sum(),
        4 * TableSchema.MOST_COLUMNS);
    TableSchema old = draft.rely(name);
    if (old != null && request.ifNotExists()) {
      return;
    }
    if (old != null && !request.orReplace()) {
      throw Checks.duplicateTable(name);
    }
    List<Long> ids = request.sourceIds();
    List<TableSchema> sources =
        IntStream.range(0, view.sources().size())
            .mapToObj(i -> unchanged(view.sources().get(i), ids == null ? null : ids.get(i)))
            .toList();
    if (old == null) {
      draft.add(TableSchema.ofView(draft.newId(), draft.databaseId(), name, 1, view), 0);
      if (view.materialized()) {
        new Rollups(draft).create(request);
      }
      return;
    }
    requireKind(old, false);
    List<View.Output> kept = definitionOf(old).outputs();
    if (view.outputs().size() < kept.size()
        || !view.outputs().subList(0, kept.size()).equals(kept)) {
      throw invalid(
          "a view that is replaced must keep the names and types of its columns, and can only add more at the end");
    }
    if (views.below(sources).contains(old)) {
      throw invalid("view \"" + name + "\" would read itself");
    }
    draft.redefine(old, Views.replaced(old, view));
    draft.touch(old).needsAnchor = true;
  }

  /** The block's own columns get later ids when another client adds a column before the commit. */
  private View.Source renumbered(View.Source source) {
    TableSchema table = draft.find(source.table());
    if (table == null || table.isView()) {
      return source;
    }
    int firstNewId = draft.firstNewId(table);
    Map<String, Integer> own =
        table.columns().stream()
            .filter(column -> column.id() >= firstNewId)
            .collect(Collectors.toMap(Column::name, Column::id));
    return new View.Source(
        source.writtenAs(),
        source.table(),
        source.columns().stream()
            .map(input ->
                new View.Input(
                    own.getOrDefault(input.name(), input.id()), input.name(), input.used()))
            .toList());
  }

  void rename(SchemaChange.RenameView request) {
    TableSchema old = draft.rely(request.name());
    if (old == null) {
      throw Checks.unknownTable(request.name());
    }
    var _ = definitionOf(old);
    Checks.checkName("view", request.newName());
    if (draft.rely(request.newName()) != null) {
      throw Checks.duplicateTable(request.newName());
    }
    TableSchema renamed = old.redefined(request.newName(), old.columns(), old.nextColumnId());
    draft.touch(old).needsAnchor = true;
    new Rollups(draft).change(old, rollup -> rollup.renamed(request.newName()));
    views.follow(old, renamed);
    draft.redefine(old, renamed);
  }

  void drop(SchemaChange.DropView request) {
    String name = request.name();
    TableSchema old = draft.rely(name);
    if (old == null) {
      if (request.ifExists()) {
        return;
      }
      throw new TallowException(ErrorCode.UNKNOWN_TABLE, "view \"" + name + "\" does not exist");
    }
    requireKind(old, request.materialized());
    if (!request.cascade()) {
      Views.requireNone(views.reading(name), "view \"" + name + "\"");
    }
    draft.touch(old).needsAnchor = true;
    new Rollups(draft).drop(old);
    views.dropWithDependents(List.of(old));
  }

  /**
   * A materialized view may be all that is left of its rows, so a statement must say that it means
   * one.
   */
  private static void requireKind(TableSchema view, boolean materialized) {
    if (definitionOf(view).materialized() != materialized) {
      throw new TallowException(
          ErrorCode.WRONG_OBJECT_TYPE,
          "\""
              + view.name()
              + (materialized
                  ? "\" is not a materialized view"
                  : "\" is a materialized view; use DROP MATERIALIZED VIEW to remove it"));
    }
  }

  /** The gateway bound the query before the lock was taken. */
  private TableSchema unchanged(View.Source source, @Nullable Long boundId) {
    TableSchema table = draft.rely(source.table());
    if (table == null) {
      throw Checks.unknownTable(source.table());
    }
    Set<View.Input> present = new HashSet<>(View.inputsOf(table, _ -> true));
    if ((boundId != null && boundId != table.id())
        || !source.columns().stream().filter(View.Input::used).allMatch(present::contains)) {
      throw changedMeanwhile(table);
    }
    return table;
  }

  static TallowException changedMeanwhile(TableSchema table) {
    return invalid(
        "\"" + table.name() + "\" changed while the view was being made; run the statement again");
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
