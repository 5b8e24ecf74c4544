package io.tallow.model.expression;

import org.jspecify.annotations.Nullable;

/**
 * Rows that remember their partners in the small table that was last searched. A join first asks
 * which rows have a partner, and then for those partners' values.
 */
final class SearchedRows implements Rows {

  private final Rows rows;
  private final @Nullable PartnerMemos memos;
  private Expression.@Nullable Lookup searched;
  private int[] partners = {};

  SearchedRows(Rows rows, @Nullable PartnerMemos memos) {
    this.rows = rows;
    this.memos = memos;
  }

  @Override
  public @Nullable PartnerMemos partnerMemos() {
    return memos;
  }

  /** Returns null unless the last search was the same as this lookup's. */
  int @Nullable [] partnersFor(Expression.Lookup lookup) {
    return searched != null
            && searched.table() == lookup.table()
            && searched.keys().equals(lookup.keys())
        ? partners
        : null;
  }

  void remember(Expression.Lookup lookup, int[] found) {
    searched = lookup;
    partners = found;
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public Vector column(int id) {
    return rows.column(id);
  }

  @Override
  public Rows subset(int[] chosen) {
    if (chosen.length == size()) {
      return this;
    }
    SearchedRows some = new SearchedRows(rows.subset(chosen), memos);
    if (searched != null) {
      int[] kept = new int[chosen.length];
      for (int i = 0; i < kept.length; i++) {
        kept[i] = partners[chosen[i]];
      }
      some.remember(searched, kept);
    }
    return some;
  }
}
