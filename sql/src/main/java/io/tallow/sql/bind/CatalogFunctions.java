package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.OID;
import static io.tallow.model.expression.ValueType.TEXT;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.pgcatalog.Oids;
import io.tallow.sql.pgcatalog.PgIndex;
import io.tallow.sql.pgcatalog.PgRelation;
import io.tallow.sql.pgcatalog.Snapshot;
import io.tallow.sql.plan.Node;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that tools use to read the catalog and to look after their sessions. */
final class CatalogFunctions {
  private static final Parser PARSER = new Parser(SqlLimits.DEFAULT);

  /** They describe what Tallow does not have: sequences, triggers and so on. */
  private static final Set<String> ABOUT_NOTHING =
      Set.of(
          "shobj_description",
          "pg_get_serial_sequence",
          "pg_get_partkeydef",
          "pg_get_triggerdef",
          "pg_get_ruledef",
          "pg_get_statisticsobjdef_columns",
          "pg_get_function_result",
          "pg_get_function_arguments",
          "pg_get_function_identity_arguments",
          "pg_get_functiondef",
          "pg_tablespace_location");

  /** Counts that the catalog does not know. */
  private static final Set<String> UNKNOWN_COUNTS =
      Set.of("pg_indexes_size", "pg_stat_get_numscans", "pg_sequence_last_value");

  /** More than any key has columns. */
  private static final int KEY_POSITIONS = 8192;

  private static final String PRETTY_SIZE =
      """
      CASE WHEN abs(a) < 10240 THEN a || ' bytes'
           WHEN abs(a) < 10239.5 * 2 ^ 10 THEN round(a / 1024.0) || ' kB'
           WHEN abs(a) < 10239.5 * 2 ^ 20 THEN round(a / 1048576.0) || ' MB'
           WHEN abs(a) < 10239.5 * 2 ^ 30 THEN round(a / 1073741824.0) || ' GB'
           WHEN abs(a) < 10239.5 * 2 ^ 40 THEN round(a / 1099511627776.0) || ' TB'
           ELSE round(a / 1125899906842624.0) || ' PB' END
      """;

  private static final String TYPE_WITH_MODIFIER =
      """
      a || CASE WHEN c < 4 OR c IS NULL THEN '' WHEN b = 1043 THEN '(' || c - 4 || ')'
        WHEN b = 1700 THEN '(' || (c - 4) / 65536 || ',' || (c - 4) % 65536 || ')' ELSE '' END
      """;

  private final Arguments arguments;
  private final Binder binder;
  private final CatalogValues values;

  CatalogFunctions(Arguments arguments) {
    this.arguments = arguments;
    this.binder = arguments.binder();
    this.values = new CatalogValues(binder);
  }

  /** Returns null if the function is not one of these. */
  @Nullable Expression bind() {
    String name = arguments.call().name();
    if (ABOUT_NOTHING.contains(name) || UNKNOWN_COUNTS.contains(name)) {
      return always(Constant.nullOf(ABOUT_NOTHING.contains(name) ? TEXT : BIGINT));
    }
    if (name.startsWith("pg_advisory_") || name.startsWith("pg_try_advisory_")) {
      throw Errors.unsupported(
          name + "() with these arguments, or anywhere but as a column of the outermost SELECT,");
    }
    if (name.matches("has_(table|(any_)?column|schema|database)_privilege")) {
      return new Privileges(arguments).bind();
    }
    return switch (name) {
      case "format_type" ->
          inSql(
              TYPE_WITH_MODIFIER,
              values.text(Label.REGTYPE, arguments.expect(2, 2).get(0, OID)),
              arguments.get(0, OID),
              arguments.get(1, BIGINT));
      // The catalog holds an expression as its text.
      case "pg_get_expr" -> arguments.expect(2, 3).get(0, TEXT);
      case "obj_description" -> comment(arguments.expect(1, 2).get(0, OID), Calls.integer(0));
      case "pg_get_userbyid" ->
          inSql(
              "CASE WHEN a = " + Oids.OWNER + " THEN current_user END",
              arguments.expect(1, 1).get(0, OID));
      case "to_regclass" -> named(Label.REGCLASS);
      case "to_regtype" -> named(Label.REGTYPE);
      case "to_regnamespace" -> named(Label.REGNAMESPACE);
      case "pg_get_viewdef" ->
          describe(Snapshot::views, PgRelation.Table::oid, table -> requireNonNull(table.query()));
      case "pg_get_constraintdef" ->
          describe(Snapshot::constraints, PgIndex::constraintOid, PgIndex::constraintDefinition);
      case "col_description" ->
          comment(arguments.expect(2, 2).get(0, OID), arguments.get(1, BIGINT));
      case "pg_get_indexdef" -> indexDefinition();
      case "pg_table_is_visible" -> isVisible();
      case "pg_type_is_visible",
          "pg_function_is_visible",
          "pg_collation_is_visible",
          "pg_has_role" ->
          always(Constant.TRUE);
      case "pg_is_in_recovery", "pg_relation_is_publishable", "pg_is_other_temp_schema" ->
          always(Constant.FALSE);
      case "pg_my_temp_schema" -> always(Constant.of(OID, 0));
      case "pg_client_encoding", "getdatabaseencoding" -> always(Constant.of("UTF8"));
      case "pg_encoding_to_char" ->
          inSql("CASE WHEN a = 6 THEN 'UTF8' ELSE '' END", arguments.expect(1, 1).get(0, BIGINT));
      case "current_schemas" ->
          inSql(
              "CASE WHEN a THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END",
              arguments.expect(1, 1).get(0, BOOLEAN));
      case "pg_size_pretty" -> inSql(PRETTY_SIZE, arguments.expect(1, 1).get(0, ValueType.NUMERIC));
      case "json_build_object" -> new Json(binder).object(arguments);
      case "set_config" -> setConfig();
      default -> null;
    };
  }

