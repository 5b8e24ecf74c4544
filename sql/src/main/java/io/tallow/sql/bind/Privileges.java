package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.OID;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.sql.bind.CatalogValues.isUnknown;
import static java.util.Objects.requireNonNullElse;

import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Settings;
import io.tallow.sql.pgcatalog.Oids;
import io.tallow.sql.pgcatalog.PgRelation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds has_table_privilege and its like. A token has the same rights to all of its database. As in
 * PostgreSQL, an unknown oid gives null, and so does an unknown name unless it is a constant. That
 * is an error once a row needs the answer.
 */
final class Privileges {
  private final Arguments arguments;
  private final Binder binder;
  private final String own;
  private final List<Backend.Access> asked = new ArrayList<>();
  private @Nullable TallowException missing;

  Privileges(Arguments arguments) {
    this.arguments = arguments;
    binder = arguments.binder();
    own = requireNonNullElse(binder.context().session().database(), "");
  }

  Expression bind() {
    String function = arguments.call().name();
    int fewest = function.equals("has_column_privilege") ? 3 : 2;
    int object = arguments.expect(fewest, fewest + 1).count() - fewest;
    Expression forRole = object == 0 ? Constant.TRUE : isOwnRole();
    readPrivileges();
    Expression granted =
        switch (function) {
          case "has_database_privilege" -> onDatabase(object);
          case "has_schema_privilege" -> onSchema(object);
          default -> onTable(object, fewest == 3);
        };
    return missing == null
        ? Calls.test(Operation.AND, forRole, granted)
        : Calls.failing(missing, BOOLEAN);
  }

  /** Any one of a list will do. */
  private void readPrivileges() {
    String list = arguments.text(arguments.count() - 1, "select").toLowerCase(Locale.ROOT);
    for (String privilege : list.split(" *, *", -1)) {
      switch (privilege) {
        case "select", "usage", "connect" -> asked.add(Backend.Access.READ);
        case "insert" -> asked.add(Backend.Access.WRITE);
        case "truncate", "create" -> asked.add(Backend.Access.ADMIN);
        default -> {}
      }
    }
  }

  private Expression isOwnRole() {
    Map<Constant, Constant> roles = new HashMap<>(Map.of(Constant.of("public"), Constant.FALSE));
    put(roles, binder.context().session().settings().get(Settings.USER), Oids.OWNER, true);
    return find(nameOrOid(0), roles, ErrorCode.UNKNOWN_OBJECT, "role");
  }

  /** Another tenant's database and one that does not exist look alike. */
  private Expression onDatabase(int index) {
    Expression database = nameOrOid(index);
    if (database instanceof Constant name
        && name.type() == TEXT
        && name.hasValue()
        && (name.asText().equals(own) || !may(name.asText(), Backend.Access.READ))) {
      return truth(isGranted(name.asText()));
    }
    Map<Constant, Constant> answers = new HashMap<>();
    answers.put(Constant.of(own), truth(isGranted(own)));
    for (Database each : binder.tables().databases()) {
      put(answers, each.name(), Oids.of(each.id()), isGranted(each.name()));
    }
    return find(database, answers, ErrorCode.UNKNOWN_DATABASE, "database");
  }

  private Expression onSchema(int index) {
    Map<Constant, Constant> answers = new HashMap<>();
    Oids.NAMESPACES.forEach((name, oid) -> put(answers, name, oid, isGranted(own)));
    return find(nameOrOid(index), answers, ErrorCode.UNKNOWN_OBJECT, "schema");
  }

