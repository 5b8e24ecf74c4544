package io.tallow.bench.tenant;

import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * A query whose rows are some keys and one number, with a plain model of its answer.
 *
 * @param sql {@code $HOUR} stands for the condition on time
 * @param model gives the values that one turbine adds to each group, whose keys are joined by
 *     spaces
 * @param total makes a group's number of all its values
 */
record Question(
    String name,
    String sql,
    Function<Hour.Turbine, Map<String, double[]>> model,
    ToDoubleFunction<DoubleStream> total) {

  private static final double TOLERANCE = 1e-7;

  String sqlOver(Hour hour) {
    return sql.replace("$HOUR", hour.condition());
  }

  Map<String, Double> expected(List<Hour.Turbine> turbines) {
    Map<String, List<double[]>> groups = new HashMap<>();
    for (Map<String, double[]> added : turbines.parallelStream().map(model).toList()) {
      added.forEach(
          (key, values) -> groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(values));
    }
    return groups.entrySet().parallelStream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                group ->
                    total.applyAsDouble(
                        group.getValue().stream().flatMapToDouble(Arrays::stream))));
  }

  void check(Rows answer, Map<String, Double> expected) throws WrongAnswerException {
    Map<String, Double> unseen = new HashMap<>(expected);
    int last = answer.columns().size() - 1;
    for (int row = 0; row < answer.size(); row++) {
      String key =
          answer.rows().get(row).subList(0, last).stream()
              .map(String::valueOf)
              .collect(Collectors.joining(" "));
      Double right = unseen.remove(key);
      double given = answer.real(row, last);
      if (right == null || !(Math.abs(given - right) <= TOLERANCE * Math.max(1, Math.abs(right)))) {
        throw new WrongAnswerException(
            name + " gave " + given + " for '" + key + "' instead of " + right);
      }
    }
    if (!unseen.isEmpty()) {
      throw new WrongAnswerException(
          name + " gave no row for '" + unseen.keySet().iterator().next() + "'");
    }
  }
}
