package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnUse;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns that a statement fills, in one version of its table. */
public final class Targets {
  private final TableSchema table;
  private final Into into;
  private final long now;
  private final List<Column> columns;
  private final boolean needsLatestVersion;
  private final boolean takesEveryColumn;

  /** Those that it fills, and those that ON CONFLICT updates. */
  private final Set<Column> used;

  private final List<Column> required;
  private final boolean upserts;

  /** The fields for which ON CONFLICT stores a NULL, where a merge keeps the old value. */
  private final Set<Column> replaced;

  /** Unless columns are named, at most {@code given} are taken. */
  public Targets(TableSchema table, Into into, int given, long now) {
    this.now = now;
    used = new HashSet<>();
    replaced = new HashSet<>();
    this.table = table;
    this.into = into;
    List<Column> all = table.visibleColumns();
    columns =
        into.columns().isEmpty()
            ? all.subList(0, Math.min(given, all.size()))
            : named(into.columns());
    used.addAll(columns);
    takesEveryColumn = into.columns().isEmpty() && given > all.size();
    needsLatestVersion =
        (into.onConflict() != null && !into.onConflict().key().isEmpty())
            || IntStream.range(0, into.columns().size())
                .anyMatch(i -> !into.columns().get(i).text().equals(columns.get(i).name()));
    required = requiredColumns();
    upserts = into.onConflict() != null && !into.onConflict().updates().isEmpty();
    if (into.onConflict() != null) {
      requireMerge(into.onConflict());
    }
  }

  private Targets(Targets same, long now) {
    this.now = now;
    table = same.table;
    into = same.into;
    columns = same.columns;
    needsLatestVersion = same.needsLatestVersion;
    takesEveryColumn = same.takesEveryColumn;
    used = same.used;
    required = same.required;
    upserts = same.upserts;
    replaced = same.replaced;
  }

  boolean areThoseOf(Into other, int given) {
    return into.equals(other) && given == columns.size();
  }

  /** The same, for a statement that began at another time. */
  Targets at(long otherNow) {
    return new Targets(this, otherNow);
  }

  /**
   * A field that is left out is not among them, since its row may exist. A serial column is not
   * either: it takes NULL for its next value.
   */
  private List<Column> requiredColumns() {
    ColumnRole neverNull = table.hasTime() ? ColumnRole.TIME : ColumnRole.TAG;
    List<Column> found = new ArrayList<>(1);
    for (Column column : table.columns()) {
      Declaration declared = column.declaration();
      if ((declared.notNull() || column.role() == neverNull)
          && !column.isHidden()
          && (used.contains(column)
              ? !declared.hasDefault(Declaration.Default.Kind.SERIAL)
              : column.role() != ColumnRole.FIELD && declared.byDefault() == null)) {
        found.add(column);
      }
    }
    return found;
  }

  /** The statement's {@code now()}, for defaults. */
  public long now() {
    return now;
  }

  public TableSchema table() {
    return table;
  }

  public List<Column> columns() {
    return columns;
  }

  /**
   * Whether an added column could change its meaning: as a better match for a name, or in the key.
   */
  public boolean needsLatestVersion() {
    return needsLatestVersion;
  }

  public Set<Column> used() {
    return used;
  }

  /** What a scan that confirms these targets rests on, or null for all columns (S6). */
  public @Nullable ColumnUse use() {
    return takesEveryColumn ? null : useOf(used);
  }

  public static ColumnUse useOf(Set<Column> columns) {
    return ColumnUse.ofNames(columns.stream().map(Column::name).toList());
  }

  /**
   * Whether rows for these columns may be stored in a later version. They must end up as if the
   * statement had run at one moment: either when it was bound, or now (S5).
   */
  public boolean fit(TableSchema later) {
    return later.id() == table.id() && (canCountAsOlderThan(later) || bindAlikeIn(later));
  }

  /** A column that was renamed may already have been copied to another, without these rows. */
  private boolean canCountAsOlderThan(TableSchema later) {
    Map<Integer, Column> byId =
        later.columns().stream().collect(Collectors.toMap(Column::id, column -> column));
    return later.holds(table.version(), Reliance.ROWS, null)
        && columns.stream()
            .allMatch(column -> {
              Column now = byId.get(column.id());
              return now != null && now.type() == column.type() && now.name().equals(column.name());
            });
  }

  private boolean bindAlikeIn(TableSchema later) {
    try {
      return new Targets(later, into, columns.size(), now).columns.equals(columns);
    } catch (TallowException _) {
      return false;
    }
  }

  /** Whether no two rows of the statement may have one key. */
  public boolean needsDistinctKeys() {
    return upserts;
  }

  public static TallowException repeatedKey() {
    return new TallowException(
        ErrorCode.CARDINALITY_VIOLATION,
        "ON CONFLICT DO UPDATE command cannot affect row a second time: two of its rows have the same key");
  }

