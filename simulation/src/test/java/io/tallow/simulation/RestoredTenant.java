package io.tallow.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.tallow.simulation.SqlModel.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares a restored database with the model of its tenant (S26). */
final class RestoredTenant {
  private static final long BUCKET = Duration.ofSeconds(10).toNanos();

  private RestoredTenant() {}

  /**
   * {@code first} and {@code last} are the places in the history that the copy may hold. Only the
   * write that was under way at its checkpoint may be partly there.
   */
  static void compare(
      TextClient client, String copy, SqlTenant tenant, int first, int last, String source) {
    List<Statement> history = tenant.history();
    List<Statement> during = history.subList(first, Math.min(history.size() - 1, last) + 1);
    Map<String, Map<List<Object>, Long>> found = new HashMap<>();
    history.stream()
        .flatMap(statement -> statement.after().answers().keySet().stream())
        .distinct()
        .forEach(query -> {
          TextClient.Answer answer = client.decide(copy, query);
          if (answer.succeeded()) {
            Map<List<Object>, Long> rows = new HashMap<>();
            for (List<Object> row : answer.rows().rows()) {
              require(rows.put(row.subList(0, row.size() - 1), (Long) row.getLast()) == null, row);
            }
            found.put(query, rows);
          }
        });
    require(
        IntStream.range(0, during.size())
            .anyMatch(i -> matches(found, during.stream().skip(i).limit(2).toList())),
        source
            + " holds "
            + found
            + ", which none of these left: "
            + during.stream().map(Statement::text).toList());
  }

  /** Whether it is exactly what the first statement left, apart from rows of later plain writes. */
  private static boolean matches(Map<String, Map<List<Object>, Long>> found, List<Statement> from) {
    Map<String, Map<List<Object>, Long>> expected =
        new HashMap<>(from.getFirst().after().answers());
    if (!found.keySet().equals(expected.keySet())) {
      return false;
    }
    Map<List<Object>, Long> readings = new HashMap<>(expected.get(SqlModel.READINGS));
    Set<List<Object>> keys = new HashSet<>(found.get(SqlModel.READINGS).keySet());
    for (int i = 1; i < from.size(); i++) {
      if (from.get(i).isLines()) {
        Map<List<Object>, Long> before = from.get(i - 1).after().answers().get(SqlModel.READINGS);
        Map<List<Object>, Long> after = from.get(i).after().answers().get(SqlModel.READINGS);
        keys.stream()
            .filter(key -> !Objects.equals(before.get(key), after.get(key)))
            .filter(key -> found.get(SqlModel.READINGS).get(key).equals(after.get(key)))
            .forEach(key -> readings.put(key, after.get(key)));
      }
    }
    expected.put(SqlModel.READINGS, readings);
    expected.replaceAll((query, rows) -> query.endsWith("totals") ? totalsOf(readings) : rows);
    return expected.equals(found);
  }

  private static Map<List<Object>, Long> totalsOf(Map<List<Object>, Long> readings) {
    return readings.entrySet().stream()
        .collect(
            groupingBy(
                row ->
                    List.<Object>of(
                        row.getKey().getFirst(), (Long) row.getKey().getLast() / BUCKET * BUCKET),
                summingLong(Map.Entry::getValue)));
  }

  static void require(boolean holds, Object evidence) {
    if (!holds) {
      throw new AssertionError(Invariant.A_BACKUP_IS_ONE_MOMENT + ": " + evidence);
    }
  }
}
