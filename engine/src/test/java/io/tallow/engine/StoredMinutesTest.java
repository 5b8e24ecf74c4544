package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Opens regions that were flushed with totals by minute: by 0.4.0, in manifest version 3, and as a
 * rollup, in version 4. Each has a row every two seconds for an hour, whose power is its minute.
 */
class StoredMinutesTest {
  private static final long NOW = 60 * MINUTE;
  private static final ScanPlan MEAN =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(), List.of(Turbines.aggregate(Aggregate.Function.AVG, Turbines.POWER)), 1));

  private final TestRegion region = new TestRegion();

  @Test
  void aStoredRollupByMinuteKeepsItsMeaning() throws Exception {
    open("/minutes-format-4.txt");
    assertThat(region.rowsRead(MEAN)).isEqualTo(50 + 10 * 30);
    assertThat(region.query(MEAN)).containsExactly(List.of(29.5));

    var byMinute =
        new ScanPlan.Groups(
            List.of(new Expression.Bucket(Turbines.TIME, MINUTE, 0)),
            ((ScanPlan.Groups) MEAN.output()).aggregates(),
            60);
    assertThat(region.query(MEAN.giving(byMinute)))
        .hasSize(60)
        .allSatisfy(row ->
            assertThat(row.getLast())
                .isEqualTo((double) Math.floorDiv((long) row.getFirst(), MINUTE)));

    // The stored seconds tell these new rows from those that replace one.
    for (long second = 1; second < 60; second += 2) {
      write(second, 29.5);
    }
    assertThat(region.rowsRead(MEAN)).isZero();
    write(58, 0);
    assertThat(region.query(MEAN)).containsExactly(List.of(29.5));
  }

  @Test
  void theMinutesOfAnEarlierReleaseStayOnlyUntilTheNextManifest() throws Exception {
    open("/minutes-format-3.txt");
    ObjectName minutes = new ObjectName(1, 0);
    assertThat(region.query(MEAN)).containsExactly(List.of(29.5));
    assertThat(region.store.liveObjects()).contains(minutes);

    write(1, 29.5);
    region.flush(Turbines.SCHEMA, NOW);
    assertThat(region.store.liveObjects()).doesNotContain(minutes);
    region.reopen(KeyRange.ALL);
    assertThat(region.query(MEAN)).containsExactly(List.of(29.5));
  }

  /** Each line has an object's epoch, sequence and bytes. The manifest comes last. */
  private void open(String resource) throws Exception {
    List<ObjectName> names = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of(getClass().getResource(resource).toURI()))) {
      names.add(
          region
              .folder
              .write(Base64.getDecoder().decode(line.substring(line.lastIndexOf(' ') + 1)))
              .join());
    }
    region.store = region.engine.open(KeyRange.ALL, names.getLast(), region.folder).join();
  }

  private void write(long second, double power) {
    Object[] row = {second * MINUTE / 60, "f", "t", power, null, null, null, null};
    region.apply(Turbines.batch(List.<Object[]>of(row)));
  }
}
