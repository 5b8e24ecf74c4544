package io.tallow.sql.catalog;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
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

  NewTable(Definition.CreateTable create) {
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
    for (Definition.NewColumn column : create.columns()) {
      String name = column.name().text();
      // Without PRIMARY KEY, the only time column is the key's.
      boolean impliedTime = create.key().isEmpty() && times.equals(List.of(column));
      if ((column.isTag() || impliedTime) && !key.contains(name)) {
        key.add(name);
      }
      columns.add(column(name, column, key.contains(name), times.isEmpty()));
    }
    if (!create.key().isEmpty() && key.size() > create.key().size()) {
      throw invalid("tag \"" + key.getLast() + "\" must be in the primary key");
    }
    if (times.isEmpty() && key.isEmpty()) {
      throw invalid(
          "a table needs a PRIMARY KEY, as in PRIMARY KEY (farm, time) or PRIMARY KEY (turbine)");
    }
    if (!times.isEmpty()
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
        .filter(
            name -> columns.contains(new ColumnDefinition(name, ColumnType.TEXT, ColumnRole.TAG)))
        .findFirst()
        .orElse(null);
  }

  static ColumnDefinition column(
      String name, Definition.NewColumn column, boolean inKey, boolean timeless) {
    ValueType type = column.type().stored();
    if (column.notNull() && !(inKey && (timeless || type == ValueType.TIMESTAMP))) {
      throw Errors.unsupported(
          "NOT NULL on " + column.name() + ", since any write may leave a tag or a field out,");
    }
    if (!column.type().modifiers().isEmpty()) {
      throw Errors.unsupported(
          "a length or a precision for " + column.name() + ", whose values are stored whole,");
    }
    if (inKey && type != ValueType.TEXT && type != ValueType.TIMESTAMP) {
      throw invalid("key column " + column.name() + " must be TEXT or TIMESTAMP");
    }
    ColumnRole role =
        !inKey ? ColumnRole.FIELD : type == ValueType.TEXT ? ColumnRole.TAG : ColumnRole.TIME;
    return new ColumnDefinition(name, ColumnType.valueOf(type.name()), role);
  }

  static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }
}
