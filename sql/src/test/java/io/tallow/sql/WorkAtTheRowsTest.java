package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What cluster version 5 sends to the storage nodes gives the answers that the gateway gives. */
class WorkAtTheRowsTest {
  private static final String TABLES =
      """
      WITH assets (turbine, node, rated) AS (VALUES ('t3', 'n1', 9), ('t1', 'n2', 4), ('t0', NULL, 2), (NULL, 'n3', 1)),
        twice (turbine, node) AS (VALUES ('t1', 'n1'), ('t1', 'n2'), ('t2', 'n2')),
        curve (bin, kw) AS (SELECT g::float8, g * g FROM generate_series(3, 0, -1) g),
        limits (farm, time, kw) AS (SELECT 'f' || g % 2, now() - g * INTERVAL '1 minute', g % 7 FROM generate_series(3, 33) g)
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT node, date_bin('10 minutes', time), sum(power) FROM fleet JOIN assets USING (turbine) GROUP BY 1, 2",
        "SELECT node, sum(power * rated), count(*) FROM fleet f LEFT JOIN assets a ON a.turbine = f.turbine AND power < rated GROUP BY 1",
        "SELECT farm, sum(kw - power) FROM curve JOIN fleet ON bin = floor(power / 2) GROUP BY 1",
        "SELECT node, sum(kw * power) FROM fleet JOIN assets USING (turbine) LEFT JOIN curve ON bin = power GROUP BY 1",
        "SELECT kw, count(*) FROM fleet f ASOF JOIN limits l ON l.farm = f.farm AND l.time <= f.time WHERE power > kw GROUP BY 1",
        "SELECT kw, sum(power) FROM fleet f ASOF LEFT JOIN limits l ON l.farm = f.farm AND l.time < f.time GROUP BY 1",
        "SELECT kw, sum(power) FROM fleet f ASOF LEFT JOIN limits l ON l.time > f.time GROUP BY 1",
        "SELECT kw, sum(power) FROM fleet f ASOF JOIN limits l ON l.farm = f.farm AND l.time >= f.time GROUP BY 1",
        "SELECT farm, count(*) FROM fleet WHERE NOT EXISTS (SELECT FROM curve WHERE bin = power) GROUP BY 1",
        "SELECT node, integral(power * rated, time, '1 minute', 'locf') FROM fleet JOIN assets USING (turbine) WHERE time > now() - INTERVAL '9 minutes' GROUP BY 1",
        "SELECT farm, turbine, median(power), count(*) FROM fleet GROUP BY 1, 2",
        "SELECT turbine, percentile_disc(ARRAY[0, 0.3, 1]) WITHIN GROUP (ORDER BY power) FROM fleet GROUP BY 1",
        "SELECT farm, sum(abs(d)) FROM (SELECT farm, power - lag(power) OVER (PARTITION BY turbine ORDER BY time) d FROM fleet) t GROUP BY 1",
        "SELECT m, sum(p) FROM (SELECT turbine, date_bin('10 minutes', time) m, max(power) p FROM fleet GROUP BY 1, 2) t GROUP BY 1"
      })
  void noRowTravelsUnlessItsTurbineIsInTwoFarms(String query) {
    for (int seed = 0; seed < 4; seed++) {
      boolean repeatsNames = seed > 1;
      Client client = withRows(new Random(seed), repeatsNames);
      compare(client, query);
      assertThat(client.backend.scans)
          .noneMatch(scan -> !repeatsNames && scan.output() instanceof ScanPlan.RawRows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"farm, turbine", "turbine"})
  void gapsUnderAnAggregateAreFilledInTheScan(String series) {
    String query =
        """
        SELECT m, sum(held), round(sum(line), 6), count(*), count(n) FROM (
          SELECT time_bucket_gapfill('2 minutes', time) m, locf(max(power)) held, interpolate(avg(power)) line, count(*) n
          FROM fleet WHERE time > now() - INTERVAL '50 minutes' AND time < now() GROUP BY %s, 1) t
        WHERE held IS DISTINCT FROM 3 GROUP BY 1
        """
            .formatted(series);
    for (int seed = 0; seed < 4; seed++) {
      Client client = withRows(new Random(seed), seed > 1);
      compare(client, query);
      assertThat(client.backend.scans)
          .anyMatch(
              scan -> scan.output() instanceof ScanPlan.WholeSeries steps && steps.gaps() != null);
    }
  }

  @Test
  void aJoinThatRepeatsRowsStaysOnTheGateway() {
    compare(
        withRows(new Random(1), false),
        "SELECT node, date_bin('1 hour', time), sum(power * length(node)) FROM fleet JOIN twice USING (turbine) GROUP BY 1, 2");
  }

  @Test
  void aTurbineThatTurnsUpInAnotherFarmMeanwhileIsOnePartition() {
    Client client = new Client();
    client.backend.add(1, "a", "t1", 1.0);
    client.backend.beforeScan =
        _ -> {
          if (client.backend.scans.size() == 1) {
            client.backend.add(2, "b", "t1", 5.0);
          }
        };

    assertThat(client.run("SELECT median(power) FROM fleet GROUP BY turbine")).containsExactly("3");
  }

  private static Client withRows(Random random, boolean repeatsNames) {
    Client client = new Client();
    for (int minute = 0; minute < 40; minute++) {
      for (int turbine = 0; turbine < 5; turbine++) {
        int farm = repeatsNames && turbine % 3 == 1 ? random.nextInt(2) : turbine % 3;
        Double power = random.nextInt(5) == 0 ? null : (double) random.nextInt(10);
        if (random.nextBoolean()) {
          client.backend.add(minute, "f" + farm, turbine == 4 ? null : "t" + turbine, power);
        }
      }
    }
    return client;
  }

  private static void compare(Client client, String query) {
    client.backend.version = 4;
    List<String> onGateway = client.run(TABLES + query);
    client.backend.version = 5;
    client.backend.scans.clear();
    assertThat(client.run(TABLES + query))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(onGateway);
  }
}
