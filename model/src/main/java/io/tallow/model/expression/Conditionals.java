package io.tallow.model.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Logic and branches. A later operand sees only the rows that are still undecided, so a guard such
 * as {@code x <> 0 AND y / x > 1} works.
 */
final class Conditionals {
  private Conditionals() {}

  /** AND when the deciding value is 0, OR when it is 1. */
  static Vector combine(Expression.Call call, Rows rows, long deciding) {
    long[] values = new long[rows.size()];
    Arrays.fill(values, 1 - deciding);
    boolean[] nulls = new boolean[rows.size()];
    int[] undecided = allRows(rows);
    for (Expression operand : call.arguments()) {
      Vector.Longs truth = (Vector.Longs) Evaluator.evaluate(operand, rows.subset(undecided));
      int kept = 0;
      for (int i = 0; i < undecided.length; i++) {
        int row = undecided[i];
        if (!truth.isNull(i) && truth.values()[i] == deciding) {
          values[row] = deciding;
          nulls[row] = false;
        } else {
          nulls[row] |= truth.isNull(i);
          undecided[kept++] = row;
        }
      }
      undecided = Arrays.copyOf(undecided, kept);
    }
    return new Vector.Longs(values, nulls, values.length);
  }

  static Vector not(Operands operands) {
    long[] values = operands.longs(0);
    return operands.toLongs(row -> 1 - values[row]);
  }

  static Vector isNull(Vector input) {
    long[] values = new long[input.size()];
    boolean[] nulls = input.nulls();
    for (int row = 0; nulls != null && row < values.length; row++) {
      values[row] = nulls[row] ? 1 : 0;
    }
    return new Vector.Longs(values, null, values.length);
  }

  /**
   * Neither branch can fail, so both may be read at every row. An aggregate's FILTER is like this.
   */
  private static Vector either(Expression.Call call, Rows rows) {
    int[] chosen = Evaluator.select(call.argument(0), rows);
    Vector values = Evaluator.evaluate(call.argument(1), rows);
    if (call.argument(2) instanceof Expression.Constant other && !other.hasValue()) {
      boolean[] own = values.nulls();
      boolean[] nulls = new boolean[rows.size()];
      Arrays.fill(nulls, true);
      for (int row : chosen) {
        nulls[row] = own != null && own[row];
      }
      return values.withNulls(nulls);
    }
    VectorBuilder both = new VectorBuilder(call.type(), 2 * rows.size());
    both.addAll(Evaluator.evaluate(call.argument(2), rows));
    both.addAll(values);
    int[] positions = allRows(rows);
    for (int row : chosen) {
      positions[row] += positions.length;
    }
    return both.build().take(positions);
  }

  static Vector choose(Expression.Call call, Rows rows) {
    if (call.arguments().size() == 3
        && call.argument(1).children().isEmpty()
        && call.argument(2).children().isEmpty()) {
      return either(call, rows);
    }
    Branches branches = new Branches(call.type(), rows);
    int last = call.arguments().size() - 1;
    for (int i = 0; i < last; i += 2) {
      Rows open = branches.undecided();
      int[] chosen = Evaluator.select(call.argument(i), open);
      branches.decide(chosen, Evaluator.evaluate(call.argument(i + 1), open.subset(chosen)));
    }
    return branches.otherwise(call.argument(last));
  }

  static Vector coalesce(Expression.Call call, Rows rows) {
    if (call.arguments().size() == 2 && call.argument(1).children().isEmpty()) {
      return filled(
          Evaluator.evaluate(call.argument(0), rows), Evaluator.evaluate(call.argument(1), rows));
    }
    Branches branches = new Branches(call.type(), rows);
    for (Expression operand : call.arguments().subList(0, call.arguments().size() - 1)) {
      Vector values = Evaluator.evaluate(operand, branches.undecided());
      int[] chosen = Selections.present(values);
      branches.decide(chosen, values.take(chosen));
    }
    return branches.otherwise(call.arguments().getLast());
  }

  /** A column or a constant cannot fail, so it may be read at every row. Defaults are read so. */
  private static Vector filled(Vector first, Vector second) {
    int size = first.size();
    if (first instanceof Vector.Texts texts) {
      @Nullable String[] values = new String[size];
      for (int row = 0; row < size; row++) {
        values[row] = (texts.isNull(row) ? (Vector.Texts) second : texts).values()[row];
      }
      return new Vector.Texts(values, size);
    }
    boolean[] nulls = new boolean[size];
    for (int row = 0; row < size; row++) {
      nulls[row] = first.isNull(row) && second.isNull(row);
    }
    if (first instanceof Vector.Longs longs) {
      long[] values = new long[size];
      for (int row = 0; row < size; row++) {
        values[row] = (longs.isNull(row) ? (Vector.Longs) second : longs).values()[row];
      }
      return new Vector.Longs(values, nulls, size);
    }
    double[] values = new double[size];
    for (int row = 0; row < size; row++) {
      values[row] = ((Vector.Doubles) (first.isNull(row) ? second : first)).values()[row];
    }
    return new Vector.Doubles(values, nulls, size);
  }

  private static int[] allRows(Rows rows) {
    int[] all = new int[rows.size()];
    for (int row = 0; row < all.length; row++) {
      all[row] = row;
    }
    return all;
  }

  /** Collects each branch's values, and puts them back in row order at the end. */
  private static final class Branches {
    private final Rows rows;
    private final VectorBuilder values;
    private final int[] positionOfRow;
    private int[] undecided;

    Branches(ValueType type, Rows rows) {
      this.rows = rows;
      this.values = new VectorBuilder(type, rows.size());
      this.positionOfRow = new int[rows.size()];
      this.undecided = allRows(rows);
    }

    Rows undecided() {
      return rows.subset(undecided);
    }

    /** {@code chosen} counts within the undecided rows. */
    void decide(int[] chosen, Vector chosenValues) {
      int[] remaining = new int[undecided.length - chosen.length];
      int next = 0;
      for (int i = 0; i < undecided.length; i++) {
        if (next < chosen.length && chosen[next] == i) {
          positionOfRow[undecided[i]] = values.size() + next++;
        } else {
          remaining[i - next] = undecided[i];
        }
      }
      values.addAll(chosenValues);
      undecided = remaining;
    }

    Vector otherwise(Expression fallback) {
      Rows open = undecided();
      decide(allRows(open), Evaluator.evaluate(fallback, open));
      return values.build().take(positionOfRow);
    }
  }

  static Vector lookUp(Expression.Call call, Rows rows) {
    Map<Expression, Expression> results = new HashMap<>();
    for (int i = 1; i < call.arguments().size(); i += 2) {
      results.putIfAbsent(call.argument(i), call.argument(i + 1));
    }
    Vector keys = Evaluator.evaluate(call.argument(0), rows);
    VectorBuilder found = new VectorBuilder(call.type(), rows.size());
    ValueType type = call.argument(0).type();
    for (int row = 0; row < rows.size(); row++) {
      if (type.isArray() && Values.at(type, keys, row) instanceof List<?> elements) {
        List<@Nullable Object> replaced = new ArrayList<>();
        for (Object element : elements) {
          Expression key = Values.constant(type.element(), element);
          replaced.add(Values.of((Expression.Constant) results.getOrDefault(key, key)));
        }
        found.addValue(replaced);
      } else {
        Expression result = results.get(Expression.Constant.at(type, keys, row));
        found.addValue(result == null ? null : Values.of((Expression.Constant) result));
      }
    }
    return found.build();
  }
}
