package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.OID;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.Database;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.pgcatalog.Oids;
import io.tallow.sql.pgcatalog.PgRelation;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** PostgreSQL's functions for sizes. They give the bytes of {@code system.tables}. */
final class SizeFunctions {
  private static final Constant UNKNOWN = Constant.nullOf(BIGINT);

  private final Arguments arguments;
  private final Binder binder;
  private final Map<String, Map<String, Constant>> bytesByDatabase = new HashMap<>();

  SizeFunctions(Arguments arguments) {
    this.arguments = arguments;
    this.binder = arguments.binder();
    var name = new TableName(new Name("system", false), new Name("tables", false));
    var listed = (Tables.Listed) binder.tables().find(name);
    for (int row = 0; row < listed.rows().size(); row++) {
      tablesOf(cell(listed, "database", row).asText())
          .put(cell(listed, "table_name", row).asText(), cell(listed, "bytes", row));
    }
  }

  Expression ofTable() {
    Map<Constant, Constant> sizes = new LinkedHashMap<>();
    for (PgRelation.Table table : binder.tables().snapshot().tables()) {
      sizes.put(
          Constant.of(OID, table.oid()),
          table.schema().isView()
              ? Calls.integer(0)
              : tablesOf(table.database()).getOrDefault(table.schema().name(), UNKNOWN));
    }
    return CatalogValues.lookUp(
        new CatalogFunctions(arguments.expect(1, 1)).subject(), sizes, BIGINT);
  }

  Expression ofDatabase() {
    boolean byName = arguments.expect(1, 1).get(0).type() == TEXT;
    Map<Constant, Constant> sizes = new LinkedHashMap<>();
    for (Database database : binder.tables().databases()) {
      Collection<Constant> parts = tablesOf(database.name()).values();
      sizes.put(
          byName ? Constant.of(database.name()) : Constant.of(OID, Oids.of(database.id())),
          parts.stream().allMatch(Constant::hasValue)
              ? Calls.integer(parts.stream().mapToLong(Constant::asLong).sum())
              : UNKNOWN);
    }
    return CatalogValues.lookUp(arguments.get(0, byName ? TEXT : OID), sizes, BIGINT);
  }

  private Map<String, Constant> tablesOf(String database) {
    return bytesByDatabase.computeIfAbsent(database, _ -> new HashMap<>());
  }

  private static Constant cell(Tables.Listed table, String column, int row) {
    List<ResultColumn> columns = table.columns();
    int index = columns.stream().map(ResultColumn::name).toList().indexOf(column);
    return Constant.at(columns.get(index).type(), table.rows().column(index), row);
  }
}
