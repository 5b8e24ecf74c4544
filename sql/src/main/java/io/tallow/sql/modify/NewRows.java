package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.Checks;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Identifiers;
import io.tallow.model.expression.NullMark;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.NewIds;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.DeclaredValues;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.catalog.Replanning;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes given rows as if each were new: with its defaults, its serial value, and its number in
 * a table without a key. A field's default goes into its hidden column (see {@link
 * Declaration.Fallback}), so that it can still be left out if the row turns out to exist.
 */
final class NewRows {
  /** Unlike other defaults, these take memory in every row. */
  private static final int MOST_RANDOM_VALUES = 300_000;

  private final Session session;
  private final TableSchema table;
  private final List<FieldDefault> fields;
  private final List<Column> uniqueFields;
  private final List<Column> generatedKey;
  private final Map<List<Column>, RowLayout> layouts = new HashMap<>();
  private @Nullable RowLayout lastLayout;
  private final @Nullable Column serial;
  private long lastSerial;
  private int numbered;
  private boolean areAllNew = true;

  NewRows(Session session, TableSchema table) {
    // A key may be generated, by a default or by a value such as now(), and so differ at each try.
    if (session.numbering() != null && !table.isKeyless()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "only a table without a primary key takes numbered rows; send this INSERT to /sql");
    }
    if (session.ignoresKey() && table.generatesValues()) {
      throw Replanning.tableChanged();
    }
    this.session = session;
    this.table = table;
    fields = FieldDefault.of(table);
    uniqueFields =
        fields.stream()
            .map(FieldDefault::field)
            .filter(field ->
                table.uniqueIndexes().stream()
                    .anyMatch(index -> table.columnsOf(index).contains(field)))
            .toList();
    generatedKey =
        table.columns().stream()
            .filter(column ->
                column.role() != ColumnRole.FIELD
                    && (table.isKeyless() || column.declaration().byDefault() != null))
            .toList();
    serial = table.hasTime() ? null : table.serialColumn();
    lastSerial = table.declaration().lastSerial();
  }

  /** Waits for the table's turn, which must come before any row is completed. */
  CompletableFuture<?> awaitTurn() {
    return WriteTurns.await(session, table)
        .thenAccept(last -> lastSerial = Math.max(lastSerial, last));
  }

  /** Whether the table declares nothing that {@link #complete} would act on. */
  boolean isNeedless() {
    return fields.isEmpty() && generatedKey.isEmpty();
  }

  /** Whether every row so far has got a key that no stored row can have. */
  boolean areAllNew() {
    return areAllNew;
  }

  /** A serial value that is given is never generated, not even for an earlier row. */
  List<GivenRow> complete(List<GivenRow> rows) {
    Checks.checkCount(
        "random defaults in the fields of one statement",
        rows.size() * fields.stream().filter(each -> RowLayout.isRandom(each.field())).count(),
        MOST_RANDOM_VALUES);
    for (GivenRow row : serial == null ? List.<GivenRow>of() : rows) {
      Constant given = row.value(requireNonNull(serial));
      lastSerial =
          Math.max(lastSerial, given.hasValue() ? Long.parseLong(StoredValues.format(given)) : 0);
    }
    return isNeedless() ? rows : rows.stream().map(this::complete).toList();
  }

  private GivenRow complete(GivenRow given) {
    RowLayout layout = layoutOf(given);
    RowLayout.Values values = layout.begin(given, field -> storedDefaultOf(field, given));
    areAllNew &= completeKey(given, values::set);
    for (FieldDefault each : layout.fieldsOfEachRow()) {
      Column field = each.field();
      int position = layout.givenPositionOf(field);
      Constant mark = NullMark.of(ValueType.of(field));
      boolean isMarked = field.declaration().fallback() != null;
      Constant value = layout.valueIn(given, field);
      if (value.hasValue()) {
        if (isMarked && value.equals(mark)) {
          throw NullMark.refusalIn(field.name());
        }
      } else if (position < 0 || field.equals(serial)) {
        if (each.isStored()) {
          values.set(requireNonNull(each.defaults()), storedDefaultOf(field, given));
        }
      } else if (field.declaration().notNull()) {
        throw DeclaredValues.nullIn(field);
      } else if (given.targets().isClearedByNull(given.columns().get(position))) {
        values.set(field, mark);
      } else if ((each.unwritten() != null || each.isStored()) && each.defaults() != null) {
        values.set(each.defaults(), mark);
      }
    }
    return new GivenRow(given.targets(), layout.columns(), values);
  }

  /** Most rows share one list of columns, which is costly to compare. */
  private RowLayout layoutOf(GivenRow row) {
    if (lastLayout == null || !lastLayout.isFor(row.columns())) {
      lastLayout =
          layouts.computeIfAbsent(
              row.columns(), given -> new RowLayout(given, generatedKey, fields));
    }
    return lastLayout;
  }

  private Constant storedDefaultOf(Column field, GivenRow row) {
    Constant value = defaultOf(field, row);
    return value.hasValue() ? value : NullMark.of(ValueType.of(field));
  }

  /** Says whether the key is one that no other row has. */
  private boolean completeKey(GivenRow given, BiConsumer<Column, Constant> set) {
    if (table.isKeyless()) {
      NewIds.Numbering numbering = session.numbering();
      NewIds.RowId id =
          numbering != null ? numbering.row(numbered++) : session.backend().newIds().row();
      set.accept(generatedKey.getFirst(), Constant.of(ValueType.TIMESTAMP, id.number()));
      set.accept(generatedKey.getLast(), Constant.of(id.series()));
      return true;
    }
    boolean isUnique = false;
    for (Column column : generatedKey) {
      if (given.positionOf(column) < 0
          || (column.equals(serial) && !given.value(column).hasValue())) {
        set.accept(column, defaultOf(column, given));
        isUnique |=
            column.equals(serial)
                || column.declaration().hasDefault(Declaration.Default.Kind.RANDOM_UUID);
      }
    }
    return isUnique;
  }

  private Constant defaultOf(Column column, GivenRow row) {
    ZoneId zone = session.settings().zone();
    if (column.equals(serial)) {
      if (table.declaration().serialInDoubt()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "after accept-loss, the next value of \"%s\" is unknown, and %d is the greatest known; run ALTER TABLE %s ALTER %s RESTART WITH a value above all that were ever given out"
                .formatted(
                    column.name(),
                    lastSerial,
                    Identifiers.quote(table.name()),
                    Identifiers.quote(column.name())));
      }
      return StoredValues.parse(column, Long.toUnsignedString(++lastSerial), zone);
    }
    return column.declaration().hasDefault(Declaration.Default.Kind.RANDOM_UUID)
        ? StoredValues.parse(column, session.backend().newIds().uuid(), zone)
        : StoredValues.defaultOf(column, row.targets().now(), zone);
  }

  /** The fields for which a completed row has a NULL that would otherwise read as a default. */
  List<FieldDefault> nulledIn(List<GivenRow> rows) {
    return fields.stream()
        .filter(each -> !each.isStored() && each.defaults() != null)
        .filter(each -> rows.stream().anyMatch(row -> has(row, requireNonNull(each.defaults()))))
        .toList();
  }

  /** Writes out those defaults where a row takes them, so that an owner can tell it from a NULL. */
  GivenRow withDefaultsOf(List<FieldDefault> nulled, GivenRow row) {
    GivenRow filled = row;
    for (FieldDefault each : nulled) {
      Column defaults = requireNonNull(each.defaults());
      if (!has(row, each.field()) && !has(row, defaults)) {
        filled = filled.with(defaults, storedDefaultOf(each.field(), row));
      }
    }
    return filled;
  }

  private boolean has(GivenRow row, Column column) {
    return layoutOf(row).valueIn(row, column).hasValue();
  }

  /** Whether a completed row would be written otherwise, or refused, if it were known to exist. */
  boolean dependsOnBeingNew(GivenRow row) {
    return lacking(row) != null
        || layoutOf(row).givenDefaults().stream().anyMatch(i -> row.values().apply(i).hasValue());
  }

  /**
   * Whether a completed row leaves out a unique field whose default it would take if it were new.
   */
  boolean omitsUniqueDefault(GivenRow row) {
    return uniqueFields.stream().anyMatch(field -> !layoutOf(row).valueIn(row, field).hasValue());
  }

  /** Refuses a new row that leaves out a NOT NULL field. */
  void requireWhole(GivenRow row) {
    Column lacking = lacking(row);
    if (lacking != null) {
      throw DeclaredValues.nullIn(lacking);
    }
  }

  private @Nullable Column lacking(GivenRow row) {
    for (FieldDefault each : fields) {
      if (each.isRequired() && !layoutOf(row).valueIn(row, each.field()).hasValue()) {
        return each.field();
      }
    }
    return null;
  }

  /** A completed row, as it must be written if it exists. */
  GivenRow withoutDefaults(GivenRow row) {
    BitSet defaults = layoutOf(row).givenDefaults();
    return new GivenRow(
        row.targets(),
        row.columns(),
        i ->
            defaults.get(i)
                ? Constant.nullOf(ValueType.of(row.columns().get(i)))
                : row.values().apply(i));
  }

  /** Call it once the rows are in the block. */
  void noteWritten() {
    if (lastSerial > table.declaration().lastSerial()) {
      WriteTurns.note(session, table, lastSerial);
    }
  }
}
