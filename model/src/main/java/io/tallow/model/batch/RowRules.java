package io.tallow.model.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.NullMark;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds collectors' rows to their table's declarations. Rows from SQL are held to them as they are
 * bound.
 */
public final class RowRules {
  private final int[] ids;
  private final List<Column> declared;
  private final List<Integer> tagIds;
  private final List<Column> declaredTags;
  private final List<FieldDefault> ofNewRows;

  private RowRules(TableSchema table, List<Column> declared) {
    this.declared = declared;
    ids = declared.stream().mapToInt(Column::id).toArray();
    List<Column> tags =
        table.columns().stream().filter(column -> column.role() == ColumnRole.TAG).toList();
    tagIds = tags.stream().map(Column::id).toList();
    declaredTags = tags.stream().filter(declared::contains).toList();
    ofNewRows =
        FieldDefault.of(table).stream()
            .filter(each -> each.isRequired() || each.isStored())
            .toList();
  }

  /** Gives nothing for the usual table, which declares nothing. */
  public static Optional<RowRules> of(TableSchema table) {
    List<Column> declared =
        table.columns().stream()
            .filter(column ->
                column.declared() != null
                    && !column.declared().withComment(null).equals(Declaration.NONE))
            .toList();
    return declared.isEmpty() ? Optional.empty() : Optional.of(new RowRules(table, declared));
  }

  /** Gives a row the defaults of its tags. Then says what is wrong with it, or returns null. */
  public @Nullable String faultOf(RowBuilder row) {
    for (int i = 0; i < row.fieldCount; i++) {
      int position = Arrays.binarySearch(ids, FieldKind.columnId(row.fields[i]));
      if (position >= 0 && !fits(declared.get(position), row.cells[i], row.tail.array())) {
        return misfit(declared.get(position));
      }
    }
    for (Column tag : declaredTags) {
      String value = valueOf(tag.id(), row);
      Declaration.Default byDefault = tag.declaration().byDefault();
      if (value != null && !fits(tag, value)) {
        return misfit(tag);
      } else if (value == null && byDefault != null && byDefault.value() != null) {
        row.tag(tag.id(), byDefault.value());
      } else if (value == null && (byDefault != null || tag.declaration().notNull())) {
        return "tag '"
            + tag.name()
            + "' is declared NOT NULL, or has a default that would differ if the line were sent again";
      }
    }
    return null;
  }

