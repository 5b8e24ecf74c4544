package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.Declaration.Fallback;
import io.tallow.model.ErrorCode;
import io.tallow.model.FieldDefault;
import io.tallow.model.FlushMark;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A table's columns, the hidden ones included, while one statement changes them. */
final class ColumnEditor {

  private final String table;
  private final List<Column> columns;
  private int nextId;

  /** Made at first use, since most statements add one column at most. */
  private @Nullable Set<String> names;

  private int lookups;

  ColumnEditor(String table, List<Column> columns, int nextId) {
    this.table = table;
    this.columns = new ArrayList<>(columns);
    this.nextId = nextId;
  }

  List<Column> columns() {
    return columns;
  }

  int nextId() {
    return nextId;
  }

  boolean hasTime() {
    return columns.isEmpty() || !columns.getFirst().name().equals(TableSchema.HIDDEN_TIME);
  }

  boolean has(String name) {
    if (names == null && ++lookups > 2) {
      names = columns.stream().map(Column::name).collect(Collectors.toCollection(HashSet::new));
    }
    return names == null
        ? columns.stream().anyMatch(each -> each.name().equals(name))
        : names.contains(name);
  }

  Column require(String name) {
    return columns.stream()
        .filter(each -> each.name().equals(name) && !each.isHidden())
        .findFirst()
        .orElseThrow(() ->
            new TallowException(ErrorCode.UNKNOWN_COLUMN, describe(name) + " does not exist"));
  }

  void addHiddenTime() {
    columns.add(
        new Column(nextId++, TableSchema.HIDDEN_TIME, ColumnType.TIMESTAMP, ColumnRole.TIME));
  }

  static String hiddenName(int id) {
    return "tallow:hidden:" + id;
  }

  Column addHidden(ColumnType type, ColumnRole role, Declaration declared) {
    return append(new ColumnDefinition(hiddenName(nextId), type, role, declared.asHidden()));
  }

  void add(ColumnDefinition column) {
    boolean isTime = column.role() == ColumnRole.TIME;
    boolean isSecondTime =
        isTime && columns.stream().anyMatch(each -> each.role() == ColumnRole.TIME);
    Column added = append(column);
    if (isTime != (column.type() == ColumnType.TIMESTAMP) || isSecondTime) {
      throw Checks.invalid(
          "column \""
              + column.name()
              + "\": a table can have only one timestamp column, as part of its key");
    }
    if (column.role() == ColumnRole.TAG && column.type() != ColumnType.TEXT) {
      throw Checks.invalid("tag \"" + column.name() + "\" must be TEXT");
    }
    Declaration declared = added.declared();
    if (declared != null) {
      String constant = declared.byDefault() == null ? null : declared.byDefault().value();
      redeclare(
          added,
          constant == null || added.role() != ColumnRole.FIELD
              ? declared
              : declared.withFallback(Fallback.ofConstant(constant)));
    }
  }

  private Column append(ColumnDefinition column) {
    claim(column.name());
    Checks.checkCount("columns in a table", columns.size() + 1L, TableSchema.MOST_COLUMNS);
    columns.add(column.withId(nextId++));
    return columns.getLast();
  }

  void rename(Column old, String newName) {
    claim(newName);
    replace(old, new Column(old.id(), newName, old.type(), old.role(), old.declared()));
    release(old.name());
  }

  /** Takes the hidden columns behind it along. */
  void drop(Column column) {
    if (column.role() != ColumnRole.FIELD) {
      throw Checks.invalid(
          "column \"" + column.name() + "\" is part of the primary key and cannot be dropped");
    }
    columns.remove(column);
    release(column.name());
    Fallback fallback = column.declaration().fallback();
    if (fallback != null && fallback.source() != Fallback.Source.CONSTANT) {
      drop(withId(fallback.columnId()));
    }
  }

