package io.tallow.bench.tsbs;

import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The rows that a query must give, in any order. A time is in seconds, and a null number is NaN.
 */
public final class Answer {
  private final Map<List<?>, double[]> rows = new HashMap<>();

  static List<?> key(@Nullable Object... cells) {
    return Arrays.asList(cells);
  }

  void add(List<?> key, double... values) {
    rows.put(key, values);
  }

  void merge(List<?> key, DoubleBinaryOperator merge, double... values) {
    double[] known = rows.putIfAbsent(key, values);
    for (int i = 0; known != null && i < values.length; i++) {
      known[i] = merge.applyAsDouble(known[i], values[i]);
    }
  }

  /** Adds to sums, which {@link #average} then divides. */
  void addToAverage(List<?> key, double count, double... sums) {
    double[] values = Arrays.copyOf(sums, sums.length + 1);
    values[sums.length] = count;
    merge(key, Double::sum, values);
  }

  void average() {
    rows.replaceAll((_, sums) ->
        Arrays.stream(sums, 0, sums.length - 1).map(sum -> sum / sums[sums.length - 1]).toArray());
  }

  /** Checks a reply of Tallow or QuestDB, and uses this answer up. */
  public void require(Query query, byte[] reply, String what) throws WrongAnswerException {
    List<String> columns = new ArrayList<>();
    try (JsonParser json = Json.MAPPER.createParser(reply)) {
      json.nextToken();
      for (String field; (field = json.nextName()) != null; ) {
        json.nextToken();
        switch (field) {
          case "columns" -> readNames(json, columns);
          case "rows", "dataset" -> requireRows(query, columns, json, what);
          default -> json.skipChildren();
        }
      }
    }
    if (!rows.isEmpty()) {
      throw new WrongAnswerException(
          what
              + ": "
              + rows.size()
              + " rows are missing, such as "
              + rows.keySet().iterator().next());
    }
  }

  private static void readNames(JsonParser json, List<String> columns) {
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (json.currentToken() == JsonToken.VALUE_STRING && json.currentName().equals("name")) {
        columns.add(json.getString());
      }
    }
  }

  private void requireRows(Query query, List<String> columns, JsonParser json, String what)
      throws WrongAnswerException {
    int[] keyPlaces = columns.stream().mapToInt(query.keys()::indexOf).toArray();
    int[] valuePlaces = columns.stream().mapToInt(query.values()::indexOf).toArray();
    while (json.nextToken() == JsonToken.START_ARRAY) {
      @Nullable Object[] key = new Object[query.keys().size()];
      double[] values = new double[query.values().size()];
      for (int column = 0; json.nextToken() != JsonToken.END_ARRAY; column++) {
        boolean isNull = json.currentToken() == JsonToken.VALUE_NULL;
        if (keyPlaces[column] >= 0) {
          key[keyPlaces[column]] = isNull ? null : keyCell(json);
        } else if (valuePlaces[column] >= 0) {
          values[valuePlaces[column]] = isNull ? Double.NaN : json.getDoubleValue();
        }
      }
      double[] expected = rows.remove(key(key));
      if (expected == null
          || !IntStream.range(0, values.length).allMatch(i -> isClose(values[i], expected[i]))) {
        throw new WrongAnswerException(
            "%s: for %s expected %s, got %s"
                .formatted(what, key(key), Arrays.toString(expected), Arrays.toString(values)));
      }
    }
  }

  private static Object keyCell(JsonParser json) {
    if (json.currentToken().isNumeric()) {
      return json.getDoubleValue();
    }
    String text = json.getString();
    return text.endsWith("Z") ? Times.millis(text) / 1000 : text;
  }

  private static boolean isClose(double actual, double expected) {
    return Double.isNaN(expected)
        ? Double.isNaN(actual)
        : Math.abs(actual - expected) <= 1e-8 * Math.max(1, Math.abs(expected));
  }
}
