package io.tallow.model.expression;

import java.util.function.DoubleUnaryOperator;

/** Trigonometry in degrees, which is exact wherever the result is a whole or a half number. */
final class Degrees {
  private static final double SINE_OF_30 = Math.sin(Math.toRadians(30));

  private Degrees() {}

  /** For a function that is rightly infinite at some angles, as it is in PostgreSQL. */
  static Vector withPoles(Expression.Call call, Rows rows, DoubleUnaryOperator function) {
    Operands operands = new Operands(call, rows);
    double[] angles = operands.doubles(0);
    return operands.toDoubles(row -> function.applyAsDouble(angles[row]));
  }

  static double sin(double angle) {
    double turned = Math.IEEEremainder(angle, 360);
    double acute = Math.min(Math.abs(turned), 180 - Math.abs(turned));
    double sine = Math.sin(Math.toRadians(acute));
    // Adding zero turns a negative zero into a plain one.
    return Math.copySign(sine == SINE_OF_30 ? 0.5 : sine, turned) + 0.0;
  }

  static double cos(double angle) {
    return sin(90 - Math.abs(Math.IEEEremainder(angle, 360)));
  }

  static double tan(double angle) {
    return sin(angle) / cos(angle) + 0.0;
  }

  static double cot(double angle) {
    return cos(angle) / sin(angle) + 0.0;
  }

  static double asin(double sine) {
    return Math.abs(sine) == 0.5 ? 60 * sine : Math.toDegrees(Math.asin(sine));
  }

  static double acos(double cosine) {
    return Math.abs(cosine) == 0.5 ? 90 - asin(cosine) : Math.toDegrees(Math.acos(cosine));
  }
}
