package io.tallow.check.controlroom;

import io.tallow.client.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query whose rows are some keys and then a number.
 *
 * @param expected the numbers that are not null, by the texts of their keys
 */
public record Question(String sql, Map<List<String>, Double> expected) {
  private static final double TOLERANCE = 1e-9;

  /** Says what is wrong with an answer, or returns null if nothing is. */
  public @Nullable String mistakeIn(Rows answer) {
    Map<List<String>, Double> missing = new HashMap<>(expected);
    for (List<@Nullable Object> row : answer.rows()) {
      List<String> keys = row.subList(0, row.size() - 1).stream().map(String::valueOf).toList();
      Double wanted = missing.remove(keys);
      boolean isRight =
          row.getLast() instanceof Number found
              ? wanted != null
                  && Math.abs(found.doubleValue() - wanted) <= TOLERANCE * (1000 + Math.abs(wanted))
              : wanted == null && row.getLast() == null;
      if (!isRight) {
        return "%s gave %s in place of %s".formatted(sql, row, wanted);
      }
    }
    return missing.isEmpty() ? null : sql + " lacks " + missing;
  }
}
