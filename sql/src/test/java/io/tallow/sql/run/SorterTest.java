package io.tallow.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SorterTest {
  private static final String[] PIECES = {
    "", "turbine-", "a", "b", "\0", "\u007f", "é", "ｚ", "😀", "😁"
  };
  private static final double[] DOUBLES = {
    0.0,
    -0.0,
    Double.NaN,
    Double.longBitsToDouble(-1),
    Double.NEGATIVE_INFINITY,
    -1.5,
    Double.MIN_VALUE,
    1e300
  };

  /** The oracle is a plain comparison sort, with text as code points and Java's own doubles. */
  @Test
  void agreesWithAComparisonSort() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      String prefix = random.nextBoolean() ? "" : "a long shared prefix ";
      List<List<Object>> rows = new ArrayList<>();
      for (int size = random.nextInt(200); size > 0; size--) {
        String text =
            random
                .ints(random.nextInt(5), 0, PIECES.length)
                .mapToObj(i -> PIECES[i])
                .collect(Collectors.joining());
        List<Object> row =
            Arrays.asList(
                prefix + text,
                DOUBLES[random.nextInt(DOUBLES.length)],
                random.nextLong(-3, 3),
                rows.size());
        if (random.nextInt(3) == 0) {
          row.set(random.nextInt(3), null);
        }
        rows.add(row);
      }
      List<ValueType> types =
          List.of(ValueType.TEXT, ValueType.DOUBLE, ValueType.UNSIGNED, ValueType.BIGINT);
      List<Plan.SortKey> keys = new ArrayList<>();
      for (int column : new int[] {random.nextInt(3), random.nextInt(3), 3}) {
        keys.add(
            new Plan.SortKey(
                column, types.get(column), random.nextBoolean(), random.nextBoolean()));
      }
      int keep = random.nextBoolean() ? random.nextInt(5) : random.nextInt(300);
      Page page =
          new SystemTable(types.stream().map(type -> new ResultColumn("", type)).toList(), rows)
              .toPage();

      Page sorted = Sorter.sort(page, keys, keep);

      rows.sort(
          keys.stream().map(SorterTest::oracle).reduce(Comparator::thenComparing).orElseThrow());
      assertThat(Arrays.copyOf(((Vector.Longs) sorted.column(3)).values(), sorted.size()))
          .isEqualTo(rows.stream().limit(keep).mapToLong(row -> (Integer) row.get(3)).toArray());
    }
  }

  private static Comparator<List<Object>> oracle(Plan.SortKey key) {
    Comparator<Object> ascending =
        (left, right) ->
            switch (left) {
              case String text ->
                  Arrays.compare(
                      text.codePoints().toArray(), ((String) right).codePoints().toArray());
              case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
              case Long number -> Long.compareUnsigned(number, (Long) right);
              default -> Integer.compare((Integer) left, (Integer) right);
            };
    Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
    return Comparator.comparing(
        row -> row.get(key.column()),
        key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
  }
}
