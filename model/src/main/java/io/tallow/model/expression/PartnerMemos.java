package io.tallow.model.expression;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** What one worker remembers of its scan's lookups, from one stretch of rows to the next. */
public final class PartnerMemos {
  /** Each may take 100 kB, which no scan is charged for. */
  private static final int MOST_MEMOS = 4;

  private final IdentityHashMap<Expression.Lookup, ReadingMemo> memos =
      new IdentityHashMap<>(MOST_MEMOS);

  @Nullable ReadingMemo of(Expression.Lookup lookup) {
    return memos.size() < MOST_MEMOS
        ? memos.computeIfAbsent(lookup, _ -> new ReadingMemo(lookup.keys()))
        : memos.get(lookup);
  }
}
