package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Quantile;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.Sample;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker settles a farm's percentiles only if it has seen all of that farm's rows. */
class FirstTagPercentilesTest {

  private static final int FARMS = 12;
  private static final int FLUSHES = 5;
  private static final List<Quantile> WANTED =
      List.of(new Quantile(0.5, true, false), new Quantile(0.1, false, true));
  private static final ScanPlan PLAN =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(FARM),
              List.of(new Aggregate(Aggregate.Function.SAMPLE, POWER, null)),
              FARMS,
              null,
              null,
              List.of(WANTED)));

  private final Map<String, List<Double>> powers = new HashMap<>();

  @Test
  void everyFarmIsSettledThoughWorkersShareTheScan() {
    assertThat(settledFarms(filled(new TestRegion()), PLAN)).hasSize(FARMS);
  }

  /** Small objects make small slices, for which the history is cut by time. */
  @Test
  void farmsThatAreCutByTimeAreOnlySampled() {
    assertThat(settledFarms(filled(new TestRegion(Runnable::run, 256 << 20, 64 << 10)), PLAN))
        .isEmpty();
  }

  @Test
  void aFarmThatTwoRegionsShareIsOnlySampled() {
    TestRegion region = filled(new TestRegion());
    long middle = SeriesKey.rangeOf("f9").middle();

    assertThat(settledFarms(region, over(Long.MIN_VALUE, middle - 1), over(middle, Long.MAX_VALUE)))
        .hasSize(FARMS - 1)
        .doesNotContain("f9");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000, 300_000})
  void littleMemoryLeavesLargeFarmsSampled(long sieveBytes) {
    var limits = new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 0, 3 << 19, 256 << 20);
    TestRegion region = filled(new TestRegion(new CallersThread(), 8 << 20, () -> 0, limits));
    region.sieveBytes = sieveBytes;

    assertThat(settledFarms(region, PLAN)).doesNotContain("f" + (FARMS - 1));
  }

  private TestRegion filled(TestRegion region) {
    var random = new Random(1);
    for (int flush = 0; flush < FLUSHES; flush++) {
      region.flush(SCHEMA, 0);
      for (int farm = 0; farm < FARMS; farm++) {
        List<Object[]> rows = new ArrayList<>();
        for (int row = 0; row < 100 * (1 + farm * farm); row++) {
          double power = random.nextInt(3) == 0 ? 0 : random.nextInt(-100, 2000) / 10.0;
          powers.computeIfAbsent("f" + farm, _ -> new ArrayList<>()).add(power);
          rows.add(new Object[] {100L * flush + row % 100, "f" + farm, "t" + row / 100, power});
        }
        region.apply(Turbines.batch(rows));
      }
    }
    return region;
  }

  private static ScanPlan over(long firstKey, long lastKey) {
    return PLAN.resuming(
        new Resume(
            new KeyRange(firstKey, lastKey),
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            new byte[0],
            Long.MIN_VALUE));
  }

  /** Also checks every farm's count, and the percentiles of those that are settled. */
  private List<String> settledFarms(TestRegion region, ScanPlan... parts) {
    List<ScanResult> results = new ArrayList<>();
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      Arrays.stream(parts).forEach(part -> results.add(region.scan(part, snapshot)));
    }
    var merged = (ScanResult.Partial) ScanResults.merge(PLAN, results);
    assertThat(merged.size()).isEqualTo(FARMS);
    List<String> settled = new ArrayList<>();
    for (int group = 0; group < FARMS; group++) {
      String farm = ((Vector.Texts) merged.keys().getFirst()).get(group);
      List<Double> sorted = powers.get(farm).stream().sorted().toList();
      int count = sorted.size();
      Sample sample = Sample.in(merged.states().getFirst(), group);
      assertThat(sample.count()).isEqualTo(count);
      if (sample.isSettled()) {
        settled.add(farm);
        double below = sorted.get(count / 2 - 1);
        assertThat(sample.valueOf(WANTED.getFirst(), 0))
            .isEqualTo(below + (sorted.get(count / 2) - below) / 2);
        assertThat(sample.valueOf(WANTED.getLast(), 1)).isEqualTo(sorted.get(count - count / 10));
      }
    }
    return settled;
  }
}
