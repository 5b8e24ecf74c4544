package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.Declaration.Default;
import io.tallow.model.FlushMark;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets a table from an older catalog read manifests that were written since. Only two changes give
 * a column's id values that its earlier definition would misread: a wider type, and a first
 * default, from which on it stores NULL as a reserved value. Neither is ever taken back, so the
 * table can repeat them as its {@link FlushMark}s show them.
 */
public final class LostColumns {
  private static final Default ANY = new Default(Default.Kind.NOW, null);

  private LostColumns() {}

  /** Whether a mark would show every such change to these columns. */
  public static boolean areShownBy(FlushMark mark, TableSchema table) {
    if (!mark.hasTypes()) {
      return !mark.equals(FlushMark.NONE)
          && table.columns().stream().noneMatch(Widening::canHappenInPlace);
    }
    Set<Integer> listed =
        mark.columns().stream().map(FlushMark.Form::id).collect(Collectors.toSet());
    return table.columns().stream()
        .allMatch(column -> column.id() >= mark.completeFrom() || listed.contains(column.id()));
  }

  /** The table with the changes that a mark shows. Throws if that takes too many columns. */
  public static TableSchema repeat(FlushMark mark, TableSchema table) {
    Map<Integer, FlushMark.Form> forms =
        mark.columns().stream().collect(Collectors.toMap(FlushMark.Form::id, form -> form));
    List<AlterAction> actions = new ArrayList<>();
    for (Column column : table.visibleColumns()) {
      FlushMark.Form form = forms.get(column.id());
      if (form == null) {
        continue;
      }
      Column flushed = column.withDeclaration(column.declaration().withTypeOf(form.type()));
      if (mark.hasTypes() && !flushed.equals(column) && Widening.holdsAll(column, flushed)) {
        actions.add(new AlterAction.WidenColumn(flushed.definition()));
      }
      if (form.storesNull() && column.declaration().fallback() == null) {
        actions.add(new AlterAction.SetDefault(column.name(), ANY));
        actions.add(new AlterAction.SetDefault(column.name(), column.declaration().byDefault()));
      }
    }
    return actions.isEmpty() ? table : SchemaEditor.edit(table, actions);
  }

  /**
   * Drops the views that would have barred those changes, as the lost history must have done.
   * Returns the changed table without their rollups.
   */
  public static TableSchema dropViews(CatalogDraft draft, TableSchema old, TableSchema changed) {
    var views = new Views(draft);
    for (Column before : old.visibleColumns()) {
      Column after = changed.column(before.id());
      boolean isRetyped = ValueType.shownFor(before) != ValueType.shownFor(after);
      if (!Rollups.readAlike(before, after)) {
        views.dropWithDependents(
            views.reading(old.name()).stream()
                .filter(view -> requireNonNull(view.view()).uses(old.name(), before.id()))
                .filter(view -> isRetyped || view.isMaterialized())
                .toList());
      }
    }
    return new Rollups(draft).withoutDropped(changed);
  }
}
