package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole query: its WITH clause, its body, and the order and number of its rows. */
public record Query(
    List<With> with,
    Body body,
    List<Order> orderBy,
    @Nullable Syntax limit,
    boolean withTies,
    @Nullable Syntax offset)
    implements Statement, Body {

  public static Query of(Body body) {
    return body instanceof Query query
        ? query
        : new Query(List.of(), body, List.of(), null, false, null);
  }

  /**
   * A query with a name.
   *
   * @param recursive whether it names itself, under WITH RECURSIVE
   * @param uses at least as many as the places outside it that name it
   */
  public record With(Name name, List<Name> columns, Query query, boolean recursive, int uses) {}

  public record Order(Syntax value, boolean descending, boolean nullsFirst) {}
}
