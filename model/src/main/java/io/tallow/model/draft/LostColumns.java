package io.tallow.model.draft;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.Declaration.Default;
import io.tallow.model.FlushMark;
import io.tallow.model.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Lets a table from an older catalog read manifests that were written since. Three changes leave
 * values under a column's id that its earlier definition would misread:
 *
 * <ul>
 *   <li>a wider type;
 *   <li>a first default, from which on the field stores NULL as a reserved value;
 *   <li>a drop, after which flushes leave out new values while objects keep overwritten ones.
 * </ul>
 *
 * None is ever taken back, so the table can repeat them as its {@link FlushMark}s show them.
 */
public final class LostColumns {
  private static final Default ANY = new Default(Default.Kind.NOW, null);

  private LostColumns() {}

  /** Whether a mark would show every wider type and first default of these columns. */
  public static boolean areShownBy(FlushMark mark, TableSchema table) {
    return mark.hasTypes()
        || (!mark.equals(FlushMark.NONE)
            && table.columns().stream().noneMatch(Widening::canHappenInPlace));
  }

  /** The table with the changes that a mark shows. Throws if that takes too many columns. */
  public static TableSchema repeat(FlushMark mark, TableSchema table) {
    Map<Integer, FlushMark.Form> forms =
        mark.columns().stream().collect(Collectors.toMap(FlushMark.Form::id, form -> form));
    List<AlterAction> actions = new ArrayList<>();
    for (Column column : table.visibleColumns()) {
      FlushMark.Form form = forms.get(column.id());
      if (form == null) {
        if (column.id() < mark.nextColumnId()) {
          actions.add(new AlterAction.DropColumn(column.name(), false));
        }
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
    views.follow(old, changed);
    for (Column after : changed.visibleColumns()) {
      if (!Rollups.readAlike(old.column(after.id()), after)) {
        views.dropWithDependents(
            views.using(old, after).stream().filter(TableSchema::isMaterialized).toList());
      }
    }
    return new Rollups(draft).withoutDropped(changed);
  }
}
