package io.tallow.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query that makes its rows. */
public sealed interface Body permits Query, Body.Select, Body.Values, Body.SetOperation {

  /**
   * One SELECT.
   *
   * @param groupingSets none without GROUP BY, and one for a plain list. ROLLUP and CUBE have been
   *     spelled out.
   */
  record Select(
      boolean distinct,
      List<Syntax> distinctOn,
      List<Item> items,
      @Nullable From from,
      @Nullable Syntax where,
      List<List<Syntax>> groupingSets,
      @Nullable Syntax having,
      Map<String, Window.Spelled> windows)
      implements Body {
    public Select withItems(List<Item> others) {
      return new Select(distinct, distinctOn, others, from, where, groupingSets, having, windows);
    }

    /** {@code SELECT value FROM from}. */
    public static Select of(Syntax value, @Nullable From from) {
      return ofAll(List.of(value), from);
    }

    public static Select ofAll(List<Syntax> values, @Nullable From from) {
      List<Item> items = values.stream().map(value -> new Item(value, null)).toList();
      return new Select(false, List.of(), items, from, null, List.of(), null, Map.of());
    }
  }

  record Item(Syntax value, @Nullable Name alias) {}

  record Values(List<List<Syntax>> rows) implements Body {}

  record SetOperation(SetOperator operator, boolean all, Body left, Body right) implements Body {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}
