package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.Declaration.Default;
import io.tallow.model.Declaration.Fallback;
import io.tallow.model.Declaration.Fallback.Source;
import io.tallow.model.FlushMark;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * A wider type or a default can also add a column that is read together with the field. Without it,
 * the field would show values that were overwritten, or a default that its row never had.
 *
 * <p>None is ever taken back, so the table can repeat them as its {@link FlushMark}s show them.
 */
public final class LostColumns {
  private static final Default ANY = new Default(Default.Kind.NOW, null);

  private LostColumns() {}

  /**
   * Whether a mark would show every wider type and first default of these columns. Without types, a
   * later column that stores NULL may have taken the place of one of them.
   */
  public static boolean areShownBy(FlushMark mark, TableSchema table) {
    return mark.hasTypes()
        || (!mark.equals(FlushMark.NONE)
            && mark.columns().stream().allMatch(form -> form.id() < table.nextColumnId())
            && table.columns().stream().noneMatch(Widening::canHappenInPlace));
  }

  /**
   * The table with the changes that a mark shows. Throws if that takes too many columns. Give the
   * mark with the most ids first, or a field may get a new column in place of a lost one.
   */
  public static TableSchema repeat(FlushMark mark, TableSchema known) {
    Map<Integer, FlushMark.Form> forms =
        mark.columns().stream().collect(Collectors.toMap(FlushMark.Form::id, form -> form));
    TableSchema table = withLinkedColumns(forms, known);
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
   * Notes where the ids begin that no catalog or mark explains, if {@link #misreads} needs that.
   */
  public static TableSchema withFirstLostId(TableSchema table, int id) {
    return table.columns().stream().anyMatch(LostColumns::hasConstant)
        ? table.withDeclaration(table.declaration().withFirstLostId(id))
        : table;
  }

  /**
   * Whether a logged row would read a field's constant, although it has a value in a lost column
   * that may have taken that field's place.
   */
  public static boolean misreads(TableSchema table, RowBuilder row) {
    int firstLost = table.declaration().firstLostId();
    if (firstLost == 0) {
      return false;
    }
    BitSet written = row.fieldIds();
    return written.stream().anyMatch(id -> id >= firstLost)
        && table.visibleColumns().stream()
            .anyMatch(field -> readsConstant(table, field, written, firstLost));
  }

  private static boolean readsConstant(
      TableSchema table, Column field, BitSet written, int firstLost) {
    if (written.get(field.id())) {
      return false;
    }
    Column hidden = table.fallbackOf(field);
    return hidden == null
        ? hasConstant(field) && field.id() < firstLost
        : readsConstant(table, hidden, written, firstLost);
  }

  private static boolean hasConstant(Column column) {
    Fallback fallback = column.declaration().fallback();
    return fallback != null && fallback.source() == Source.CONSTANT;
  }

  private static TableSchema withLinkedColumns(
      Map<Integer, FlushMark.Form> forms, TableSchema table) {
    Map<Fallback, FlushMark.Form> readers = new HashMap<>();
    for (FlushMark.Form form : forms.values()) {
      if (form.link() != null) {
        readers.put(form.link().fallback(), form);
      }
    }
    var editor = new ColumnEditor(table.name(), table.columns(), table.nextColumnId());
    for (Column field : table.visibleColumns()) {
      Column regained = regain(field, forms, readers, editor);
      if (regained.id() != field.id()) {
        editor.redeclare(regained, regained.declaration());
      }
    }
    return editor.columns().size() == table.columns().size()
        ? table
        : table.redefined(table.name(), editor.columns(), editor.nextId());
  }

  /** Follows a field through each type that it has had since, and returns it under the last. */
  private static Column regain(
      Column known,
      Map<Integer, FlushMark.Form> forms,
      Map<Fallback, FlushMark.Form> readers,
      ColumnEditor editor) {
    FlushMark.Form form = forms.get(known.id());
    if (form == null) {
      return known;
    }
    Column field = known;
    Fallback own = field.declaration().fallback();
    if (form.isOver(Source.DEFAULTS) && (own == null || own.source() != Source.DEFAULTS)) {
      field = editor.regainDefaults(field, requireNonNull(form.link()).fallback());
    }
    FlushMark.Form above = readers.get(new Fallback(Source.FORMER_TYPE, field.id(), null));
    if (above == null) {
      return field;
    }
    // A field's hidden defaults come between it and its former type.
    FlushMark.Form wider =
        readers.getOrDefault(new Fallback(Source.DEFAULTS, above.id(), null), above);
    return regain(editor.regainWider(field, form.type(), wider), forms, readers, editor);
  }

  /**
   * Drops the views that would have barred those changes, as the lost history must have done.
   * Returns the changed table without their rollups.
   */
  public static TableSchema dropViews(CatalogDraft draft, TableSchema old, TableSchema changed) {
    var views = new Views(draft);
    views.follow(old, changed);
    Set<Integer> known = old.columns().stream().map(Column::id).collect(Collectors.toSet());
    for (Column after : changed.visibleColumns()) {
      if (known.contains(after.id()) && !Rollups.readAlike(old.column(after.id()), after)) {
        views.dropWithDependents(
            views.using(old, after).stream().filter(TableSchema::isMaterialized).toList());
      }
    }
    return new Rollups(draft).withoutDropped(changed);
  }
}
