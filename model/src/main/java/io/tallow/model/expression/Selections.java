package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the rows at which a condition is true. A filter need not tell false from null, so the usual
 * conditions of a join need no column of truths.
 */
final class Selections {
  private Selections() {}

  static int[] of(Expression condition, Rows rows) {
    if (condition instanceof Expression.Call call && call.operation() == Operation.AND) {
      return ofAll(call.arguments(), rows);
    }
    if (condition instanceof Expression.Call not
        && not.operation() == Operation.NOT
        && not.argument(0) instanceof Expression.Call test
        && test.operation() == Operation.IS_NULL) {
      int[] paired =
          test.argument(0) instanceof Expression.Lookup lookup
                  && rows instanceof SearchedRows searched
              ? Lookups.rowsWithPartner(lookup, searched)
              : null;
      return paired == null ? present(Evaluator.evaluate(test.argument(0), rows)) : paired;
    }
    Vector.Longs truth = (Vector.Longs) Evaluator.evaluate(condition, rows);
    long[] values = truth.values();
    boolean[] nulls = truth.nulls();
    int[] selected = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < selected.length; row++) {
      selected[count] = row;
      count += nulls != null && nulls[row] ? 0 : (int) values[row];
    }
    return first(count, selected);
  }

  private static int[] ofAll(List<Expression> conditions, Rows rows) {
    int[] selected = of(conditions.getFirst(), rows);
    for (int next = 1; next < conditions.size(); next++) {
      int[] kept = of(conditions.get(next), rows.subset(selected));
      boolean isSubset = selected.length < rows.size();
      for (int i = 0; isSubset && i < kept.length; i++) {
        kept[i] = selected[kept[i]];
      }
      selected = kept;
    }
    return selected;
  }

  static int[] present(Vector values) {
    Scratch.work(values.size());
    boolean[] nulls = values.nulls();
    int[] selected = new int[values.size()];
    int count = 0;
    for (int row = 0; row < selected.length; row++) {
      selected[count] = row;
      count += nulls != null && nulls[row] ? 0 : 1;
    }
    return first(count, selected);
  }

  private static int[] first(int count, int[] rows) {
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }
}
