package io.tallow.bench.fleet;

import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;

/** The least and the most that a value may be, given that rows in flight may or may not count. */
record Bounds(double low, double high) {
  static final Bounds ZERO = new Bounds(0, 0);

  Bounds plus(Bounds other) {
    return new Bounds(low + other.low, high + other.high);
  }

  Bounds including(double value) {
    return new Bounds(Math.min(low, value), Math.max(high, value));
  }

  void require(Rows answer, int row, int column, double tolerance) throws WrongAnswerException {
    if (!(answer.cell(row, column) instanceof Number value)
        || !(value.doubleValue() >= low - tolerance && value.doubleValue() <= high + tolerance)) {
      throw new WrongAnswerException(
          "column %d of %s should be from %s to %s"
              .formatted(column + 1, answer.rows().get(row), low, high));
    }
  }
}