  /** Refuses a row that lacks a value which it needs. */
  public void check(IntPredicate isNull) {
    for (Column column : required) {
      int position = columns.indexOf(column);
      if (position < 0 || isNull.test(position)) {
        throw DeclaredValues.nullIn(column);
      }
    }
  }

  /** Whether a NULL for some field takes away its stored value. */
  public boolean mayClear() {
    return upserts ? !replaced.isEmpty() : !table.hasTime();
  }

  /** In a table with a time, a NULL usually means only that nothing was measured. */
  public boolean isClearedByNull(Column column) {
    return upserts
        ? replaced.contains(column)
        : !table.hasTime() && column.role() == ColumnRole.FIELD && !column.isHidden();
  }

  /** Binds a value for a column, converted as INSERT does. */
  static Expression assign(Binder binder, Syntax syntax, Column column) {
    ValueType type = ValueType.shownFor(column);
    if (syntax instanceof Syntax.Call && syntax.equals(Syntax.useDefault())) {
      if (column.declaration().hasDefault(Declaration.Default.Kind.RANDOM_UUID)) {
        throw Errors.unsupported("setting a column to a random default");
      }
      return StoredValues.defaultOf(column, binder.context().now(), binder.context().zone());
    }
    if (type == ValueType.DOUBLE && syntax instanceof Syntax.Numeral(String digits)) {
      // Most values are these, and by way of a numeric they would lose time and the sign of zero.
      return ValueText.parse(type, digits, ZoneOffset.UTC);
    }
    Expression value = binder.bindPreferring(syntax, type);
    if (!Types.isAssignable(value.type(), type)) {
      throw Calls.mismatch(
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(column.name(), type.sqlName(), value.type().sqlName()));
    }
    return DeclaredValues.toStore(column, binder.convert(value, type));
  }

  private List<Column> named(List<Name> names) {
    Set<Column> found = new LinkedHashSet<>();
    for (Name name : names) {
      if (!found.add(named(name))) {
        throw Errors.syntax("column " + name + " specified more than once");
      }
    }
    return List.copyOf(found);
  }

  private Column named(Name name) {
    return named(table, name);
  }

  static Column named(TableSchema table, Name name) {
    Column column =
        name.find(table.columns().stream().filter(each -> !each.isHidden()).toList(), Column::name);
    if (column == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN,
          "column " + name + " of table \"" + table.name() + "\" does not exist");
    }
    return column;
  }

  /**
   * The unique indexes on which ON CONFLICT acts. If it names none, those are all of them. If it
   * names the primary key, there are none.
   */
  List<TableDeclaration.Index> arbiters(List<Name> key, @Nullable Name constraint) {
    List<TableDeclaration.Index> found =
        table.uniqueIndexes().stream()
            .filter(index ->
                constraint == null
                    ? key.isEmpty()
                        || Set.copyOf(named(key)).equals(Set.copyOf(table.columnsOf(index)))
                    : constraint.text().equals(index.name()))
            .toList();
    if (found.isEmpty()) {
      requireKey(key, constraint);
    }
    return found;
  }

  private void requireKey(List<Name> key, @Nullable Name constraint) {
    if ((constraint != null && (table.isKeyless() || !constraint.text().equals(table.keyName())))
        || (!key.isEmpty() && !Set.copyOf(named(key)).equals(Set.copyOf(table.key())))) {
      throw new TallowException(
          ErrorCode.INVALID_DEFINITION,
          "there is no unique constraint matching the ON CONFLICT specification");
    }
  }

  /** A plain write merges rows, so it honours only an ON CONFLICT that asks for just that. */
  private void requireMerge(Into.OnConflict conflict) {
    if (!table.uniqueIndexes().isEmpty()) {
      // The statement was taken for a plain write before its gateway knew of the index.
      throw new TallowException(
              ErrorCode.UNAVAILABLE, "the table has gained a unique index; run the statement again")
          .withoutEffect();
    }
    requireKey(conflict.key(), conflict.constraint());
    Set<Column> updated = new HashSet<>();
    for (Into.Update update : conflict.updates()) {
      Column column = named(update.column());
      if (!updated.add(column)) {
        throw Errors.syntax("multiple assignments to same column " + update.column());
      }
      if (!update.unlessNull() && column.role() == ColumnRole.FIELD) {
        replaced.add(column);
      }
    }
    used.addAll(updated);
    if (!columns.containsAll(replaced)
        || columns.stream()
            .anyMatch(column -> column.role() == ColumnRole.FIELD && !updated.contains(column))) {
      throw Errors.unsupported(
          "ON CONFLICT that does not update just the fields which are inserted, unless it names the inserted columns and the key's,");
    }
  }
}
