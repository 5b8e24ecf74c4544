package io.tallow.model.expression;

import java.util.SplittableRandom;

/** Evaluates {@link Operation#RANDOM}. */
final class RandomNumbers {
  private RandomNumbers() {}

  static Vector seededBy(Operands seeds) {
    long[] states = new long[seeds.size()];
    for (int index = 0; index < seeds.count(); index++) {
      Vector values = seeds.vector(index);
      for (int row = 0; row < states.length; row++) {
        states[row] = mix(values.isNull(row) ? ~mix(states[row]) : add(states[row], values, row));
      }
    }
    double[] numbers = new double[states.length];
    for (int row = 0; row < states.length; row++) {
      numbers[row] = new SplittableRandom(states[row]).nextDouble();
    }
    return new Vector.Doubles(numbers, null, numbers.length);
  }

  private static long add(long state, Vector values, int row) {
    return switch (values) {
      case Vector.Longs longs -> state + longs.values()[row];
      case Vector.Doubles doubles -> state + Double.doubleToLongBits(doubles.values()[row]);
      case Vector.Texts texts -> {
        String text = texts.get(row);
        long mixed = state;
        for (int i = 0; i < text.length(); i++) {
          mixed = mix(mixed + text.charAt(i));
        }
        yield mixed;
      }
    };
  }

  private static long mix(long state) {
    return new SplittableRandom(state).nextLong();
  }
}
