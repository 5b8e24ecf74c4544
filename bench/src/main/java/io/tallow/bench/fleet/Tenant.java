package io.tallow.bench.fleet;

/**
 * A database and its share of the fleet.
 *
 * @param rank its place in the Zipf distribution, where 1 is the largest
 */
record Tenant(int index, String database, int rank, int farms, int regionsPerTable) {}
