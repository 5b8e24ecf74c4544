package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole query: its WITH clause, its body, and the order and number of its rows.
 *
 * @param written null unless it is all of a text, and may be planned from a template
 */
public record Query(
    List<With> with,
    Body body,
    List<Order> orderBy,
    @Nullable Syntax limit,
    boolean withTies,
    @Nullable Syntax offset,
    @Nullable Written written)
    implements Statement, Body {

  public Query(
      List<With> with,
      Body body,
      List<Order> orderBy,
      @Nullable Syntax limit,
      boolean withTies,
      @Nullable Syntax offset) {
    this(with, body, orderBy, limit, withTies, offset, null);
  }

  /**
   * A query's text.
   *
   * @param literals for each of the text's pieces, the very string that a literal in the tree holds
   *     for it, if one does. The list is null for a query that has not been parsed.
   */
  public record Written(QueryText text, @Nullable List<@Nullable String> literals) {}

  /** Stands for a text whose shape is known to be a query's. It has no body of its own. */
  public static Query unparsed(QueryText text) {
    return Query.of(new Body.Values(List.of())).writtenAs(new Written(text, null));
  }

  public Query withBody(Body other) {
    return new Query(with, other, orderBy, limit, withTies, offset);
  }

  public Query writtenAs(Written text) {
    return new Query(with, body, orderBy, limit, withTies, offset, text);
  }

  public static Query of(Body body) {
    return body instanceof Query query
        ? query
        : new Query(List.of(), body, List.of(), null, false, null);
  }

  /**
   * A query with a name.
   *
   * @param recursive whether it names itself, under WITH RECURSIVE
   * @param isNamedEarlier whether one before it names it, under WITH RECURSIVE
   * @param uses at least as many as the places outside it that name it
   */
  public record With(
      Name name,
      List<Name> columns,
      Query query,
      boolean recursive,
      boolean isNamedEarlier,
      int uses) {}

  public record Order(Syntax value, boolean descending, boolean nullsFirst) {}
}
