package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.KeyTable;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The held side of a join, arranged so that the partners of any row are one stretch of it. */
final class JoinIndex {
  private final Plan.Match match;
  private final KeyTable keys;
  private final Page held;

  /** The held side of each bound. It is the first key of the order, or rises with that. */
  private final Vector[] bounded;

  /** The rows that can match, by key and then in the match's order. */
  private final int[] rows;

  /** Where each key's rows start, and then where the last key's end. */
  private final int[] starts;

  /** For each streamed row, the positions of its partners from {@code from} up to {@code to}. */
  record Stretches(int[] from, int[] to) {}

  JoinIndex(Plan.Match match, Page unsorted) {
    this.match = match;
    this.held = Sorter.sort(unsorted, match.order(), unsorted.size());
    List<Expression> heldKeys = match.equalities().stream().map(Comparison::left).toList();
    this.keys = new KeyTable(heldKeys);
    this.bounded = evaluate(match.bounds().stream().map(Comparison::left).toList(), held);
    Vector[] values = evaluate(heldKeys, held);
    int[] numbers = keys.numbersOf(values, held.size());
    this.starts = new int[keys.size() + 1];
    IntArrayList usable = new IntArrayList(held.size());
    for (int row = 0; row < held.size(); row++) {
      if (!anyIsNull(values, row) && !anyIsNull(bounded, row)) {
        usable.add(row);
        starts[numbers[row] + 1]++;
      }
    }
    for (int key = 0; key < keys.size(); key++) {
      starts[key + 1] += starts[key];
    }
    this.rows = new int[usable.size()];
    int[] next = starts.clone();
    usable.forEach(row -> rows[next[numbers[row]]++] = row);
  }

  Page held() {
    return held;
  }

  /** The held row at a position. */
  int rowAt(int position) {
    return rows[position];
  }

  Stretches partnersOf(Page streamed) {
    int[] from = new int[streamed.size()];
    int[] to = new int[streamed.size()];
    if (rows.length == 0) {
      return new Stretches(from, to);
    }
    int[] asked =
        match.onStreamed() == null
            ? IntStream.range(0, streamed.size()).toArray()
            : Evaluator.select(match.onStreamed(), streamed);
    Rows subset = streamed.subset(asked);
    List<Expression> streamedKeys = match.equalities().stream().map(Comparison::right).toList();
    int[] numbers = keys.find(evaluate(streamedKeys, subset), asked.length);
    for (int i = 0; i < asked.length; i++) {
      if (numbers[i] != KeyTable.ABSENT) {
        from[asked[i]] = starts[numbers[i]];
        to[asked[i]] = starts[numbers[i] + 1];
      }
    }
    for (int index = 0; index < bounded.length; index++) {
      Comparison bound = match.bounds().get(index);
      Vector limits = Evaluator.evaluate(bound.right(), subset);
      // Along the order a bound either starts to hold, or stops.
      boolean starting = bound.isBelow() == match.order().getFirst().descending();
      for (int i = 0; i < asked.length; i++) {
        int row = asked[i];
        if (limits.isNull(i)) {
          to[row] = from[row];
        } else {
          (starting ? from : to)[row] = search(from[row], to[row], index, limits, i, starting);
        }
      }
    }
    return new Stretches(from, to);
  }

  /** The first position at which whether the bound holds is as wanted. */
  private int search(int from, int to, int index, Vector limits, int limit, boolean wanted) {
    Comparison bound = match.bounds().get(index);
    Vector values = bounded[index];
    ValueType type = bound.left().type();
    boolean below = bound.isBelow();
    boolean strict = bound.isStrict();
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = ValueOrder.compare(type, values, rows[middle], limits, limit);
      boolean holds = order == 0 ? !strict : (order < 0) == below;
      if (holds == wanted) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static Vector[] evaluate(List<Expression> expressions, Rows rows) {
    return expressions.stream().map(each -> Evaluator.evaluate(each, rows)).toArray(Vector[]::new);
  }

  private static boolean anyIsNull(Vector[] values, int row) {
    for (Vector value : values) {
      if (value.isNull(row)) {
        return true;
      }
    }
    return false;
  }
}