  /** Where the values cannot stay as they are stored, the old column is hidden behind a new one. */
  void widen(Column old, ColumnDefinition wanted) {
    Column next = wanted.withId(old.id());
    if (!Widening.holdsAll(old, next)
        || (old.role() != ColumnRole.FIELD && !Widening.isStoredAlike(old, next))) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "ALTER COLUMN can only make "
              + describe(old.name())
              + " a wider number or a longer text; add a new column instead");
    }
    Declaration declared = old.declaration().withTypeOf(wanted.declaration());
    if (Widening.isStoredAlike(old, next)) {
      redeclare(old, declared);
      return;
    }
    hide(old);
    redeclare(
        append(wanted),
        declared.withFallback(new Fallback(Fallback.Source.FORMER_TYPE, old.id(), null)));
  }

  private void hide(Column old) {
    replace(old, old.withDeclaration(old.declaration().asHidden()));
    rename(withId(old.id()), hiddenName(old.id()));
  }

  /**
   * Hides a field behind the column that a lost widening made, and returns that column.
   *
   * @param lastType the field's own at that time
   */
  Column regainWider(Column old, Declaration lastType, FlushMark.Form wider) {
    Declaration last = old.declaration().withTypeOf(lastType);
    var _ = retypeDefaults(last);
    replace(old, old.withDeclaration(last));
    hide(withId(old.id()));
    var former = new Fallback(Fallback.Source.FORMER_TYPE, old.id(), null);
    return regain(
        new Column(
            wider.id(),
            old.name(),
            requireNonNull(wider.link()).stored(),
            old.role(),
            last.withTypeOf(wider.type()).withFallback(former)));
  }

  /** Gives a field the hidden column for its defaults that a lost change made, and returns it. */
  Column regainDefaults(Column field, Fallback defaults) {
    int id = defaults.columnId();
    var _ =
        regain(
            new Column(
                id, hiddenName(id), field.type(), field.role(), field.declaration().asHidden()));
    replace(field, field.withDeclaration(field.declaration().withFallback(defaults)));
    return withId(field.id());
  }

  private Column regain(Column column) {
    claim(column.name());
    Checks.checkCount("columns in a table", columns.size() + 1L, TableSchema.MOST_COLUMNS);
    columns.add(column);
    columns.sort(Comparator.comparingInt(Column::id));
    return column;
  }

  /** Also gives a field the hidden column for its defaults, if it needs one from now on. */
  void redeclare(Column old, Declaration declared) {
    checkDefault(old.withDeclaration(declared));
    Fallback fallback = declared.fallback();
    if (!retypeDefaults(declared)
        && old.role() == ColumnRole.FIELD
        && needsStoredDefaults(declared)) {
      fallback =
          new Fallback(
              Fallback.Source.DEFAULTS, addHidden(old.type(), old.role(), declared).id(), null);
    }
    replace(old, old.withDeclaration(declared.withFallback(fallback)));
  }

  /** Gives a field's hidden defaults its type, and says whether it has any. */
  private boolean retypeDefaults(Declaration field) {
    Fallback fallback = field.fallback();
    if (fallback == null || fallback.source() != Fallback.Source.DEFAULTS) {
      return false;
    }
    Column defaults = withId(fallback.columnId());
    replace(defaults, defaults.withDeclaration(defaults.declaration().withTypeOf(field)));
    return true;
  }

  private boolean needsStoredDefaults(Declaration declared) {
    String unwritten = FieldDefault.unwrittenValue(declared, this::withId);
    // A NULL that leaves an existing field as it is counts only for a new row, like a default.
    return !FieldDefault.isDefault(unwritten, declared)
        || (unwritten != null && !declared.notNull());
  }

  private void checkDefault(Column column) {
    Declaration declared = column.declaration();
    Checks.checkText(
        "a default", declared.byDefault() == null ? null : declared.byDefault().value());
    Checks.checkText("a comment", declared.comment());
    boolean isSerial = declared.hasDefault(Declaration.Default.Kind.SERIAL);
    if (hasTime() && (isSerial || declared.hasDefault(Declaration.Default.Kind.RANDOM_UUID))) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          describe(column.name())
              + " cannot be serial or random, since the table has a time in its key and collectors resend their rows");
    }
    if (isSerial
        && (!ValueType.shownFor(column).isInteger()
            || columns.stream()
                .anyMatch(each ->
                    each.id() != column.id()
                        && each.declaration().hasDefault(Declaration.Default.Kind.SERIAL)))) {
      throw Checks.invalid("a table can have only one serial column, which must be an integer");
    }
  }

  Column withId(int id) {
    return columns.stream().filter(each -> each.id() == id).findFirst().orElseThrow();
  }

  private void replace(Column old, Column next) {
    columns.set(columns.lastIndexOf(old), next);
  }

  private void claim(String name) {
    Checks.checkName("column", name);
    if (has(name)) {
      throw new TallowException(ErrorCode.DUPLICATE_COLUMN, describe(name) + " already exists");
    }
    if (names != null) {
      names.add(name);
    }
  }

  private void release(String name) {
    if (names != null) {
      names.remove(name);
    }
  }

  private String describe(String column) {
    return "column \"" + column + "\" of table \"" + table + "\"";
  }
}
