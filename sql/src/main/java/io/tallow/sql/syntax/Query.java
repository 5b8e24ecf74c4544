package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A SELECT. Common table expressions have already become subqueries. */
public record Query(
    boolean distinct,
    List<Syntax> distinctOn,
    List<Item> items,
    @Nullable Source from,
    @Nullable Syntax where,
    List<Syntax> groupBy,
    @Nullable Syntax having,
    List<Order> orderBy,
    @Nullable Syntax limit,
    @Nullable Syntax offset)
    implements Statement {
  public record Item(Syntax value, @Nullable Name alias) {}

  public record Order(Syntax value, boolean descending, boolean nullsFirst) {}

  /** What FROM names. */
  public sealed interface Source {}

  public record Table(TableName name, Name alias) implements Source {}

  public record Subquery(Query query, @Nullable Name alias, List<Name> columnAliases)
      implements Source {}

  /** The table at the bottom of the subqueries. There are no joins, so there is at most one. */
  public @Nullable TableName baseTable() {
    return switch (from) {
      case null -> null;
      case Table table -> table.name();
      case Subquery subquery -> subquery.query().baseTable();
    };
  }
}
