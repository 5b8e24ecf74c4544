package io.tallow.model.draft;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableDeclaration.Index;
import io.tallow.model.TallowException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Adds and removes the indexes of one table. */
record IndexEditor(String table, ColumnEditor columns, TableDeclaration declared) {
  TableDeclaration add(AlterAction.AddIndex request) {
    Checks.checkCount(
        "indexes of a table", declared.indexes().size() + 1L, TableDeclaration.MOST_INDEXES);
    String name = request.name() == null ? freeName(request) : request.name();
    Checks.checkName("index", name);
    if (declared.index(name) != null) {
      throw new TallowException(
          ErrorCode.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    List<Integer> ids =
        request.columns().stream().map(column -> columns.require(column).id()).toList();
    var index = new Index(name, ids, request.unique(), request.constraint());
    return declared.withIndexes(
        Stream.concat(declared.indexes().stream(), Stream.of(index)).toList());
  }

  private String freeName(AlterAction.AddIndex request) {
    String stem =
        table
            + "_"
            + String.join("_", request.columns())
            + (request.constraint() ? "_key" : "_idx");
    String name = stem;
    for (int number = 1; declared.index(name) != null; number++) {
      name = stem + number;
    }
    return name;
  }

  boolean has(String name) {
    return isKey(name) || declared.index(name) != null;
  }

  private boolean isKey(String name) {
    return name.equals(requireNonNullElse(declared.keyName(), table + "_pkey"));
  }

  TableDeclaration drop(String name) {
    if (isKey(name)) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "a primary key cannot be dropped; copy the rows to a new table instead");
    }
    if (!has(name)) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT,
          "constraint \"" + name + "\" of table \"" + table + "\" does not exist");
    }
    return without(index -> index.name().equals(name));
  }

  TableDeclaration withoutThoseOfDroppedColumns() {
    return without(index ->
        !columns.columns().stream().map(Column::id).toList().containsAll(index.columnIds()));
  }

  private TableDeclaration without(Predicate<Index> dropped) {
    return declared.withIndexes(declared.indexes().stream().filter(dropped.negate()).toList());
  }
}