  private Expression onTable(int index, boolean ofColumn) {
    if (!may(own, Backend.Access.READ)) {
      return onUnseenTable(index, ofColumn);
    }
    Expression written = binder.bindPreferring(arguments.call().argument(index), TEXT);
    Expression table =
        Label.strip(new CatalogValues(binder).oidOfNameOrNumber(Label.REGCLASS, written));
    if (isUnknown(written, table)) {
      noteMissing(ErrorCode.UNKNOWN_TABLE, "relation", written);
    }
    Expression column = ofColumn ? nameOrOid(index + 1) : Constant.of("");
    Map<Constant, Constant> answers = new HashMap<>();
    for (PgRelation relation : binder.tables().snapshot().relations()) {
      if (table instanceof Constant only && !only.equals(Constant.of(OID, relation.oid()))) {
        continue;
      }
      PgRelation.Table stored = relation.table();
      Constant granted = truth(isGranted(stored == null ? own : stored.database()));
      List<String> columns = ofColumn ? columnsOf(relation, column) : List.of("");
      columns.forEach(each -> answers.put(Constant.of(relation.oid() + "." + each), granted));
    }
    Expression key = join(join(table, Constant.of(".")), column);
    Expression found = CatalogValues.lookUp(key, answers, BOOLEAN);
    if (ofColumn && !answers.isEmpty() && column.type() == TEXT && isUnknown(key, found)) {
      noteMissing(ErrorCode.UNKNOWN_COLUMN, "column", column);
    }
    return found;
  }

  /** A token that only writes is not told what exists, and its writes make what does not. */
  private Expression onUnseenTable(int index, boolean ofColumn) {
    Expression parts =
        Calls.call(Operation.PARSE_IDENT, ValueType.TEXT_ARRAY, arguments.get(index, TEXT));
    if (ofColumn) {
      var _ = nameOrOid(index + 1);
    }
    Expression last = Calls.call(Operation.CARDINALITY, ValueType.INTEGER, parts);
    Expression before =
        Calls.call(Operation.SUBTRACT, ValueType.INTEGER, last, Constant.of(ValueType.INTEGER, 1));
    Expression home =
        Operators.orElse(Calls.call(Operation.ELEMENT, TEXT, parts, before), Constant.of(own));
    return Calls.test(
        Operation.AND,
        Calls.test(Operation.IN, home, Constant.of("public"), Constant.of(own)),
        truth(isGranted(own)));
  }

  /** Their names, or their numbers if the argument is one. */
  private static List<String> columnsOf(PgRelation relation, Expression argument) {
    List<String> columns = new ArrayList<>();
    for (PgRelation.Attribute attribute : relation.attributes().get()) {
      columns.add(argument.type() == TEXT ? attribute.name() : String.valueOf(columns.size() + 1));
    }
    return columns;
  }

  private Expression join(Expression left, Expression right) {
    return Calls.call(
        Operation.CONCATENATE, TEXT, binder.convert(left, TEXT), binder.convert(right, TEXT));
  }

  private Expression nameOrOid(int index) {
    Expression value = Label.strip(binder.bindPreferring(arguments.call().argument(index), TEXT));
    return value.type() == TEXT ? value : binder.require(value, OID, arguments.function());
  }

  private static void put(Map<Constant, Constant> answers, String name, long oid, boolean answer) {
    answers.put(Constant.of(name), truth(answer));
    answers.put(Constant.of(OID, oid), truth(answer));
  }

  private Expression find(
      Expression key, Map<Constant, Constant> answers, ErrorCode code, String kind) {
    answers.keySet().removeIf(each -> each.type() != key.type());
    Expression found = CatalogValues.lookUp(key, answers, BOOLEAN);
    if (key.type() == TEXT && isUnknown(key, found)) {
      noteMissing(code, kind, key);
    }
    return found;
  }

  private void noteMissing(ErrorCode code, String kind, Expression name) {
    if (missing == null) {
      missing =
          new TallowException(
              code, kind + " \"" + ((Constant) name).asText() + "\" does not exist");
    }
  }

  private static Constant truth(boolean value) {
    return value ? Constant.TRUE : Constant.FALSE;
  }

  private boolean isGranted(String database) {
    return asked.stream().anyMatch(access -> may(database, access));
  }

  private boolean may(String database, Backend.Access access) {
    try {
      binder.context().session().backend().authorize(database, access);
      return true;
    } catch (TallowException refused) {
      return false;
    }
  }
}
