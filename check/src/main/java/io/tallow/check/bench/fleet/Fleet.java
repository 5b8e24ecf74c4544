package io.tallow.check.bench.fleet;

import io.tallow.check.bench.data.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tenants, farms and tables of the reference load at some scale. Up to scale 1 the tenants
 * grow, and beyond it they multiply.
 */
record Fleet(List<Table> tables, List<Tenant> tenants, List<Farm> farms) {
  static final int REFERENCE_FARMS = 1_200;
  static final int REFERENCE_REGIONS = 6_000;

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
        for (int index = farms.size(); index < end; index++) {
          farms.add(new Farm(index, "farm%04d".formatted(index), tenant, Hashes.of(seed, index)));
        }
      }
    }
    return new Fleet(tables, List.copyOf(tenants), List.copyOf(farms));
  }

  long seriesPerFarm() {
    return tables.stream()
        .mapToLong(table -> (long) table.turbines() * table.fields().size())
        .sum();
  }

  /** Repeated rows are not counted. */
  double samplesPerFarmSecond() {
    return tables.stream()
        .mapToDouble(table -> (double) table.turbines() * table.fields().size() / table.period())
        .sum();
  }

  int regions() {
    return tables.size() * tenants.stream().mapToInt(Tenant::regionsPerTable).sum();
  }

  private static double harmonic(int terms) {
    return IntStream.rangeClosed(1, terms).mapToDouble(term -> 1.0 / term).sum();
  }
}
