package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.ValueType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the views of a draft depend on. */
record Views(CatalogDraft draft) {
  /** The views that read a table or view directly. */
  List<TableSchema> reading(String name) {
    return where(view -> view.reads(name));
  }

  /** Drops these tables or views, and every view that is built on them. */
  void dropWithDependents(List<TableSchema> roots) {
    Map<String, List<TableSchema>> readers = new HashMap<>();
    for (TableSchema view : draft.views()) {
      view.sourceNames()
          .forEach(source -> readers.computeIfAbsent(source, _ -> new ArrayList<>()).add(view));
    }
    reach(roots, table -> readers.getOrDefault(table.name(), List.of())).forEach(draft::remove);
  }

  /** These tables or views, and all that a query of them reads. */
  Collection<TableSchema> below(List<TableSchema> roots) {
    return reach(
        roots,
        table ->
            table.sourceNames().stream().map(name -> requireNonNull(draft.find(name))).toList());
  }

  /** Lets views follow a table's new name, and drops those that use a column which it has lost. */
  void follow(TableSchema old, TableSchema altered) {
    List<TableSchema> broken =
        lost(old, altered).stream().flatMap(column -> using(old, column).stream()).toList();
    if (!broken.isEmpty()) {
      dropWithDependents(broken);
    }
    if (!altered.name().equals(old.name())) {
      for (TableSchema reader : reading(old.name())) {
        draft.redefine(
            reader,
            replaced(
                reader, requireNonNull(reader.view()).afterRename(old.name(), altered.name())));
      }
    }
  }

  /** Refuses to take a column from under a view, unless the statement says CASCADE for it. */
  void check(TableSchema old, TableSchema altered, List<AlterAction> actions) {
    requireRollupsReadAlike(old, altered);
    for (Column column : lost(old, altered)) {
      if (actions.stream()
          .noneMatch(action ->
              action instanceof AlterAction.DropColumn drop
                  && drop.cascade()
                  && drop.column().equals(column.name()))) {
        requireNone(
            using(old, column),
            "column \"%s\" of table \"%s\"".formatted(column.name(), old.name()));
      }
    }
  }

  /** A rollup is bound once, so the way in which its columns are read must not change. */
  private void requireRollupsReadAlike(TableSchema old, TableSchema altered) {
    for (Column column :
        old.allRollups().isEmpty() ? List.<Column>of() : altered.visibleColumns()) {
      if (column.id() < old.nextColumnId() && !Rollups.readAlike(column, old.column(column.id()))) {
        requireNone(
            using(old, column).stream().filter(TableSchema::isMaterialized).toList(),
            "the type and the default of column \"" + column.name() + "\"");
      }
    }
  }

  static void requireNone(List<TableSchema> dependents, String what) {
    if (!dependents.isEmpty()) {
      throw new TallowException(
          ErrorCode.HAS_DEPENDENTS,
          "%s \"%s\" depends on %s; drop the view first, or use DROP ... CASCADE"
              .formatted(
                  dependents.getFirst().isMaterialized() ? "materialized view" : "view",
                  dependents.getFirst().name(),
                  what));
    }
  }

  static TableSchema replaced(TableSchema old, View view) {
    return TableSchema.ofView(old.id(), old.databaseId(), old.name(), old.version(), view);
  }

  /** The columns that are gone, or have another type. */
  private static List<Column> lost(TableSchema old, TableSchema altered) {
    // Most changes leave all but a few columns of a wide table as they are.
    List<Column> before = old.columns();
    List<Column> after = altered.columns();
    int first = Column.commonStart(before, after);
    int last = Column.commonEnd(before, after, Math.min(before.size(), after.size()) - first);

    Map<Integer, ValueType> types =
        after.subList(first, after.size() - last).stream()
            .filter(column -> !column.isHidden())
            .collect(Collectors.toMap(Column::id, ValueType::shownFor));
    return before.subList(first, before.size() - last).stream()
        .filter(column -> types.get(column.id()) != ValueType.shownFor(column))
        .toList();
  }

  List<TableSchema> using(TableSchema table, Column column) {
    return where(view -> view.uses(table.name(), column.id()));
  }

  private List<TableSchema> where(Predicate<View> wanted) {
    return draft.views().stream()
        .filter(table -> wanted.test(requireNonNull(table.view())))
        .toList();
  }

  private static Collection<TableSchema> reach(
      List<TableSchema> roots, Function<TableSchema, List<TableSchema>> neighbours) {
    Map<Long, TableSchema> reached = new LinkedHashMap<>();
    Deque<TableSchema> waiting = new ArrayDeque<>(roots);
    while (!waiting.isEmpty()) {
      TableSchema next = waiting.remove();
      if (reached.put(next.id(), next) == null) {
        waiting.addAll(neighbours.apply(next));
      }
    }
    return reached.values();
  }
}
