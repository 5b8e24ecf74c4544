package io.tallow.bench.peers;

import io.tallow.bench.load.WrongAnswerException;
import java.util.HashMap;
import java.util.Map;

/** An answer in a form common to all databases: a value for each series and second. */
final class Points {
  /** Stands for the time of a value that has none. */
  static final long TIMELESS = 0;

  private record Key(String series, long second) {}

  private final Map<Key, Double> values = new HashMap<>();

  /** Adds to the value, so that a repeated row shows as a wrong one. */
  void add(String series, long second, double value) {
    values.merge(new Key(series, second), value, Double::sum);
  }

  void require(Points expected, String what) throws WrongAnswerException {
    for (var entry : expected.values.entrySet()) {
      Double actual = values.get(entry.getKey());
      double tolerance = 1e-9 * Math.max(1, Math.abs(entry.getValue()));
      if (actual == null || !(Math.abs(actual - entry.getValue()) <= tolerance)) {
        throw new WrongAnswerException(what + ": expected " + entry + ", got " + actual);
      }
    }
    if (values.size() != expected.values.size()) {
      throw new WrongAnswerException(
          what + ": expected " + expected.values.size() + " values, got " + values.size());
    }
  }
}
