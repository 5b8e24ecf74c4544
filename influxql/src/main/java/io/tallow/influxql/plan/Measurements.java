package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.catalog.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the tables that a statement names, with the client's rights. */
record Measurements(Tables tables, Scope scope) {

  private record Matching(String database, Expr.@Nullable Regex regex) {}

  /** Those of one policy. */
  List<TableSchema> find(Statement.Measurements named) {
    String database = scope.database(named.database());
    String policy = named.policy() != null ? named.policy() : scope.policy();
    return find(Scope.databaseOf(database, policy), named.name());
  }

  /** The same for SHOW, which without a policy also looks in the database's other ones. */
  List<TableSchema> findInAnyPolicy(Statement.Measurements named) {
    List<TableSchema> found = new ArrayList<>(find(named));
    boolean namesPolicy = named.policy() != null || scope.policy() != null;
    // Only the coordinators know the policies, so a name that has been found does not ask them.
    if (!namesPolicy && (found.isEmpty() || named.name() instanceof Expr.Regex)) {
      policiesOf(scope.database(named.database()))
          .forEach(policy -> found.addAll(find(policy.name(), named.name())));
    }
    return found;
  }

  /** The databases that stand for a database's named policies, if the client may read them. */
  List<Database> policiesOf(String database) {

    return tables.databases().stream()
        .filter(each -> Scope.isPolicy(each.name(), database))
        .toList();
  }

  private List<TableSchema> find(String database, Expr name) {
    if (name instanceof Expr.Regex regex) {
      return tables.computed(
          new Matching(database, regex),
          () -> {
            Map<String, TableSchema> all = allIn(database);
            return () -> Regexes.among(all.keySet(), regex).stream().map(all::get).toList();
          });
    }

    TableSchema table = tables.exactly(database, ((Expr.Ref) name).name());
    if (table != null && !isMeasurement(table)) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "\"%s\" is a %s, which InfluxQL cannot read; send SQL to /sql"
              .formatted(table.name(), table.isView() ? "view" : "table without a time"));
    }
    return table == null ? List.of() : List.of(table);
  }

  /** All of a statement's patterns see one state of the catalog. */
  private Map<String, TableSchema> allIn(String database) {
    return tables.computed(
        new Matching(database, null),
        () -> {
          Map<String, TableSchema> all = new LinkedHashMap<>();
          for (TableSchema table : tables.allIn(database)) {
            if (isMeasurement(table)) {
              all.put(table.name(), table);
            }
          }
          return () -> all;
        });
  }

  private static boolean isMeasurement(TableSchema table) {
    return !table.isView() && table.hasTime();
  }

  /** Makes the statement rest on this version of a table. */
  Measurement read(TableSchema table) {
    return new Measurement(table, tables.read(table).regions());
  }
}