  /** The arguments are bound all the same, for their errors and their parameters. */
  private Expression always(Constant value) {
    arguments.call().arguments().forEach(binder::bind);
    return value;
  }

  private Expression comment(Expression oid, Expression column) {
    Map<Long, String> comments = new LinkedHashMap<>();
    binder
        .tables()
        .snapshot()
        .comments()
        .forEach(each -> comments.put(each.oid() * KEY_POSITIONS + each.column(), each.text()));
    return CatalogValues.textByOid(
        inSql("a::bigint * " + KEY_POSITIONS + " + b", oid, column), comments);
  }

  private Expression named(Label label) {
    return label.on(values.oid(label, arguments.expect(1, 1).get(0, TEXT)));
  }

  /** The first argument: an oid, or the name of a relation. */
  Expression subject() {
    Syntax first = arguments.expect(1, 3).call().argument(0);
    return binder.convert(Label.strip(values.cast(first, TypeName.of("regclass"))), OID);
  }

  private <T> Expression describe(
      Function<Snapshot, List<T>> which, Function<T, Long> oid, Function<T, String> text) {
    return CatalogValues.textByOid(
        subject(),
        which.apply(binder.tables().snapshot()).stream().collect(Collectors.toMap(oid, text)));
  }

  /** With a position other than 0, it gives that column alone. */
  private Expression indexDefinition() {
    Expression position = arguments.count() > 1 ? arguments.get(1, BIGINT) : Calls.integer(0);
    Map<Long, String> texts = new LinkedHashMap<>();
    for (PgIndex index : binder.tables().snapshot().indexes()) {
      long key = index.oid() * KEY_POSITIONS;
      texts.put(key, index.definition());
      for (String column : index.columnNames()) {
        texts.put(++key, column);
      }
    }
    return CatalogValues.textByOid(
        inSql("a::int8 * " + KEY_POSITIONS + " + b", subject(), position), texts);
  }

  private Expression isVisible() {
    String hidden =
        new Snapshot(List.of(), List.of())
            .relations().stream()
                .filter(each -> !each.isVisible())
                .map(each -> Long.toString(each.oid()))
                .collect(joining(", "));
    return inSql("a NOT IN (" + hidden + ")", arguments.expect(1, 1).get(0, OID));
  }

  /** A query may be planned twice or run for no row, so it is not the place for a change. */
  private Expression setConfig() {
    String name = arguments.expect(3, 3).text(0, "jit").toLowerCase(Locale.ROOT);
    String value = binder.context().session().settings().get(name);
    if (!arguments.text(1, value).equals(value)) {
      throw Errors.unsupported(
          "changing a setting by set_config() anywhere but in the last columns of the outermost SELECT");
    }
    return always(Constant.of(value));
  }

  /** Binds an expression in which the operands are called a, b and c. */
  private Expression inSql(String expression, Expression... operands) {
    Query query = (Query) PARSER.parse("SELECT " + expression).getFirst();
    Relation named =
        Relation.of(
            Node.ONE_ROW, List.of("a", "b", "c").subList(0, operands.length), List.of(operands));
    return new Binder(binder.context(), named, arguments.function())
        .bind(((Body.Select) query.body()).items().getFirst().value());
  }
}
