package io.tallow.sql.pgcatalog;

import io.tallow.model.Column;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Identifiers;
import java.util.ArrayList;
import java.util.List;

/**
 * A table's primary key, or another of its indexes.
 *
 * @param isConstraint whether it also has a row in pg_constraint
 */
public record PgIndex(
    PgRelation.Table table,
    long oid,
    String name,
    List<Column> columns,
    boolean isPrimary,
    boolean isUnique,
    boolean isConstraint) {
  public static List<PgIndex> of(PgRelation.Table table) {
    TableSchema schema = table.schema();
    List<PgIndex> all = new ArrayList<>();
    if (!schema.isView() && !schema.isKeyless()) {
      all.add(
          new PgIndex(table, table.oid() + 1, schema.keyName(), schema.key(), true, true, true));
    }
    List<TableDeclaration.Index> others = schema.declaration().indexes();
    for (TableDeclaration.Index index : others) {
      all.add(
          new PgIndex(
              table,
              Oids.ofIndex(schema.id(), others.indexOf(index)),
              index.name(),
              schema.columnsOf(index),
              false,
              index.unique(),
              index.constraint()));
    }
    return all;
  }

  public long constraintOid() {
    return oid + 1;
  }

  /** Its columns, as they are written in SQL. */
  public List<String> columnNames() {
    return columns.stream().map(column -> Identifiers.quote(column.name())).toList();
  }

  String constraintType() {
    return isPrimary ? "PRIMARY KEY" : "UNIQUE";
  }

  public String constraintDefinition() {
    return constraintType() + " (" + String.join(", ", columnNames()) + ")";
  }

  public String definition() {
    return "CREATE %sINDEX %s ON public.%s USING btree (%s)"
        .formatted(
            isUnique ? "UNIQUE " : "",
            Identifiers.quote(name),
            Identifiers.quote(table.name()),
            String.join(", ", columnNames()));
  }

  List<Long> columnNumbers() {
    List<Column> all = table.schema().visibleColumns();
    return columns.stream().map(column -> all.indexOf(column) + 1L).toList();
  }

  List<PgRelation.Attribute> attributes() {
    return table.attributesOf(columns);
  }
}
