package io.tallow.gateway.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The lines of one request that were refused. It counts them all, and keeps the first causes. */
public final class Refusals {
  private static final int SHOWN = 100;

  private record Cause(int number, String text, @Nullable String table) {}

  private final List<Cause> causes = new ArrayList<>();
  private final Map<String, Integer> countByTable = new HashMap<>();
  private int count;
  private int inherited;

  /**
   * Refuses one line.
   *
   * @param unit what the request is made of, such as "line"
   * @param table whose schema ruled it out, or null if it is bad under any schema
   */
  public void add(String unit, int number, String cause, @Nullable String table) {
    if (count++ - inherited < SHOWN) {
      causes.add(new Cause(number, unit + " " + number + ": " + cause, table));
    }
    if (table != null) {
      countByTable.merge(table, 1, Integer::sum);
    }
  }

  /** Takes over what an earlier plan refused for these tables. */
  void inherit(Refusals earlier, Set<String> tables) {
    earlier.causes.stream()
        .filter(cause -> cause.table() != null && tables.contains(cause.table()))
        .forEach(causes::add);
    countByTable.putAll(earlier.countByTable);
    countByTable.keySet().retainAll(tables);
    inherited = countByTable.values().stream().mapToInt(Integer::intValue).sum();
    count = inherited;
  }

  public int count() {
    return count;
  }

  public String describe() {
    return count + " refused, the rest stored: " + causes();
  }

  String causes() {
    List<String> shown =
        causes.stream()
            .sorted(Comparator.comparingInt(Cause::number))
            .limit(SHOWN)
            .map(Cause::text)
            .toList();
    String rest = count > shown.size() ? "; and " + (count - shown.size()) + " more" : "";
    return String.join("; ", shown) + rest;
  }
}
