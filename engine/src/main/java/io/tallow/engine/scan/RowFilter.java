package io.tallow.engine.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan's row filter over one window after another. Its {@link FieldTest}s go first, since
 * they cannot fail and allocate nothing. The evaluator sees only the rows that pass those.
 */
final class RowFilter {
  private final List<FieldTest> tests = new ArrayList<>(0);
  private final @Nullable Expression rest;
  private long[] marks = LongArrays.EMPTY_ARRAY;
  private int[] passed = IntArrays.EMPTY_ARRAY;

  RowFilter(Expression filter, ScanColumns columns) {
    List<Expression> others = new ArrayList<>();
    sort(filter, columns, others);
    rest =
        others.size() > 1
            ? new Expression.Call(Operation.AND, others, ValueType.BOOLEAN)
            : others.isEmpty() ? null : others.getFirst();
  }

  private void sort(Expression condition, ScanColumns columns, List<Expression> others) {
    if (condition instanceof Expression.Call call && call.operation() == Operation.AND) {
      call.arguments().forEach(each -> sort(each, columns, others));
      return;
    }
    FieldTest test = FieldTest.of(condition, columns);
    if (test == null) {
      others.add(condition);
    } else {
      tests.add(test);
    }
  }

  Rows apply(WindowRows window) {
    WindowRows tested = tests.isEmpty() ? window : test(window);
    return rest == null || tested.size() == 0 ? tested : Evaluator.filter(rest, tested);
  }

  private WindowRows test(WindowRows window) {
    int size = window.size();
    marks = LongArrays.grow(marks, size, 0);
    Arrays.fill(marks, 0, size, 0);
    for (int i = 0; i < tests.size(); i++) {
      FieldRows field = window.field(tests.get(i).field());
      boolean[] nulls = field.nulls();
      for (int row = 0; nulls != null && row < size; row++) {
        marks[row] |= nulls[row] ? -1 : 0;
      }
      if (tests.get(i).rejectsAll(field.numbers(), marks, size)) {
        return window.only(passed, 0);
      }
    }
    passed = IntArrays.grow(passed, size, 0);
    return window.only(passed, listUnmarked(marks, size, passed));
  }

  private static int listUnmarked(long[] marks, int size, int[] rows) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count += (int) (~marks[row] >>> 63);
    }
    return count;
  }
}
