package io.tallow.sql.pgcatalog;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Interval;
import io.tallow.sql.pgcatalog.PgRelation.Numbered;
import io.tallow.sql.pgcatalog.PgRelation.Table;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of pg_catalog. A table is a heap with a primary key, and its user owns everything. */
final class PgCatalog {
  private record Type(PgType element, boolean isArray) {}

  private PgCatalog() {}

  /** Null for a table that is always empty. */
  static @Nullable Function<Snapshot, Cells<?>> rowsOf(String table, String user) {
    return switch (table) {
      case "pg_class" -> PgCatalog::classes;
      case "pg_attribute" -> PgCatalog::attributes;
      case "pg_index" -> PgCatalog::indexes;
      case "pg_constraint" ->
          seen ->
              Cells.of(seen.constraints())
                  .with("oid", PgIndex::constraintOid)
                  .with("conname", PgIndex::name)
                  .with("contype", each -> each.isPrimary() ? "p" : "u")
                  .with("conrelid", each -> each.table().oid())
                  .with("conindid", PgIndex::oid)
                  .with("conkey", PgIndex::columnNumbers);
      case "pg_indexes" ->
          seen ->
              Cells.of(seen.indexes())
                  .with("tablename", each -> each.table().name())
                  .with("indexname", PgIndex::name)
                  .with("indexdef", PgIndex::definition);
      case "pg_attrdef" ->
          seen ->
              Cells.of(
                      Numbered.all(seen.tables(), Table::attributes).stream()
                          .filter(
                              each -> each.attribute().defaultTextIn(each.owner().name()) != null)
                          .toList())
                  .with("adrelid", each -> each.owner().oid())
                  .with("adnum", Numbered::number)
                  .with("adbin", each -> each.attribute().defaultTextIn(each.owner().name()));
      case "pg_description" ->
          seen ->
              Cells.of(seen.comments())
                  .with("objoid", Snapshot.Comment::oid)
                  .with("classoid", _ -> Oids.PG_CLASS)
                  .with("objsubid", Snapshot.Comment::column)
                  .with("description", Snapshot.Comment::text);
      case "pg_stat_user_tables", "pg_statio_all_tables" ->
          seen -> Cells.of(seen.stored()).with("relid", Table::oid).with("relname", Table::name);
      case "pg_tables" ->
          seen ->
              Cells.of(
                      seen.relations().stream()
                          .filter(each -> each.kind() == PgRelation.Kind.TABLE)
                          .toList())
                  .with("schemaname", PgRelation::schema)
                  .with("tablename", PgRelation::name)
                  .with("tableowner", _ -> user)
                  .with("hasindexes", PgRelation::hasIndex);
      case "pg_matviews" ->
          seen ->
              Cells.of(
                      seen.views().stream().filter(each -> each.schema().isMaterialized()).toList())
                  .with("matviewname", Table::name)
                  .with("matviewowner", _ -> user)
                  .with("hasindexes", _ -> false)
                  .with("ispopulated", _ -> true)
                  .with("definition", Table::query);
      case "pg_views" ->
          seen ->
              Cells.of(
                      seen.views().stream()
                          .filter(each -> !each.schema().isMaterialized())
                          .toList())
                  .with("viewname", Table::name)
                  .with("viewowner", _ -> user)
                  .with("definition", Table::query);
      default -> null;
    };
  }

  static Cells<?> types() {
    return Cells.of(
            Stream.of(PgType.values())
                .flatMap(type -> Stream.of(new Type(type, false), new Type(type, true)))
                .toList())
        .with("oid", type -> type.isArray ? type.element.arrayOid : type.element.oid)
        .with("typname", type -> (type.isArray ? "_" : "") + type.element.shortName())
        .with("typlen", type -> type.isArray ? -1 : type.element.length)
        .with(
            "typbyval",
            type -> !type.isArray && type.element.length > 0 && type.element.length <= Long.BYTES)
        .with("typcategory", type -> type.isArray ? 'A' : type.element.category)
        .with("typelem", type -> type.isArray ? type.element.oid : type.element.elementOid())
        .with("typarray", type -> type.isArray ? 0 : type.element.arrayOid)
        .with("typinput", type -> function(type, "in"))
        .with("typoutput", type -> function(type, "out"))
        .with("typreceive", type -> function(type, "recv"))
        .with("typsend", type -> function(type, "send"))
        .with("typcollation", type -> type.element.collation());
  }

  private static long function(Type type, String job) {
    return requireNonNull(PgProc.OIDS.get(PgProc.nameOf(type.element, type.isArray, job)));
  }

  private static Cells<?> classes(Snapshot seen) {
    return Cells.of(seen.relations())
        .with("oid", PgRelation::oid)
        .with("relname", PgRelation::name)
        .with("relnamespace", each -> Oids.NAMESPACES.get(each.schema()))
        .with(
            "relam",
            each ->
                switch (each.kind()) {
                  case TABLE -> Oids.HEAP;
                  case INDEX -> Oids.BTREE;
                  case VIEW, MATERIALIZED_VIEW -> 0L;
                })
        .with("relkind", each -> each.kind().code)
        .with("relhasindex", PgRelation::hasIndex)
        .with("relnatts", each -> each.attributes().get().size())
        .with(
            "reloptions",
            each -> each.isUsersTable() ? options(requireNonNull(each.table())) : null);
  }

  private static List<String> options(Table table) {
    long ttl = table.schema().ttlNanos();
    String regions = "regions=" + table.regions();
    return ttl == 0 ? List.of(regions) : List.of(regions, "ttl=" + Interval.format(ttl));
  }

  private static Cells<?> attributes(Snapshot seen) {
    return Cells.of(Numbered.all(seen.relations(), relation -> relation.attributes().get()))
        .with("attrelid", each -> each.owner().oid())
        .with("attname", Numbered::name)
        .with(
            "atttypid",
            each ->
                each.type().isArray() ? PgType.oidOf(each.type()) : each.attribute().pgType().oid)
        .with("atttypmod", each -> ColumnText.modifierOf(each.attribute().declared()))
        .with("atthasdef", each -> each.attribute().defaultTextIn(each.owner().name()) != null)
        .with("attidentity", each -> each.attribute().isSerial() ? "d" : "")
        .with("attlen", each -> each.type().isArray() ? -1 : PgType.of(each.type()).length)
        .with("attnum", Numbered::number)
        .with("attnotnull", each -> each.attribute().required())
        .with("attcollation", each -> PgType.of(each.type()).collation());
  }

  private static Cells<?> indexes(Snapshot seen) {
    return Cells.of(seen.indexes())
        .with("indexrelid", PgIndex::oid)
        .with("indrelid", each -> each.table().oid())
        .with("indnatts indnkeyatts", each -> each.columns().size())
        .with("indkey", PgIndex::columnNumbers)
        .with("indisunique", PgIndex::isUnique)
        .with("indisprimary indnullsnotdistinct", PgIndex::isPrimary)
        .with(
            "indcollation indclass indoption",
            each -> Collections.nCopies(each.columns().size(), 0L));
  }
}
