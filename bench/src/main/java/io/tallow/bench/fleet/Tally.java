package io.tallow.bench.fleet;

/** The right count and sum of one group, given that rows in flight may or may not be in it. */
final class Tally {
  private long certainCount;
  private double certainSum;

  /** Rows that were put in or taken out, each with a rounding error. */
  private long terms;

  private long optionalCount;
  private double optionalSum;
  private double lowestOptional = Double.POSITIVE_INFINITY;
  private double highestOptional = Double.NEGATIVE_INFINITY;

  /** A negative count takes rows out again. */
  void addCertain(long count, double sum) {
    certainCount += count;
    terms += Math.abs(count);
    certainSum += sum;
  }

  void addOptional(double value) {
    optionalCount++;
    optionalSum += value;
    lowestOptional = Math.min(lowestOptional, value);
    highestOptional = Math.max(highestOptional, value);
  }

  boolean allows(long count, double sum, double tolerancePerValue) {
    long extra = count - certainCount;
    double extraSum = sum - certainSum;
    double tolerance = tolerancePerValue * Math.max(1, terms + extra);
    if (extra < 0 || extra > optionalCount) {
      return false;
    }
    if (extra == 0 || extra == optionalCount) {
      return Math.abs(extraSum - (extra == 0 ? 0 : optionalSum)) <= tolerance;
    }
    return extra * lowestOptional - tolerance <= extraSum
        && extraSum <= extra * highestOptional + tolerance;
  }

  /** The group must have a row that is not in flight. */
  Bounds mean() {
    double certain = certainSum / certainCount;
    var mean = new Bounds(certain, certain);
    long most = certainCount + optionalCount;
    return optionalCount == 0
        ? mean
        : mean.including((certainSum + optionalCount * lowestOptional) / most)
            .including((certainSum + optionalCount * highestOptional) / most);
  }

  boolean mayBeEmpty() {
    return certainCount == 0;
  }

  @Override
  public String toString() {
    return "%d rows with sum %s, and up to %d more with sum %s"
        .formatted(certainCount, certainSum, optionalCount, optionalSum);
  }
}
