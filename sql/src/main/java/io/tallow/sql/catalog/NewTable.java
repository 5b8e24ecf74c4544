package io.tallow.sql.catalog;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each column of a CREATE TABLE its role, and lists the table's constraints. */
final class NewTable {
  private final List<ColumnDefinition> fields = new ArrayList<>();
  private final List<AlterAction> constraints = new ArrayList<>();
  private final List<String> key = new ArrayList<>();
  private final List<ColumnDefinition> columns;

  /** {@code sources} finds the tables that LIKE names. */
  NewTable(
      Definition.CreateTable create, NewColumns binder, Function<TableName, TableSchema> sources) {
    List<String> tags = new ArrayList<>();
    for (Definition.Element element : create.elements()) {
      switch (element) {
        case Definition.Like like -> copy(sources.apply(like.source()), like.including());
        case Definition.NewColumn column -> {
          fields.add(binder.field(column.name().text(), column));
          if (column.isTag()) {
            tags.add(column.name().text());
          }
        }
      }
    }
    create.constraints().forEach(this::add);
    addToKey(tags);

    long times =
        fields.stream().filter(field -> isTimestamp(field) && key.contains(field.name())).count();
    if (times > 1) {
      throw invalid(
          "the primary key must have exactly one TIMESTAMP column, as in PRIMARY KEY (farm, time)");
    }
    // Without a time, no tag can be NULL anyway.
    columns =
        fields.stream()
            .map(field ->
                !key.contains(field.name())
                    ? field
                    : (times > 0
                            ? field
                            : field.withDeclaration(field.declaration().withNotNull(false)))
                        .inKey())
            .toList();
  }

  List<ColumnDefinition> columns() {
    return columns;
  }

  /** Null if there are none. */
  @Nullable List<AlterAction> constraints() {
    return constraints.isEmpty() ? null : constraints;
  }

  @Nullable String firstTag() {
    return key.stream()
        .filter(name ->
            columns.stream()
                .anyMatch(column -> column.name().equals(name) && column.role() == ColumnRole.TAG))
        .findFirst()
        .orElse(null);
  }

  private void copy(TableSchema source, Set<String> including) {
    for (Column column : source.visibleColumns()) {
      Declaration declared = column.declaration();
      ColumnDefinition field = NewColumns.ofType(column.name(), TypeName.of(column));
      fields.add(
          field.withDeclaration(
              field
                  .declaration()
                  .withNotNull(source.requires(column))
                  .withComment(including.contains("comments") ? declared.comment() : null)
                  .withDefault(including.contains("defaults") ? declared.byDefault() : null)));
    }
    if (including.contains("indexes")) {
      declareKey(source.key().stream().map(Column::name).toList());
      for (TableDeclaration.Index index : source.declaration().indexes()) {
        constraints.add(
            new AlterAction.AddIndex(
                null,
                source.columnsOf(index).stream().map(Column::name).toList(),
                index.unique(),
                index.constraint()));
      }
    }
  }

  private void add(Definition.Action constraint) {
    if (constraint instanceof Definition.AddPrimaryKey(Name name, List<Name> written)) {
      declareKey(resolve(written));
      if (name != null) {
        constraints.add(new AlterAction.NameKey(name.text()));
      }
    } else if (constraint instanceof Definition.AddIndex index) {
      constraints.add(
          new AlterAction.AddIndex(
              index.index() == null ? null : index.index().text(),
              resolve(index.columns()),
              true,
              true));
    }
  }

  private void declareKey(List<String> names) {
    if (!key.isEmpty() && !names.isEmpty()) {
      throw invalid("multiple primary keys are not allowed");
    }
    key.addAll(names);
  }

  private List<String> resolve(List<Name> all) {
    List<String> names = fields.stream().map(ColumnDefinition::name).toList();
    List<String> found = new ArrayList<>();
    for (Name written : all) {
      String name = written.find(names, each -> each);
      if (name == null && names.contains(written.text())) {
        throw invalid("column " + written + " specified more than once");
      }
      if (name == null) {
        throw new TallowException(
            ErrorCode.UNKNOWN_COLUMN, "column " + written + " named in key does not exist");
      }
      if (found.contains(name)) {
        throw invalid(
            "column " + written + " appears twice in the primary key or in a unique constraint");
      }
      found.add(name);
    }
    return found;
  }

  /**
   * Without PRIMARY KEY, the columns that are marked TAG make up the key, with the only timestamp.
   */
  private void addToKey(List<String> tags) {
    if (!key.isEmpty()) {
      tags.stream()
          .filter(tag -> !key.contains(tag))
          .findFirst()
          .ifPresent(tag -> {
            throw invalid("tag \"" + tag + "\" must be in the primary key");
          });
    } else if (!tags.isEmpty()) {
      key.addAll(tags);
      fields.stream().filter(NewTable::isTimestamp).forEach(field -> key.add(field.name()));
    }
  }

  private static boolean isTimestamp(ColumnDefinition field) {
    return field.declaration().type() == Declaration.Type.TIMESTAMP;
  }

  static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }
}
