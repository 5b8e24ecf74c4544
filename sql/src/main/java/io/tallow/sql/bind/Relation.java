package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.pgcatalog.CatalogTable;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows with named columns: what FROM offers, and what a query gives.
 *
 * @param columns what {@code *} and bare names see
 * @param ranges what qualified names see
 */
public record Relation(Node node, List<Named> columns, List<Range> ranges) {

  /**
   * A column, as an expression over the step.
   *
   * @param untyped the literal that it was written as, if its type is still open
   * @param catalogType the catalog's type of which the value is the text, if any
   */
  public record Named(
      String name, Expression value, @Nullable Syntax untyped, @Nullable PgType catalogType) {
    Named(String name, Expression value, @Nullable Syntax untyped) {
      this(name, value, untyped, null);
    }

    Named(String name, Expression value) {
      this(name, value, null);
    }

    /** Syntax that stands for this column, and lets a literal take the type that it meets. */
    Syntax syntax() {
      return untyped == null ? new Syntax.Bound(value) : untyped;
    }
  }

  /** The columns under one table's name or alias. */
  public record Range(TableName name, List<Named> columns) {}

  static Relation of(Node.Table table) {
    var visible = table.schema().visibleColumns();
    return of(
        table,
        visible.stream().map(each -> each.name()).toList(),
        visible.stream()
            .map(each -> DeclaredValues.shown(table.schema(), each, table::column))
            .toList());
  }

  static Relation of(Tables.Listed table, Scope scope) {
    List<Column> columns =
        table.columns().stream().map(each -> scope.ids().next(each.type())).toList();
    List<String> names = table.columns().stream().map(ResultColumn::name).toList();
    List<Expression> values = new ArrayList<>(columns);
    CatalogTable definition = table.definition();
    for (int i = 0; definition != null && i < values.size(); i++) {
      if (definition.fields().get(i).vector()) {
        values.set(i, Label.VECTOR.on(values.get(i)));
      } else if (definition.fields().get(i).regproc()) {
        values.set(i, Label.REGPROC.on(values.get(i)));
      } else if (definition.fields().get(i).isIdentifier()) {
        scope.context().identifiers().add(values.get(i));
      }
    }
    return of(new Node.Values(columns, table.rows()), names, values);
  }

  /** The source of a query without FROM. */
  public static Relation oneRow() {
    return new Relation(Node.ONE_ROW, List.of(), List.of());
  }

  static Relation of(Node node, List<String> names, List<? extends Expression> values) {
    List<Named> columns = new ArrayList<>(names.size());
    for (String name : names) {
      columns.add(new Named(name, values.get(columns.size())));
    }
    return new Relation(node, new IndexedColumns(columns), List.of());
  }

  /** Replaces each value by how it is shown, and remembers the catalog's own types. */
  Relation shownBy(UnaryOperator<Expression> show) {
    List<Named> shown = new ArrayList<>();
    for (Named each : columns) {
      PgType vector =
          each.value.type() == ValueType.OID_ARRAY ? PgType.OIDVECTOR : PgType.INT2VECTOR;
      shown.add(
          new Named(
              each.name,
              show.apply(each.value),
              null,
              Label.of(each.value) == Label.VECTOR
                  ? vector
                  : Label.of(each.value) == Label.IDENTIFIERS ? PgType.NAME : null));
    }
    return new Relation(node, new IndexedColumns(shown), List.of());
  }

  public List<Expression> values() {
    return columns.stream().map(Named::value).toList();
  }

  List<String> names() {
    return columns.stream().map(Named::name).toList();
  }

  public Projection projection() {
    return new Projection(node, values());
  }

  public List<ResultColumn> resultColumns() {
    return columns.stream()
        .map(each ->
            new ResultColumn(
                each.name, each.value.type(), each.catalogType == null ? 0 : each.catalogType.oid))
        .toList();
  }

  Relation over(Node other) {
    return new Relation(other, columns, ranges);
  }

  Relation as(TableName alias, List<Name> columnAliases) {
    if (columnAliases.size() > columns.size()) {
      throw Errors.syntax("more column names are given than " + alias.name() + " has columns");
    }
    List<Named> renamed = columnAliases.isEmpty() ? columns : new ArrayList<>(columns);
    for (int i = 0; i < columnAliases.size(); i++) {
      renamed.set(i, new Named(columnAliases.get(i).text(), columns.get(i).value));
    }
    return new Relation(node, renamed, List.of(new Range(alias, renamed)));
  }

  /** The same, but with every value a column of the step, so that a join can turn it to null. */
  Relation materialized(ColumnIds ids) {
    return computed(ids, value -> value instanceof Column column && Nodes.provides(node, column));
  }

  /** Like {@link #materialized}, and no two names share a column. */
  Relation apart(ColumnIds ids) {
    Set<Expression> taken = new HashSet<>();
    return computed(
        ids,
        value ->
            value instanceof Column column && Nodes.provides(node, column) && taken.add(column));
  }

  /** Makes a new column for each name whose value may not stay. */
  Relation computed(ColumnIds ids, Predicate<Expression> stays) {
    Map<Column, Expression> values = new LinkedHashMap<>();
    Map<Named, Named> known = new HashMap<>();
    UnaryOperator<Named> compute =
        each -> {
          if (stays.test(each.value)) {
            return each;
          }
          Column column = ids.next(each.value.type());
          values.put(column, each.value);
          return new Named(each.name, Label.carry(each.value, column));
        };
    UnaryOperator<List<Named>> change =
        all -> all.stream().map(each -> known.computeIfAbsent(each, compute)).toList();
    List<Named> newColumns = change.apply(columns);
    List<Range> newRanges =
        ranges.stream().map(range -> new Range(range.name, change.apply(range.columns))).toList();
    return new Relation(Nodes.compute(node, values), newColumns, newRanges);
  }

  /** The columns that a qualifier names. Null if it names nothing here. */
  @Nullable List<Named> columnsOf(TableName qualifier, boolean inExactCase) {
    Name schema = qualifier.qualifier();
    List<Range> inSchema =
        ranges.stream()
            .filter(range ->
                schema == null || range.name.qualifier() == null || range.name.isIn(schema.text()))
            .toList();
    List<Range> found =
        new Name(qualifier.name().text(), inExactCase)
            .matches(inSchema, each -> each.name.name().text());
    if (found.size() > 1) {
      throw new TallowException(
          ErrorCode.AMBIGUOUS_COLUMN, "table reference " + qualifier.name() + " is ambiguous");
    }
    return found.isEmpty() ? null : found.getFirst().columns;
  }

  /** The one column with a name, or null if there is none. */
  static @Nullable Named find(Name name, List<Named> columns) {
    List<Named> candidates =
        columns instanceof IndexedColumns indexed ? indexed.candidatesFor(name) : columns;
    List<Named> found = name.matches(candidates, Named::name);
    if (found.size() > 1) {
      throw ambiguous(name);
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  static TallowException ambiguous(Name column) {
    return new TallowException(
        ErrorCode.AMBIGUOUS_COLUMN, "column reference " + column + " is ambiguous");
  }
}
