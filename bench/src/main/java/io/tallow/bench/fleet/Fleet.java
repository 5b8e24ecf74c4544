package io.tallow.bench.fleet;

import io.tallow.bench.data.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The tenants, farms and tables of the reference load at some scale. Up to scale 1 the tenants
 * grow, and beyond it they multiply.
 */
record Fleet(List<Table> tables, List<Tenant> tenants, List<Farm> farms) {
  static final int REFERENCE_FARMS = 1_200;
  static final int REFERENCE_REGIONS = 6_000;

  private static final double SIZE_SPREAD = 1.2;

  // With thirty, Zipf's law gives the largest a quarter.
  private static final int TENANT_RANKS = 30;

  static Fleet of(long seed, double scale, int regions, String prefix) {
    List<Table> tables = Table.reference(seed);
    int farmCount = (int) Math.max(1, Math.round(REFERENCE_FARMS * scale));
    double regionsPerFarm = (double) regions / tables.size() / farmCount;
    int copies = Math.ceilDiv(farmCount, REFERENCE_FARMS);
    var tenants = new ArrayList<Tenant>();
    var farms = new ArrayList<Farm>();
    for (int copy = 1; copy <= copies; copy++) {
      int before = farms.size();
      int share = farmCount * copy / copies - before;
      for (int rank = 1; rank <= TENANT_RANKS; rank++) {
        int end = before + (int) Math.ceil(share * (harmonic(rank) / harmonic(TENANT_RANKS)));
        if (end == farms.size()) {
          continue;
        }
        long ranges = Math.round(end * regionsPerFarm) - Math.round(farms.size() * regionsPerFarm);
        String database = "%s_%02d".formatted(prefix, tenants.size());
        var tenant =
            new Tenant(
                tenants.size(), database, rank, end - farms.size(), (int) Math.max(1, ranges));
        tenants.add(tenant);
        for (int turbines : farmSizes(tenant.farms(), Hashes.of(~seed, tenant.index()))) {
          int index = farms.size();
          farms.add(
              new Farm(
                  index, "farm%04d".formatted(index), tenant, turbines, Hashes.of(seed, index)));
        }
      }
    }
    return new Fleet(tables, List.copyOf(tenants), List.copyOf(farms));
  }

  long turbines() {
    return farms.stream().mapToLong(Farm::turbines).sum();
  }

  long series() {
    return farms.stream().mapToLong(farm -> farm.series(tables)).sum();
  }

  double samplesPerSecond() {
    return farms.stream().mapToDouble(farm -> farm.samplesPerSecond(tables)).sum();
  }

  int regions() {
    return tables.size() * tenants.stream().mapToInt(Tenant::regionsPerTable).sum();
  }

  /** Deals a tenant's turbines out by log-normal weights: from one turbine to hundreds. */
  private static int[] farmSizes(int farms, long seed) {
    var random = new SplittableRandom(seed);
    double[] weights = new double[farms];
    Arrays.setAll(weights, _ -> Math.exp(SIZE_SPREAD * random.nextGaussian()));
    Arrays.parallelPrefix(weights, Double::sum);
    int[] sizes = new int[farms];
    Arrays.fill(sizes, 1);
    for (int left = farms * (Farm.MEAN_TURBINES - 1); left > 0; ) {
      int found = Arrays.binarySearch(weights, random.nextDouble(weights[farms - 1]));
      int farm = found < 0 ? -found - 1 : found;
      if (sizes[farm] < Farm.MOST_TURBINES) {
        sizes[farm]++;
        left--;
      }
    }
    return sizes;
  }

  private static double harmonic(int terms) {
    return IntStream.rangeClosed(1, terms).mapToDouble(term -> 1.0 / term).sum();
  }
}
