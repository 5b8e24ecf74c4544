package io.tallow.bench.fleet;

/**
 * What an answer about one farm must and may hold.
 *
 * @param acknowledged the last batch acknowledged before the query was sent
 * @param sent the last batch sent before the answer arrived
 */
record Delivery(Farm farm, long acknowledged, long sent) {
  boolean mustHold(int turbine, long second) {
    return farm.batchOf(turbine, second) <= acknowledged;
  }

  boolean mayHold(int turbine, long second) {
    return farm.batchOf(turbine, second) <= sent;
  }

  @Override
  public String toString() {
    return "%s (acknowledged to second %d, sent to %d)".formatted(farm.name(), acknowledged, sent);
  }
}
