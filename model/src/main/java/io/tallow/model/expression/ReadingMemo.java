package io.tallow.model.expression;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for each reading of a sensor, the number that some keys lead to: a row of a joined
 * table, or a group. A sensor's resolution allows only some hundreds or thousands of readings, so a
 * key such as {@code floor(wind * 2) / 2} need not be computed and searched for in every row.
 *
 * <p>It steps aside if the keys read anything but one column of doubles, and while the readings do
 * not repeat. One thread uses it at a time.
 */
public final class ReadingMemo {
  /** A short scan would not earn back the memo's arrays. */
  private static final int ROWS_BEFORE_START = 8 << 10;

  private static final int ROWS_IN_A_TRIAL = 32 << 10;
  private static final int ROWS_BETWEEN_TRIALS = 1 << 20;

  private final List<Expression> keys;
  private Expression.@Nullable Column reading;
  private @Nullable FewNumericKeys known;
  private long rowsToPass = ROWS_BEFORE_START;
  private long tried;
  private long missed;

  public ReadingMemo(List<Expression> keys) {
    this.keys = keys;
  }

  /** The search must give equal keys the same number, of -1 or more, every time. */
  public int[] numbersOf(Rows rows, Function<Rows, int[]> search) {
    if (rowsToPass > 0 || rows.size() < FewNumericKeys.FEWEST_ROWS) {
      rowsToPass -= rows.size();
      return search.apply(rows);
    }
    if (known == null || reading == null) {
      reading = onlyReading();
      if (reading == null) {
        rowsToPass = Long.MAX_VALUE;
        return search.apply(rows);
      }
      known = new FewNumericKeys();
    }
    int[] numbers =
        known.numbersOf(
            rows.column(reading.id()),
            rows.size(),
            unknown -> {
              missed += unknown.size();
              return search.apply(Rows.of(unknown.size(), _ -> unknown));
            });
    tried += rows.size();
    if (tried >= ROWS_IN_A_TRIAL) {
      rowsToPass = missed > tried / 3 ? ROWS_BETWEEN_TRIALS : 0;
      tried = 0;
      missed = 0;
    }
    return numbers;
  }

  private Expression.@Nullable Column onlyReading() {
    List<Expression.Column> read =
        keys.stream().flatMap(ReadingMemo::columnsIn).distinct().toList();
    return read.size() == 1 && read.getFirst().type().storage() == ValueType.Storage.DOUBLES
        ? read.getFirst()
        : null;
  }

  private static Stream<Expression.Column> columnsIn(Expression expression) {
    return expression instanceof Expression.Column column
        ? Stream.of(column)
        : expression.children().stream().flatMap(ReadingMemo::columnsIn);
  }
}
