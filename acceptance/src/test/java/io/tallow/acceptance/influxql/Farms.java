package io.tallow.acceptance.influxql;

import java.time.Instant;
import java.util.Random;

/**
 * Three days of telemetry around a change of Europe's clocks, with outages, missing fields and a
 * tag that some series lack. In {@code grid} all series share their times, and elsewhere none do.
 */
final class Farms {
  static final Instant START = Instant.parse("2023-03-24T00:00:00Z");
  static final int HOURS = 70;

  private Farms() {}

  static String lines() {
    return lines(1);
  }

  /** Another seed gives the same series other values. */
  static String lines(long seed) {
    Random random = new Random(seed);
    StringBuilder lines = new StringBuilder();
    for (int turbine = 1; turbine <= 7; turbine++) {
      String tags =
          ",farm=%s%s,turbine=t%d"
              .formatted(
                  turbine < 4 ? "east" : turbine < 7 ? "west" : "far\\ north",
                  turbine % 2 == 0 ? "" : turbine < 4 ? ",maker=acme" : ",maker=zénith",
                  turbine);
      long meter = 0;
      for (int step = 0; step < HOURS * 6; step++) {
        if ((step + 40 * turbine) % 170 < 7 * turbine) {
          continue;
        }
        long time = (START.getEpochSecond() + 600L * step) * 1_000_000_000;
        meter = random.nextInt(60) == 0 ? 0 : meter + random.nextInt(50);
        String fields =
            "meter=%di".formatted(meter)
                + (random.nextInt(9) == 0 ? "" : ",power=" + (random.nextDouble() * 2000 - 90))
                + (turbine == 2 || step % 5 == 1 ? "" : ",wind=" + random.nextDouble() * 20)
                + (step % 7 == 0 ? ",note=\"code %d\"".formatted(random.nextInt(6)) : "")
                + (step % 3 == 0 ? ",ok=" + random.nextBoolean() : "");
        lines.append("grid%s %s %d\n".formatted(tags, fields, time));
        lines.append(
            "turbines%s %s %d\n".formatted(tags, fields, time + (turbine - 1) * 7_001_000_000L));
        if (step % 11 == turbine) {
          lines.append(
              "masts,farm=%s,mast=m%d wind=%s,meter=%s,hub=%di %d\n"
                  .formatted(
                      turbine < 4 ? "east" : "south",
                      turbine,
                      random.nextDouble() * 20,
                      random.nextDouble(),
                      turbine,
                      time + turbine));
        }
      }
    }
    return lines.toString();
  }
}
