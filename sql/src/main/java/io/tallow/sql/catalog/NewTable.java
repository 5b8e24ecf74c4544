package io.tallow.sql.catalog;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives each column of a CREATE TABLE its role. */
final class NewTable {
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<String> key = new ArrayList<>();

  /** Widths bind only where the cluster can store declarations. */
  NewTable(Definition.CreateTable create, boolean bindsWidths) {
    List<String> names = create.columns().stream().map(column -> column.name().text()).toList();
    for (Name written : create.key()) {
      String name = written.find(names, each -> each);
      if (name == null && names.contains(written.text())) {
        throw invalid("column " + written + " specified more than once");
      }
      if (name == null) {
        throw new TallowException(
            ErrorCode.UNKNOWN_COLUMN, "column " + written + " named in key does not exist");
      }
      if (key.contains(name)) {
        throw invalid("column " + written + " appears twice in the primary key");
      }
      key.add(name);
    }
    List<Definition.NewColumn> times =
        create.columns().stream()
            .filter(column -> column.type().stored() == ValueType.TIMESTAMP)
            .toList();
    // A table whose key has no time keeps one row for each key, and its timestamps are fields.
    boolean timeless =
        times.stream()
            .noneMatch(time -> create.key().isEmpty() || key.contains(time.name().text()));
    for (Definition.NewColumn column : create.columns()) {
      String name = column.name().text();
      // Without PRIMARY KEY, the only time column is the key's.
      boolean impliedTime = create.key().isEmpty() && times.equals(List.of(column));
      if ((column.isTag() || impliedTime) && !key.contains(name)) {
        key.add(name);
      }
      columns.add(column(name, column, key.contains(name), timeless, bindsWidths));
    }
    if (!create.key().isEmpty() && key.size() > create.key().size()) {
      throw invalid("tag \"" + key.getLast() + "\" must be in the primary key");
    }
    if (times.isEmpty() && key.isEmpty()) {
      throw invalid(
          "a table needs a PRIMARY KEY, as in PRIMARY KEY (farm, time) or PRIMARY KEY (turbine)");
    }
    if (!timeless
        && columns.stream().filter(column -> column.role() == ColumnRole.TIME).count() != 1) {
      throw invalid(
          "the primary key must have exactly one TIMESTAMP column, as in PRIMARY KEY (farm, time)");
    }
    if (key.size() == 1
        && create.columns().stream().noneMatch(Definition.NewColumn::isTag)
        && create.key().isEmpty()) {
      // Rows of different devices at one time would silently merge.
      throw invalid("a table needs a PRIMARY KEY of its tags and its time column");
    }
  }

  List<ColumnDefinition> columns() {
    return columns;
  }

  @Nullable String firstTag() {
    return key.stream()
        .filter(name ->
            columns.stream()
                .anyMatch(column -> column.name().equals(name) && column.role() == ColumnRole.TAG))
        .findFirst()
        .orElse(null);
  }

  static ColumnDefinition column(
      String name,
      Definition.NewColumn column,
      boolean inKey,
      boolean timeless,
      boolean bindsWidths) {
    ValueType type = column.type().stored();
    if (column.notNull() && !inKey) {
      throw Errors.unsupported(
          "NOT NULL on " + column.name() + ", since any write may leave a field out,");
    }
    int length = lengthOf(column);
    if (inKey && type == ValueType.TIMESTAMP) {
      return new ColumnDefinition(name, ColumnType.TIMESTAMP, ColumnRole.TIME);
    }
    if (inKey) {
      Declaration.Type declared =
          switch (type) {
            case TEXT -> null;
            case SMALLINT, INTEGER, BIGINT -> Declaration.Type.valueOf(type.name());
            default ->
                throw invalid(
                    "key column "
                        + column.name()
                        + " must be TEXT or TIMESTAMP, or a signed integer");
          };
      return new ColumnDefinition(
          name,
          ColumnType.TEXT,
          ColumnRole.TAG,
          new Declaration(declared, length, column.notNull() && !timeless, null));
    }
    return switch (type) {
      case SMALLINT, INTEGER, TIMESTAMP, DATE ->
          new ColumnDefinition(
              name,
              ColumnType.BIGINT,
              ColumnRole.FIELD,
              bindsWidths || !type.isInteger()
                  ? new Declaration(Declaration.Type.valueOf(type.name()), 0, false, null)
                  : null);
      default ->
          new ColumnDefinition(
              name,
              ColumnType.valueOf(type.name()),
              ColumnRole.FIELD,
              new Declaration(null, length, false, null));
    };
  }

  private static int lengthOf(Definition.NewColumn column) {
    List<Integer> modifiers = column.type().modifiers();
    if (modifiers.isEmpty()) {
      return 0;
    }
    if (!column.type().name().equals("varchar")) {
      throw Errors.unsupported(
          "a precision for " + column.name() + ", whose values are stored whole,");
    }
    if (modifiers.getFirst() < 1) {
      throw Errors.invalid("length for type varchar must be at least 1");
    }
    return modifiers.getFirst();
  }

  static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }
}
