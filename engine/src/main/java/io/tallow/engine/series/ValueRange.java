package io.tallow.engine.series;

/**
 * A row is wanted only if one of its fields lies between two numbers, both included. Integers are
 * compared as their nearest doubles, which keeps their order. NaN rules nothing out.
 *
 * @param field its code
 */
public record ValueRange(int field, double lowest, double highest) {
  public boolean mayMeet(double least, double greatest) {
    return !(greatest < lowest) && !(least > highest);
  }
}
