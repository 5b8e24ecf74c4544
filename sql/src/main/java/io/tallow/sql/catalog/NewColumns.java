package io.tallow.sql.catalog;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.TypeName;
import java.util.List;

/** Says how a declared column is stored. */
public record NewColumns(DefaultBinder defaults) {
  /** A double holds any decimal of this many digits exactly enough to give it back. */
  private static final int DIGITS_OF_A_DOUBLE = 15;

  private static final int MOST_DIGITS = 1000;

  /** The column as a field. {@link ColumnDefinition#inKey} makes it a part of the key. */
  ColumnDefinition field(String name, Definition.NewColumn column) {
    ColumnDefinition field = ofType(name, column.type());

    Declaration.Default byDefault =
        column.isSerial()
            ? new Declaration.Default(Declaration.Default.Kind.SERIAL, null)
            : column.byDefault() == null
                ? null
                : defaults.bind(column.byDefault(), field.withId(0));
    return field.withDeclaration(
        field.declaration().withNotNull(column.notNull()).withDefault(byDefault));
  }

  public static ColumnDefinition ofType(String name, TypeName written) {
    ValueType type = written.stored();
    List<Integer> modifiers = written.modifiers();
    int length = modifiers.isEmpty() ? 0 : modifiers.getFirst();
    int scale = modifiers.size() > 1 ? modifiers.getLast() : 0;
    if (!modifiers.isEmpty() && type != ValueType.NUMERIC && !written.name().equals("varchar")) {
      throw Errors.unsupported("a precision for \"" + name + "\", whose values are stored whole,");
    }
    if (!modifiers.isEmpty() && length < 1) {
      throw Errors.invalid("length for type " + written.name() + " must be at least 1");
    }
    if (type == ValueType.NUMERIC && (length > MOST_DIGITS || scale < 0 || scale > length)) {
      throw Errors.invalid(
          "a numeric column has at most "
              + MOST_DIGITS
              + " digits, and a scale from 0 to its precision");
    }
    ColumnType stored =
        switch (type) {
          case SMALLINT, INTEGER, TIMESTAMP, DATE, TIME -> ColumnType.BIGINT;
          case NUMERIC ->
              length > 0 && length <= DIGITS_OF_A_DOUBLE ? ColumnType.DOUBLE : ColumnType.TEXT;
          case UUID, INTERVAL -> ColumnType.TEXT;
          default -> ColumnType.valueOf(type.name());
        };
    Declaration.Type declared =
        ValueType.of(stored) == type ? null : Declaration.Type.valueOf(type.name());
    return new ColumnDefinition(
        name, stored, ColumnRole.FIELD, Declaration.ofType(declared, length, scale));
  }
}
