package io.tallow.model;

import io.tallow.model.Declaration.Fallback;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a write must do for one field if its row is new, since the field is NOT NULL or has a
 * default. An existing row keeps the field as it is.
 *
 * @param defaults the hidden column that takes the default, if there is one
 * @param unwritten the text of what a row reads if nothing was stored for the field, or null
 */
public record FieldDefault(Column field, @Nullable Column defaults, @Nullable String unwritten) {
  /** Empty for the usual table, which declares nothing. */
  public static List<FieldDefault> of(TableSchema table) {
    List<FieldDefault> all = new ArrayList<>(0);
    for (Column column : table.columns()) {
      Declaration declared = column.declared();
      if (declared == null || column.role() != ColumnRole.FIELD || declared.hidden()) {
        continue;
      }
      Fallback fallback = declared.fallback();
      if (fallback != null || declared.notNull()) {
        Column defaults =
            fallback != null && fallback.source() == Fallback.Source.DEFAULTS
                ? table.column(fallback.columnId())
                : null;
        all.add(new FieldDefault(column, defaults, unwrittenValue(declared, table::column)));
      }
    }
    return all;
  }

  public static @Nullable String unwrittenValue(Declaration field, IntFunction<Column> byId) {
    Fallback fallback = field.fallback();
    while (fallback != null && fallback.source() != Fallback.Source.CONSTANT) {
      fallback = byId.apply(fallback.columnId()).declaration().fallback();
    }
    return fallback == null ? null : fallback.value();
  }

  /** Whether a new row that leaves the field out may simply read this value. */
  public static boolean isDefault(@Nullable String value, Declaration field) {
    return field.byDefault() == null
        ? value == null || field.notNull()
        : value != null && value.equals(field.byDefault().value());
  }

  /** Whether a new row must be refused if it leaves the field out. */
  public boolean isRequired() {
    return field.declaration().notNull() && field.declaration().byDefault() == null;
  }

  /** Whether a new row that leaves the field out must get a value in {@link #defaults}. */
  public boolean isStored() {
    return !isDefault(unwritten, field.declaration());
  }
}
