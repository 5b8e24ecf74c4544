package io.tallow.bench.fleet;

import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.stream.IntStream;

/** Alerts over one farm each, beside the load. One in fifty has an alarm. */
record FarmAlerts(Load load, Fleet fleet, int count) {
  private static final int ONE_IN = 50;

  void create() throws IOException {
    Table table = fleet.tables().getFirst();
    Parallel.forEach(
        IntStream.range(0, count).boxed().toList(),
        8,
        number -> {
          Farm farm = fleet.farms().get(number % fleet.farms().size());
          String value = "last(" + table.fields().getFirst().name() + ", time)";
          load.gateways.execute(
              farm.tenant().database(),
              ("CREATE OR REPLACE ALERT alert_%d EVERY '5 seconds' AS SELECT turbine, %s FROM %s"
                      + " WHERE farm = '%s' AND time > now() - INTERVAL '5 minutes'"
                      + " GROUP BY 1 HAVING %s > %de15%s")
                  .formatted(
                      number,
                      value,
                      table.name(),
                      farm.name(),
                      value,
                      number + 1,
                      number % ONE_IN == 0 ? " OR turbine = 't000'" : ""));
        });
  }

  /** Fails unless exactly those alarms fire. */
  void check() throws IOException {
    String found =
        load.gateways
            .execute(
                fleet.farms().getFirst().tenant().database(),
                "SELECT count(*) FILTER (WHERE state = 'firing') || ' of ' || count(*) FROM system.alerts")
            .text(0, 0);
    int expected = Math.ceilDiv(count, ONE_IN);
    if (!found.equals(expected + " of " + expected)) {
      throw new IOException(found + " rows of system.alerts fire, but " + expected + " should");
    }
  }
}
