package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.OID;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Identifiers;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Settings;
import io.tallow.sql.pgcatalog.Oids;
import io.tallow.sql.pgcatalog.PgProc;
import io.tallow.sql.pgcatalog.PgRelation;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Converts between the catalog's names and its oids. */
final class CatalogValues {
  /** It stands between the parts of a name, where a dot could belong to either. */
  private static final String SEPARATOR = "\u0001";

  private final Binder binder;

  CatalogValues(Binder binder) {
    this.binder = binder;
  }

  /** Binds a cast to regclass or its like. */
  Expression cast(Syntax syntax, TypeName target) {
    Expression value = binder.bindPreferring(syntax, TEXT);
    Label label =
        Stream.of(Label.values())
            .filter(each -> each.name().equalsIgnoreCase(target.name()))
            .findAny()
            .orElseThrow(() -> Errors.unsupported("type \"" + target.name() + "\""));
    Expression oid = oidOfNameOrNumber(label, value);
    if (isUnknown(value, oid)) {
      throw new TallowException(
          label == Label.REGCLASS ? ErrorCode.UNKNOWN_TABLE : ErrorCode.UNKNOWN_OBJECT,
          (label == Label.REGCLASS ? "relation" : "object")
              + " \""
              + ((Constant) value).asText()
              + "\" does not exist");
    }
    return label.on(oid);
  }

  /** It is null for an unknown name. */
  Expression oidOfNameOrNumber(Label label, Expression value) {
    if (value.type() != TEXT
        || (value instanceof Constant text && text.hasValue() && text.asText().matches("\\d+"))) {
      return binder.convert(value, OID);
    }
    ViewBinder view = binder.context().view();
    if (view != null && label == Label.REGCLASS && value instanceof Constant) {
      view.noteRegclass();
    }
    return oid(label, value);
  }

  /** Whether a constant was looked up in vain. */
  static boolean isUnknown(Expression key, Expression found) {
    return key instanceof Constant name
        && name.hasValue()
        && found instanceof Constant answer
        && !answer.hasValue();
  }

  /** The oid that a name has, or null. */
  Expression oid(Label label, Expression name) {
    Map<Constant, Constant> oids = new LinkedHashMap<>();
    BiConsumer<String, Long> add =
        (key, oid) -> oids.putIfAbsent(Constant.of(key), Constant.of(OID, oid));
    if (label == Label.REGTYPE) {
      for (PgType type : PgType.values()) {
        for (String spelling :
            List.of(
                type.shortName(),
                type.sqlName(),
                type == PgType.INT4 ? "int" : "pg_catalog." + type.shortName())) {
          add.accept(spelling, (long) type.oid);
          add.accept(spelling + "[]", (long) type.arrayOid);
        }
      }
      Expression bare =
          Calls.call(Operation.REPLACE, TEXT, name, Constant.of("\""), Constant.of(""));
      return lookUp(Calls.call(Operation.LOWER, TEXT, bare), oids, OID);
    }
    if (label == Label.REGCLASS) {
      String own = Objects.requireNonNullElse(binder.context().session().database(), "");
      for (PgRelation relation : binder.tables().snapshot().relations()) {
        add.accept(relation.schema() + SEPARATOR + relation.name(), relation.oid());
        add.accept(String.join(SEPARATOR, own, relation.schema(), relation.name()), relation.oid());
        if (relation.isVisible()) {
          add.accept(relation.name(), relation.oid());
        }
      }
      // Statements may name a table by its database.
      for (PgRelation.Table table : binder.tables().snapshot().tables()) {
        add.accept(table.database() + SEPARATOR + table.schema().name(), table.oid());
      }
    } else {
      plainNames(label).forEach(add);
      if (label == Label.REGPROC) {
        PgProc.OIDS.forEach(
            (function, oid) -> add.accept("pg_catalog" + SEPARATOR + function, oid));
      }
    }
    Expression parts = Calls.call(Operation.PARSE_IDENT, ValueType.TEXT_ARRAY, name);
    return lookUp(
        new ArrayFunctions(binder).join(parts, Constant.of(SEPARATOR), Constant.nullOf(TEXT)),
        oids,
        OID);
  }

  /** How a value with a label is shown. An array of oids gives one of names. */
  Expression text(Label label, Expression labelled) {
    Expression value = Label.strip(labelled);
    if (label == Label.IDENTIFIERS || label == Label.JSON) {
      return labelled;
    }
    if (label == Label.VECTOR || label == Label.PAIR) {
      Expression joined =
          new ArrayFunctions(binder)
              .join(value, Constant.of(label == Label.VECTOR ? " " : ","), Constant.of(""));
      return label == Label.VECTOR
          ? joined
          : Calls.call(
              Operation.CONCATENATE,
              TEXT,
              Calls.call(Operation.CONCATENATE, TEXT, Constant.of("("), joined),
              Constant.of(")"));
    }
    Map<Long, String> names = new LinkedHashMap<>(Map.of(0L, "-"));
    switch (label) {
      case REGCLASS ->
          binder
              .tables()
              .snapshot()
              .relations()
              .forEach(relation -> names.put(relation.oid(), relation.shownName()));
      case REGTYPE -> {
        for (PgType type : PgType.values()) {
          names.put((long) type.oid, type.sqlName());
          names.put((long) type.arrayOid, type.sqlName() + "[]");
        }
      }
      default -> plainNames(label).forEach((name, oid) -> names.put(oid, Identifiers.quote(name)));
    }
    // It may be a key of GROUP BY, which must stay as it was written.
    Expression oids = value instanceof Constant ? value : labelled;
    ValueType type = value.type().isArray() ? ValueType.TEXT_ARRAY : TEXT;
    Expression digits = Calls.cast(oids, type, binder.context().zone());
    if (type == TEXT) {
      return Operators.orElse(textByOid(oids, names), digits);
    }
    Map<Constant, Constant> pairs = new LinkedHashMap<>();
    names.forEach((oid, name) -> pairs.put(Constant.of(oid.toString()), Constant.of(name)));
    // A storage node of 0.3.0 finds no match for an array.
    return Operators.orElse(lookUp(digits, pairs, type), digits);
  }

  Expression field(Syntax.Field field) {
    Expression row = field.row() instanceof Syntax.Row ? null : binder.bind(field.row());
    int position = List.of("x", "n").indexOf(field.field().text());
    if (row == null || Label.of(row) != Label.PAIR || position < 0) {
      throw Errors.unsupported("a row as a value");
    }
    return Calls.call(Operation.ELEMENT, ValueType.INTEGER, row, Calls.integer(position + 1));
  }

  static Expression textByOid(Expression oid, Map<Long, String> texts) {
    Map<Constant, Constant> pairs = new LinkedHashMap<>();
    texts.forEach((key, text) -> pairs.put(Constant.of(oid.type(), key), Constant.of(text)));
    return lookUp(oid, pairs, TEXT);
  }

  private Map<String, Long> plainNames(Label label) {
    if (label == Label.REGPROC) {
      return PgProc.OIDS;
    }
    return label == Label.REGROLE
        ? Map.of(binder.context().session().settings().get(Settings.USER), Oids.OWNER)
        : new TreeMap<>(Oids.NAMESPACES);
  }

  static Expression lookUp(Expression key, Map<Constant, Constant> pairs, ValueType type) {
    List<Expression> arguments = new ArrayList<>(List.of(key));
    pairs.forEach((from, to) -> Collections.addAll(arguments, from, to));
    return Calls.call(Operation.LOOKUP, type, arguments);
  }
}
