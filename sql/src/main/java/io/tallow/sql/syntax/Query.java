package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole query: its WITH clause, its body, and the order and number of its rows.
 *
 * @param outline null unless it is the whole of a statement, as that was written
 */
public record Query(
    List<With> with,
    Body body,
    List<Order> orderBy,
    @Nullable Syntax limit,
    boolean withTies,
    @Nullable Syntax offset,
    @Nullable Outline outline)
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

  /** The text before and after the condition of the outermost WHERE. */
  public record Outline(String before, String after) {}

  public Query outlined(Outline text) {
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