  /** Whether each of a stored row's values, but for the NULLs, is one that its type holds. */
  public boolean hasTypesOf(RowBuilder row) {
    for (int i = 0; i < row.fieldCount; i++) {
      int position = Arrays.binarySearch(ids, FieldKind.columnId(row.fields[i]));
      if (position >= 0
          && !row.isNullMark(row.fields[i], row.cells[i])
          && !fits(declared.get(position), row.cells[i], row.tail.array())) {
        return false;
      }
    }
    for (Column tag : declaredTags) {
      String value = valueOf(tag.id(), row);
      if (value != null && !tag.isHidden() && !fits(tag, value)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the row leaves out a field for which it matters whether the row is new. */
  public boolean isPartial(RowBuilder row) {
    for (FieldDefault each : ofNewRows) {
      if (lacks(row, each.field())) {
        return true;
      }
    }
    return false;
  }

  /** Whether some rows are right only if they correct a stored one. */
  public boolean tellsNewRowsApart() {
    return !ofNewRows.isEmpty();
  }

  /** Whether a row that a gateway has completed is right even if it is new. */
  public boolean isWhole(RowBuilder row) {
    for (FieldDefault each : ofNewRows) {
      if (lacks(row, each.field())
          && (each.isRequired() || lacks(row, requireNonNull(each.defaults())))) {
        return false;
      }
    }
    return true;
  }

  /** Gives a new row the defaults of the fields that it leaves out, or says why it cannot. */
  public @Nullable String completeNew(RowBuilder row, long nowNanos) {
    for (FieldDefault each : ofNewRows) {
      if (!lacks(row, each.field())) {
        continue;
      }
      if (each.isRequired()) {
        return "field '" + each.field().name() + "' is declared NOT NULL, and the row is new";
      }
      Constant value = StoredValues.defaultOf(each.field(), nowNanos, ZoneOffset.UTC);
      addField(
          row,
          requireNonNull(each.defaults()),
          value.hasValue() ? value : NullMark.of(value.type()));
    }
    return null;
  }

  public static void addField(RowBuilder row, Column field, Constant value) {
    switch (field.type()) {
      case DOUBLE -> row.doubleField(field.id(), value.asDouble());
      case TEXT -> row.textField(field.id(), value.asText());
      case BIGINT, UNSIGNED, BOOLEAN, TIMESTAMP -> row.integerField(field.id(), value.asLong());
    }
  }

  /** The row's value for each of the table's tags. */
  public List<Constant> tagsOf(RowBuilder row) {
    return tagsOf(row, tagIds);
  }

  public static List<Constant> tagsOf(RowBuilder row, List<Integer> tagIds) {
    return tagIds.stream().map(id -> new Constant(ValueType.TEXT, null, valueOf(id, row))).toList();
  }

  private static @Nullable String valueOf(int tagId, RowBuilder row) {
    var tagSet = new ByteSource(row.tags.array(), 0);
    int length = SeriesKey.findTag(tagSet, row.tags.size(), tagId);
    return length < 0 ? null : new String(tagSet.array(), tagSet.position(), length, UTF_8);
  }

  private static boolean lacks(RowBuilder row, Column field) {
    for (int i = 0; i < row.fieldCount; i++) {
      if (FieldKind.columnId(row.fields[i]) == field.id()) {
        return false;
      }
    }
    return true;
  }

  private static boolean fits(Column field, int cell, byte[] tail) {
    Declaration declaration = field.declaration();
    int offset = Cells.tailOffset(cell);
    if (field.type() == ColumnType.TEXT) {
      return fits(
          field, new String(tail, offset + Integer.BYTES, Bytes.getInt(tail, offset), UTF_8));
    }
    long bits = Cells.isInTail(cell) ? Bytes.getLong(tail, offset) : Cells.mantissa(cell);
    if (bits == NullMark.BITS && declaration.fallback() != null) {
      return false;
    }
    if (declaration.type() != Declaration.Type.NUMERIC) {
      return declaration.type() == null || declaration.type().holds(bits);
    }
    double number = Double.longBitsToDouble(Cells.isInTail(cell) ? bits : Cells.doubleBits(cell));
    double limit = Math.pow(10, declaration.length() - declaration.scale());
    // Near the limit, the number is rounded just as a query will round it.
    return Math.abs(number) < 0.9 * limit
        || (Math.abs(number) < limit
            && fits(
                field,
                Evaluator.fold(
                        Expression.Call.of(Operation.CAST, ValueType.NUMERIC, Constant.of(number)))
                    .asText()));
  }

  /** A tag's value has one spelling, or 7 and 07 would be two series with one key. */
  private static boolean fits(Column column, String text) {
    try {
      Constant stored = StoredValues.parse(column, text, ZoneOffset.UTC);
      boolean isConvertedWhenRead =
          column.role() == ColumnRole.FIELD && column.declaration().type() != null;
      return (isConvertedWhenRead || text.equals(stored.text()))
          && (column.declaration().fallback() == null || !text.equals(NullMark.TEXT));
    } catch (TallowException _) {
      return false;
    }
  }

  private static String misfit(Column column) {
    Declaration declaration = column.declaration();
    return declaration.type() == null && declaration.length() > 0
        ? "the value of '%s' is longer than its %d characters"
            .formatted(column.name(), declaration.length())
        : "the value of '%s' is no plain %s that the column holds"
            .formatted(column.name(), ValueType.shownFor(column));
  }
}
