package io.tallow.sql.pgcatalog;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.model.expression.Identifiers;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.parse.ViewText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_class: a table, a view, or the index that stands for a table's key.
 *
 * @param table what it describes or belongs to, or null for a table of the catalog itself
 */
public record PgRelation(
    long oid,
    String schema,
    String name,
    Kind kind,
    Supplier<List<Attribute>> attributes,
    @Nullable Table table) {
  public enum Kind {
    TABLE('r'),
    VIEW('v'),
    MATERIALIZED_VIEW('m'),
    INDEX('i');

    final char code;

    Kind(char code) {
      this.code = code;
    }
  }

  /** A table or a view of users. {@code others} finds those of its database by name. */
  public record Table(
      String database,
      TableSchema schema,
      int regions,
      Function<String, @Nullable TableSchema> others) {
    public long oid() {
      return Oids.of(schema.id());
    }

    String name() {
      return schema.name();
    }

    int width() {
      View view = schema.view();
      return view == null ? schema.visibleColumns().size() : view.outputs().size();
    }

    public @Nullable String query() {
      View view = schema.view();
      return view == null ? null : ViewText.of(view, database, others);
    }

    List<Attribute> attributes() {
      View view = schema.view();
      return view == null
          ? attributesOf(schema.visibleColumns())
          : view.outputs().stream()
              .map(output ->
                  new Attribute(output.name(), typeNamed(output.type()), false, ColumnRole.FIELD))
              .toList();
    }

    List<Attribute> attributesOf(List<Column> columns) {
      return columns.stream()
          .map(column ->
              new Attribute(
                  column.name(),
                  ValueType.shownFor(column),
                  schema.requires(column),
                  column.role(),
                  column.declaration()))
          .toList();
    }

    private static ValueType typeNamed(String sqlName) {
      return Stream.of(ValueType.values())
          .filter(type -> type.sqlName().equals(sqlName))
          .findAny()
          .orElseThrow();
    }
  }

  public record Attribute(
      String name, ValueType type, boolean required, ColumnRole role, Declaration declared) {
    Attribute(String name, ValueType type, boolean required, ColumnRole role) {
      this(name, type, required, role, Declaration.NONE);
    }

    PgType pgType() {
      return type == ValueType.TEXT && declared.length() > 0 ? PgType.VARCHAR : PgType.of(type);
    }

    @Nullable String defaultText() {
      return ColumnText.defaultOf(type, declared);
    }

    /** Tools recognize a serial column by this default. Its sequence does not exist. */
    @Nullable String defaultTextIn(String table) {
      String sequence = (table + "_" + name + "_seq").replace("\"", "\"\"").replace("'", "''");
      return isSerial() ? "nextval('\"" + sequence + "\"'::regclass)" : defaultText();
    }

    boolean isSerial() {
      return declared.hasDefault(Declaration.Default.Kind.SERIAL);
    }
  }

  /** An attribute of something, with its number from 1. */
  record Numbered<T>(T owner, int number, Attribute attribute) {
    static <T> List<Numbered<T>> all(List<T> owners, Function<T, List<Attribute>> attributesOf) {
      List<Numbered<T>> all = new ArrayList<>();
      for (T owner : owners) {
        int number = 0;
        for (Attribute attribute : attributesOf.apply(owner)) {
          all.add(new Numbered<>(owner, ++number, attribute));
        }
      }
      return all;
    }

    String name() {
      return attribute.name;
    }

    ValueType type() {
      return attribute.type;
    }
  }

  static PgRelation of(CatalogTable table) {
    return new PgRelation(
        table.oid(),
        table.schema(),
        table.name(),
        table.oid() < Oids.FIRST_OF_VIEWS ? Kind.TABLE : Kind.VIEW,
        () ->
            table.fields().stream()
                .map(field -> new Attribute(field.name(), field.type(), false, ColumnRole.FIELD))
                .toList(),
        null);
  }

  static Stream<PgRelation> of(Table table) {
    boolean isView = table.schema.isView();
    var own =
        new PgRelation(
            table.oid(),
            "public",
            table.name(),
            table.schema.isMaterialized()
                ? Kind.MATERIALIZED_VIEW
                : isView ? Kind.VIEW : Kind.TABLE,
            table::attributes,
            table);
    return Stream.concat(
        Stream.of(own),
        PgIndex.of(table).stream()
            .map(index ->
                new PgRelation(
                    index.oid(), "public", index.name(), Kind.INDEX, index::attributes, table)));
  }

  /** Whether its name alone finds it. */
  public boolean isVisible() {
    return !schema.equals("information_schema");
  }

  /** Its name as a regclass shows it. */
  public String shownName() {
    return (isVisible() ? "" : schema + ".") + Identifiers.quote(name);
  }

  boolean hasIndex() {
    return isUsersTable() && !PgIndex.of(requireNonNull(table)).isEmpty();
  }

  boolean isUsersTable() {
    return table != null && kind == Kind.TABLE;
  }
}
