package io.tallow.acceptance.sql;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Runs queries on both servers, and collects those that they answer differently. */
final class Comparison {
  /** Sums of doubles depend on the order in which they are added. */
  private static final double TOLERANCE = 1e-9;

  private final Connection tallow;
  private final Connection postgres;
  private final List<String> differences = new ArrayList<>();
  private int answeredWithRows;

  private record Answer(List<List<Object>> rows, SQLException failure) {
    static Answer of(Connection connection, String sql) {
      try {
        return new Answer(Jdbc.query(connection, sql), null);
      } catch (SQLException failure) {
        return new Answer(List.of(), failure);
      }
    }
  }

  Comparison(Connection tallow, Connection postgres) {
    this.tallow = tallow;
    this.postgres = postgres;
  }

  List<String> differences() {
    return differences;
  }

  /** How many queries gave rows. It shows that agreeing was not trivial. */
  int answeredWithRows() {
    return answeredWithRows;
  }

  void check(String sql) {
    Answer actual = Answer.of(tallow, sql);
    Answer expected = Answer.of(postgres, ReferencePostgres.translate(sql));
    answeredWithRows += expected.rows.isEmpty() ? 0 : 1;
    String difference = difference(actual, expected, endsWithOrder(sql));
    if (difference != null) {
      differences.add("\n" + sql + "\n    " + difference);
    }
  }

  private static boolean endsWithOrder(String sql) {
    int start = sql.lastIndexOf("ORDER BY");
    String tail = sql.substring(Math.max(0, start));
    return start >= 0 && count(tail, '(') == count(tail, ')');
  }

  private static long count(String text, char wanted) {
    return text.chars().filter(character -> character == wanted).count();
  }

  private static String difference(Answer actual, Answer expected, boolean ordered) {
    if (actual.failure != null || expected.failure != null) {
      boolean sameClass =
          actual.failure != null
              && expected.failure != null
              && actual
                  .failure
                  .getSQLState()
                  .regionMatches(0, expected.failure.getSQLState(), 0, 2);
      return sameClass ? null : "Tallow: " + outcome(actual) + "; PostgreSQL: " + outcome(expected);
    }
    if (actual.rows.size() != expected.rows.size()) {
      return actual.rows.size() + " rows instead of " + expected.rows.size();
    }
    if (!ordered) {
      actual.rows.sort(Comparison::compareRows);
      expected.rows.sort(Comparison::compareRows);
    }
    for (int row = 0; row < actual.rows.size(); row++) {
      if (compareRows(actual.rows.get(row), expected.rows.get(row)) != 0) {
        return "row "
            + row
            + " is "
            + actual.rows.get(row)
            + " instead of "
            + expected.rows.get(row);
      }
    }
    return null;
  }

  private static String outcome(Answer answer) {
    return answer.failure == null
        ? answer.rows.size() + " rows"
        : answer.failure.getSQLState() + " " + answer.failure.getMessage();
  }

  private static int compareRows(List<Object> left, List<Object> right) {
    return Arrays.compare(
        left.toArray(), right.toArray(), Comparator.nullsLast(Comparison::compare));
  }

  private static int compare(Object left, Object right) {
    if (left.getClass() != right.getClass()) {
      return left.getClass().getName().compareTo(right.getClass().getName());
    }
    if (left instanceof BigDecimal x && right instanceof BigDecimal y) {
      return x.compareTo(y);
    }
    if (left instanceof Number x
        && right instanceof Number y
        && !(x instanceof Long && y instanceof Long)) {
      double distance = Math.abs(x.doubleValue() - y.doubleValue());
      boolean close =
          Double.isFinite(distance)
              && distance <= TOLERANCE * Math.max(1, Math.abs(x.doubleValue()));
      return close ? 0 : Double.compare(x.doubleValue(), y.doubleValue());
    }
    return left instanceof Long x && right instanceof Long y
        ? Long.compare(x, y)
        : left.toString().compareTo(right.toString());
  }
}
