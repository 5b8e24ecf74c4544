package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before cluster version 5 the gateway sorts all values, which gives the expected answers. */
class PercentilesTest {
  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    var random = new Random(1);
    List<Double> odd = Arrays.asList(null, Double.NaN, Double.NEGATIVE_INFINITY, 2050.0);
    for (int row = 0; row < 20_000; row++) {
      int farm = Integer.numberOfTrailingZeros(random.nextInt() | 256);
      Double power =
          switch (random.nextInt(10)) {
            case 0 -> odd.get(random.nextInt(odd.size()));
            case 1, 2, 3 -> Double.valueOf(farm == 1 ? 0 : row);
            default -> Double.valueOf(random.nextGaussian() * 1000);
          };
      client.backend.add(row, farm == 2 ? null : "f" + farm, "t" + random.nextInt(5), power);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT median(power) FROM fleet",
        "SELECT farm, median(power), count(*), min(turbine) FROM fleet GROUP BY 1",
        "SELECT farm, percentile_cont(ARRAY[0, 0.001, 0.3, 0.9, 1]) WITHIN GROUP (ORDER BY power) FROM fleet GROUP BY 1",
        "SELECT percentile_disc(0.2) WITHIN GROUP (ORDER BY power DESC), percentile_cont(0.77) WITHIN GROUP (ORDER BY -power DESC) FROM fleet",
        "SELECT time_bucket('2 days', time), farm, median(power) FILTER (WHERE turbine < 't3'), median(power) FILTER (WHERE false) FROM fleet GROUP BY 1, 2",
        "SELECT node, median(power / rated) FROM fleet LEFT JOIN (VALUES ('t0', 'a', 2), ('t1', 'a', 3), ('t2', 'b', 4)) v (turbine, node, rated) USING (turbine) GROUP BY 1",
        "SELECT power > 5, median(power) FROM fleet GROUP BY 1"
      })
  void twoScansFindThemAndNoRowTravels(String query) {
    List<String> found = client.run(query);
    assertThat(client.backend.scans)
        .hasSize(2)
        .allMatch(scan -> scan.output() instanceof ScanPlan.Groups);
    assertThat(found).containsExactlyInAnyOrderElementsOf(sorted(query));
  }

  @Test
  void smallGroupsNeedOneScan() {
    assertThat(client.run("SELECT median(power) FROM fleet WHERE farm = 'absent'"))
        .containsExactly("null");
    String query = "SELECT median(power) FROM fleet GROUP BY time_bucket('1 hour', time)";
    List<String> found = client.run(query);
    assertThat(client.backend.scans).hasSize(2);
    assertThat(found).containsExactlyInAnyOrderElementsOf(sorted(query));
  }

  @Test
  void writesAfterTheSampleCostOnlyMoreScans() {
    client.backend.beforeScan =
        _ -> {
          if (client.backend.scans.size() == 1) {
            client.backend.rows.removeIf(row -> "f1".equals(row.get(1)));
            for (int row = 0; row < 30_000; row++) {
              client.backend.add(row, row % 10 == 0 ? "new" : "f0", "late", 1e6 + row);
            }
          }
        };
    String query = "SELECT farm, median(power), count(*) FROM fleet GROUP BY 1";
    List<String> found = client.run(query);
    assertThat(client.backend.scans).hasSizeGreaterThan(2);
    assertThat(found).containsExactlyInAnyOrderElementsOf(sorted(query));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aScanThatOutgrowsItsNodeIsDoneAnotherWay(int refused) {
    client.backend.refusal =
        _ ->
            client.backend.scans.size() == refused
                ? new TallowException(ErrorCode.LIMIT_EXCEEDED, "too large")
                : null;
    String query = "SELECT farm, median(power) FROM fleet GROUP BY 1";
    List<String> found = client.run(query);
    assertThat(client.backend.scans).hasSizeGreaterThanOrEqualTo(2 * refused);
    assertThat(found).containsExactlyInAnyOrderElementsOf(sorted(query));
  }

  @Test
  void tooManyBucketsAreTakenInHalves() {
    client.backend.refusal =
        scan ->
            client.backend.rowsOf(scan).size() > 4000
                ? new TallowException(ErrorCode.LIMIT_EXCEEDED, "too large")
                : null;
    String query =
        "SELECT farm, time_bucket('1 day', time), median(power + 1) FROM fleet WHERE time > now() - INTERVAL '300 hours' GROUP BY 1, 2";
    List<String> found = client.run(query);
    client.backend.refusal = _ -> null;
    assertThat(found).containsExactlyInAnyOrderElementsOf(sorted(query));
  }

  private List<String> sorted(String query) {
    return client.runOnGateway(query);
  }
}
