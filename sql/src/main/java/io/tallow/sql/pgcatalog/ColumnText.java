package io.tallow.sql.pgcatalog;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.expression.ValueType;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A column's type and default, as they are written in SQL. */
public final class ColumnText {
  /** PostgreSQL adds the size of a value's header to a type's modifier. */
  private static final int HEADER_BYTES = 4;

  private ColumnText() {}

  public static String type(Column column) {
    Declaration declared = column.declaration();
    if (declared.length() == 0) {
      return ValueType.shownFor(column).sqlName().toUpperCase(Locale.ROOT);
    }
    return declared.type() == null
        ? "VARCHAR(" + declared.length() + ")"
        : "NUMERIC(" + declared.length() + "," + declared.scale() + ")";
  }

  /**
   * Null without a default. A serial column is shown as an identity, since there is no sequence.
   */
  public static @Nullable String defaultOf(ValueType type, Declaration declared) {
    Declaration.Default byDefault = declared.byDefault();
    if (byDefault == null) {
      return null;
    }
    return switch (byDefault.kind()) {
      case SERIAL -> null;
      case NOW -> type.isTimestamp() ? "now()" : "CURRENT_DATE";
      case RANDOM_UUID -> "gen_random_uuid()";
      case CONSTANT -> {
        String value = requireNonNull(byDefault.value());
        yield type == ValueType.BOOLEAN || (type.isNumber() && value.matches("[\\d.]+"))
            ? value
            : "'" + value.replace("'", "''") + "'::" + type.sqlName();
      }
    };
  }

  /** As in pg_attribute. */
  static int modifierOf(Declaration declared) {
    if (declared.length() == 0) {
      return -1;
    }
    return HEADER_BYTES
        + (declared.type() == null
            ? declared.length()
            : declared.length() << Short.SIZE | declared.scale());
  }
}
