package io.tallow.sql.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.syntax.TypeName;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The definition of one table of pg_catalog or information_schema. */
public record CatalogTable(String schema, String name, long oid, List<Field> fields) {
  /**
   * A column, and its value in rows that give none.
   *
   * @param vector whether it is an array that is written with spaces, and counts from 0
   * @param regproc whether it is the oid of a function, which is shown by its name
   */
  public record Field(
      String name, ValueType type, boolean vector, boolean regproc, Expression.Constant usual) {
    public boolean isIdentifier() {
      return type == ValueType.TEXT && (name.endsWith("name") || name.equals("enumlabel"));
    }
  }

  private static final Pattern FIELD =
      Pattern.compile("(\\w+)(?::(\\w+?)(\\[]|vector)?)?(?:=(.*))?");

  static final List<CatalogTable> ALL = read();

  public static @Nullable CatalogTable named(String schema, String name) {
    return ALL.stream()
        .filter(table -> table.schema.equals(schema) && table.name.equals(name))
        .findAny()
        .orElse(null);
  }

  public List<ResultColumn> columns() {
    return fields.stream().map(field -> new ResultColumn(field.name, field.type)).toList();
  }

  private static List<CatalogTable> read() {
    String text;
    try (InputStream file = CatalogTable.class.getResourceAsStream("tables.txt")) {
      text = new String(requireNonNull(file).readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    List<CatalogTable> tables = new ArrayList<>();
    for (String line :
        text.lines().filter(each -> !each.isEmpty() && !each.startsWith("#")).toList()) {
      List<String> words = List.of(line.strip().split(" "));
      if (line.startsWith(" ")) {
        words.forEach(word -> tables.getLast().fields.add(field(word)));
      } else {
        String[] name = words.getFirst().split("\\.", 2);
        long oid =
            words.size() > 1
                ? Long.parseLong(words.getLast())
                : Oids.FIRST_OF_VIEWS + tables.size();
        tables.add(new CatalogTable(name[0], name[1], oid, new ArrayList<>()));
      }
    }
    return List.copyOf(tables);
  }

  private static Field field(String word) {
    Matcher parts = FIELD.matcher(word);
    if (!parts.matches()) {
      throw new IllegalStateException("not a column: " + word);
    }
    boolean regproc = "regproc".equals(parts.group(2));
    ValueType element =
        regproc ? ValueType.OID : TypeName.of(requireNonNullElse(parts.group(2), "text")).type();
    ValueType type = parts.group(3) == null ? element : element.array();
    String value =
        requireNonNullElse(parts.group(4), type.isNumber() || type == ValueType.BOOLEAN ? "0" : "");
    Expression.Constant usual =
        value.isEmpty()
            ? Expression.Constant.nullOf(type)
            : ValueText.parse(type, value.replace("'", ""), ZoneOffset.UTC);
    return new Field(parts.group(1), type, "vector".equals(parts.group(3)), regproc, usual);
  }
}
