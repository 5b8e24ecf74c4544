package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What FROM names. A list with commas is a chain of inner joins without conditions. */
public sealed interface From {

  /** A table, or unless it is {@code qualified}, as in public.t, a query of a WITH clause. */
  record Table(TableName name, boolean qualified) implements From {}

  record Subquery(Query query, boolean lateral) implements From {}

  /** A function always sees the items before it, with or without LATERAL. */
  record Function(Syntax.Call call, boolean withOrdinality) implements From {}

  record Aliased(From from, Name alias, List<Name> columns) implements From {}

  /** At most one of {@code on}, {@code using} and {@code natural} is given. */
  record Join(
      JoinKind kind,
      boolean asOf,
      From left,
      From right,
      @Nullable Syntax on,
      List<Name> using,
      boolean natural)
      implements From {

    public static Join cross(From left, From right) {
      return new Join(JoinKind.INNER, false, left, right, null, List.of(), false);
    }
  }

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }
}
