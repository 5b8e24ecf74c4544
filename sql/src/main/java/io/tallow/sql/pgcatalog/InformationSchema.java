package io.tallow.sql.pgcatalog;

import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.pgcatalog.PgRelation.Numbered;
import io.tallow.sql.pgcatalog.PgRelation.Table;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The standard views of the catalog. Every table is in the schema "public" of its database. */
final class InformationSchema {
  private static final int DIGITS_OF_MICROS = 6;

  private InformationSchema() {}

  /** Null for a table that is always empty. */
  static @Nullable Function<Snapshot, Cells<?>> rowsOf(String table, String user) {
    return switch (table) {
      case "schemata" ->
          seen ->
              Cells.of(seen.databases())
                  .with("catalog_name", name -> name)
                  .with("schema_owner", _ -> user);
      case "tables" ->
          seen ->
              about(seen.tables(), each -> each)
                  .with("table_type", each -> each.schema().isView() ? "VIEW" : "BASE TABLE")
                  .with("regions", Table::regions)
                  .with(
                      "ttl",
                      each ->
                          each.schema().ttlNanos() == 0
                              ? null
                              : Interval.parse(Interval.format(each.schema().ttlNanos())))
                  .with("is_insertable_into", each -> yesOrNo(!each.schema().isView()));
      case "views" ->
          seen -> about(seen.views(), each -> each).with("view_definition", Table::query);
      case "columns" -> InformationSchema::columns;
      case "table_constraints" ->
          seen ->
              aboutKeys(seen.constraints(), each -> each)
                  .with("constraint_type", PgIndex::constraintType);
      case "key_column_usage", "constraint_column_usage" ->
          seen ->
              aboutKeys(Numbered.all(seen.constraints(), PgIndex::attributes), Numbered::owner)
                  .with("column_name", Numbered::name)
                  .with("ordinal_position", Numbered::number);
      default -> null;
    };
  }

  private static Cells<?> columns(Snapshot seen) {
    return about(Numbered.all(seen.tables(), Table::attributes), Numbered::owner)
        .with("column_name", Numbered::name)
        .with("ordinal_position", Numbered::number)
        .with("is_nullable", each -> yesOrNo(!each.attribute().required()))
        .with(
            "data_type",
            each ->
                each.type().isArray()
                    ? "ARRAY"
                    : lengthOf(each, ValueType.TEXT) == null
                        ? each.type().sqlName()
                        : PgType.VARCHAR.sqlName())
        .with("column_default", each -> each.attribute().defaultText())
        .with("character_maximum_length", each -> lengthOf(each, ValueType.TEXT))
        .with("is_identity", each -> yesOrNo(each.attribute().isSerial()))
        .with("identity_generation", each -> each.attribute().isSerial() ? "BY DEFAULT" : null)
        .with("role", each -> each.attribute().role().name().toLowerCase(Locale.ROOT))
        .with(
            "numeric_precision",
            each ->
                each.type() == ValueType.NUMERIC
                    ? lengthOf(each, ValueType.NUMERIC)
                    : bitsOf(each.type()))
        .with("numeric_precision_radix", each -> bitsOf(each.type()) == null ? null : 2)
        .with(
            "numeric_scale",
            each ->
                each.type().isInteger() || lengthOf(each, ValueType.NUMERIC) != null
                    ? each.attribute().declared().scale()
                    : null)
        .with("datetime_precision", each -> each.type().isTimestamp() ? DIGITS_OF_MICROS : null)
        .with(
            "udt_name",
            each -> (each.type().isArray() ? "_" : "") + each.attribute().pgType().shortName())
        .with("is_updatable", each -> yesOrNo(!each.owner().schema().isView()));
  }

  private static @Nullable Integer lengthOf(Numbered<?> column, ValueType ofType) {
    int length = column.attribute().declared().length();
    return column.type() == ofType && length > 0 ? length : null;
  }

  private static @Nullable Integer bitsOf(ValueType type) {
    return switch (type) {
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      case BIGINT, UNSIGNED -> Long.SIZE;
      case REAL -> Float.PRECISION;
      case DOUBLE -> Double.PRECISION;
      default -> null;
    };
  }

  private static <T> Cells<T> about(List<T> items, Function<T, Table> tableOf) {
    return Cells.of(items)
        .with(
            "table_catalog constraint_catalog udt_catalog", each -> tableOf.apply(each).database())
        .with("table_name", each -> tableOf.apply(each).name());
  }

  private static <T> Cells<T> aboutKeys(List<T> items, Function<T, PgIndex> keyOf) {
    return about(items, keyOf.andThen(PgIndex::table))
        .with("constraint_name", each -> keyOf.apply(each).name());
  }

  private static String yesOrNo(boolean truth) {
    return truth ? "YES" : "NO";
  }
}
