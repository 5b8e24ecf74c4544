package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What cluster version 5 sends to the storage nodes gives the answers that the gateway gives. */
class WorkAtTheRowsTest {
  private static final String TABLES =
      """
      WITH assets (turbine, node, rated) AS (VALUES ('t3', 'n1', 9), ('t1', 'n2', 4), ('t0', NULL, 2), (NULL, 'n3', 1)),
        twice (turbine, node) AS (VALUES ('t1', 'n1'), ('t1', 'n2'), ('t2', 'n2')),
        curve (bin, kw) AS (SELECT g::float8, g * g FROM generate_series(3, 0, -1) g),
        limits (farm, time, kw) AS (SELECT 'f' || g % 2, now() - g * INTERVAL '1 minute', g % 7 FROM generate_series(3, 33) g),
        listed (farm, time, kw) AS (SELECT farm, at, kw FROM (VALUES ('f0', 1), ('f1', 2)) f (farm, n),
          generate_series(now() - INTERVAL '33 minutes', now(), '2 minutes') at, LATERAL (SELECT n * extract(minute FROM at) % 7) v (kw))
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
        "SELECT kw, sum(power) FROM fleet JOIN curve ON power >= 2 * bin AND power < 2 * bin + 2 GROUP BY 1",
        "SELECT kw, sum(power) FROM fleet LEFT JOIN curve ON power > 2 * bin AND power <= 2 * bin + 2 GROUP BY 1",
        "SELECT sum(kw) FROM fleet f JOIN (SELECT 'f1' farm, * FROM curve UNION SELECT 'f0', 1, 7) c ON c.farm = lower(f.farm) AND bin = power",
        "SELECT kw, sum(power) FROM fleet JOIN curve ON power BETWEEN 3 * bin AND 3 * bin + 1 GROUP BY 1",
        "SELECT kw, sum(power) FROM fleet f JOIN limits l ON l.farm = f.farm AND f.time >= l.time AND f.time < l.time + INTERVAL '90 s' GROUP BY 1",
        "SELECT sum(power) FROM fleet f WHERE NOT EXISTS (SELECT FROM limits l WHERE l.farm = f.farm AND f.time BETWEEN l.time AND l.time + INTERVAL '30 s')",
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

  /** {@code $BY} stands for the partition, and {@code $W} for that in the order of time. */
  static Stream<String> windows() {
    String ramps =
        "(SELECT farm, turbine, time, power - lag(power) OVER ($W) AS ramp FROM fleet) t";
    return Stream.of(
            "SELECT farm, sum(x) FROM (SELECT farm, sum(power) OVER ($W ROWS 3 PRECEDING) x FROM fleet) t GROUP BY 1",
            "SELECT sum(x) FROM (SELECT median(power) OVER ($W DESC RANGE '5 minutes' PRECEDING) x FROM fleet) t",
            "SELECT sum(x * y) FROM (SELECT rank() OVER ($BY ORDER BY power) x, lead(power, 2) OVER ($W) y FROM fleet) t",
            "SELECT sum(x) FROM (SELECT power - min(power) OVER ($BY, date_bin('10 minutes', time)) x FROM fleet) t",
            """
            SELECT length, count(*) FROM (
              SELECT count(*) AS length FROM (
                SELECT farm, turbine, sum(CASE WHEN ramp < 0 THEN 1 ELSE 0 END) OVER ($W) AS rise FROM $RAMPS) u
              GROUP BY $TAGS, rise) v GROUP BY 1
            """,
            "SELECT turbine, time, ramp FROM $RAMPS WHERE ramp > 5",
            "SELECT turbine, time, ramp FROM $RAMPS ORDER BY ramp DESC NULLS LAST, time, turbine LIMIT 3",
            "SELECT node, max(ramp) FROM $RAMPS JOIN assets USING (turbine) GROUP BY 1",
            "SELECT node, sum(ramp * rated) FROM $RAMPS JOIN assets USING (turbine) GROUP BY 1",
            "SELECT sum(x) FROM (SELECT lag(power * rated) OVER ($W) x FROM fleet JOIN assets USING (turbine)) t",
            "SELECT count(DISTINCT turbine) FROM $RAMPS WHERE ramp > 5",
            "SELECT * FROM (SELECT turbine, time, rank() OVER ($BY ORDER BY power DESC) r FROM fleet) t WHERE r <= 2",
            "SELECT * FROM (SELECT turbine, power, row_number() OVER ($BY ORDER BY power) r FROM fleet) t WHERE r < 4",
            "SELECT sum(power) FROM (SELECT DISTINCT ON ($TAGS) power FROM fleet ORDER BY $TAGS, power) t",
            "SELECT DISTINCT ON ($TAGS) turbine, time FROM fleet ORDER BY $TAGS, power, time LIMIT 3")
        .map(query ->
            query
                .replace("$RAMPS", ramps)
                .replace("$W", "$BY ORDER BY time")
                .replace("$BY", "PARTITION BY $TAGS"))
        .flatMap(query ->
            Stream.of("farm, turbine", "turbine").map(tags -> query.replace("$TAGS", tags)));
  }

  @ParameterizedTest
  @MethodSource("windows")
  void windowsOfEachSeriesRunOnItsOwner(String query) {
    noRowTravelsUnlessItsTurbineIsInTwoFarms(query);
  }

  @Test
  void aWindowByAnyTagThatNamesItsSeriesBringsNoRows() {
    Client client = withRows(new Random(1), false);
    String query =
        "SELECT sum(x) FROM (SELECT sum(power) OVER (PARTITION BY farm ORDER BY time) x FROM fleet) t";
    compare(client, query);
    client.backend.rows.removeIf(row -> row.get(2) == null || row.get(2).equals("t3"));
    compare(client, query);
    assertThat(client.backend.scans).noneMatch(scan -> scan.output() instanceof ScanPlan.RawRows);
  }

  @Test
  void aPercentileOfAWindowBringsNoRows() {
    noRowTravelsUnlessItsTurbineIsInTwoFarms(
        "SELECT farm, median(x) FROM (SELECT farm, lag(power) OVER (PARTITION BY turbine ORDER BY time) x FROM fleet) t GROUP BY 1");
  }

  @ParameterizedTest
  @MethodSource("windows")
  void theGatewayDoesWhatIsTooLargeForAnOwner(String query) {
    Client client = withRows(new Random(5), true);
    List<String> expected = client.run(TABLES + query);
    client.backend.refusal =
        scan ->
            scan.output() instanceof ScanPlan.WholeSeries steps
                    && steps.first() instanceof ScanPlan.RawRows
                ? new TallowException(ErrorCode.LIMIT_EXCEEDED, "it needs too much memory")
                : null;

    assertThat(client.run(TABLES + query)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aNameThatIsRepeatedWhileAnotherIsFreedIsOnePartition() {
    Client client = new Client();
    client.backend.add(1, "a", "t1", 1.0);
    client.backend.add(1, "a", "t2", 7.0);
    client.backend.add(2, "b", "t2", 7.0);
    client.backend.beforeScan =
        _ -> {
          if (client.backend.scans.size() == 1) {
            client.backend.rows.removeLast();
            client.backend.add(2, "b", "t1", 5.0);
          }
        };

    assertThat(client.run("SELECT median(power) FROM fleet GROUP BY turbine"))
        .containsExactlyInAnyOrder("3", "7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT kw, sum(power) FROM fleet JOIN curve ON power BETWEEN 2 * bin AND 2 * bin + 2 GROUP BY 1",
        "SELECT sum(power) FROM fleet f WHERE EXISTS (SELECT FROM limits l WHERE l.farm = f.farm AND kw > power)",
        "SELECT sum(power) FROM fleet f WHERE NOT EXISTS (SELECT FROM limits l WHERE l.farm = f.farm AND kw + power = 9)",
        "SELECT kw, integral(power, f.time, '1 minute', 'locf') FROM fleet f ASOF JOIN limits l ON l.time <= f.time GROUP BY 1",
        "SELECT f.farm, integral(power - kw, f.time, '1 minute', 'locf') FROM fleet f ASOF JOIN listed l ON l.farm = f.farm AND l.time <= f.time GROUP BY 1"
      })
  void everyPossiblePartnerIsTried(String query) {
    compare(withRows(new Random(1), false), query);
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
    List<String> onGateway = client.runOnGateway(TABLES + query);
    client.backend.scans.clear();
    assertThat(client.run(TABLES + query))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(onGateway);
  }
}
