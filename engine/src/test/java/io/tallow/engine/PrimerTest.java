package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three farms have a row each second for an hour, and a dashboard counts them. */
class PrimerTest {
  private static final long SECOND = MINUTE / 60;
  private static final long NOW = 60 * MINUTE;
  private static final long ROWS = 3 * 3600;
  private static final ScanPlan COUNT =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(), List.of(Turbines.aggregate(Aggregate.Function.COUNT, Turbines.POWER)), 1));

  private TestRegion region = new TestRegion();

  @BeforeEach
  void storeAnHour() {
    for (long time = 0; time < NOW; time += SECOND) {
      write(time);
    }
    assertThat(region.rowsRead(COUNT)).isEqualTo(ROWS);
    region.flush(Turbines.SCHEMA, NOW);
  }

  @Test
  void theNextOwnerHasTheTotalsAndAddsTheLogToThem() {
    write(NOW);
    write(20 * MINUTE + 1);
    region.compact(Turbines.SCHEMA, NOW, true);
    region.reopen(KeyRange.ALL);

    // The late row shares its second with another, so that one minute is computed again.
    assertThat(region.rowsRead(COUNT)).isEqualTo(3 * 61);
    assertThat(count()).isEqualTo(ROWS + 6);
  }

  @Test
  void onlyBlocksThatHaveSettledAreStoredAsBuckets() {
    assertThat(region.manifest().rollupOfMinutes().buckets().maxTime()).isEqualTo(31 * MINUTE);
    for (long time = NOW; time < 2 * NOW; time += SECOND) {
      write(time);
      if (time % (3 * MINUTE) == 0) {
        region.flush(Turbines.SCHEMA, time);
      }
    }

    assertThat(region.manifest().rollupOfMinutes().buckets().objects()).hasSize(3);
    assertThat(region.rowsRead(COUNT)).as("buckets before the minutes in memory").isEqualTo(3 * 56);
    assertThat(count()).isEqualTo(2 * ROWS);
  }

  @Test
  void writesDuringAFlushAreCountedOnce() {
    write(NOW);
    region.flushAfter(Turbines.SCHEMA, NOW, () -> write(NOW + SECOND));
    region.reopen(KeyRange.ALL);

    assertThat(region.rowsRead(COUNT)).isZero();
    assertThat(count()).isEqualTo(ROWS + 6);
  }

  @Test
  void aFlushWithoutAPrimerDropsTheLastOne() {
    write(NOW);
    region.storedTotals = RegionStore.StoredTotals.NONE;
    region.flush(Turbines.SCHEMA, NOW);
    region.reopen(KeyRange.ALL);

    assertThat(count()).isEqualTo(ROWS + 3);
  }

  @Test
  void rowsThatACompactionHasDeletedAreNotCounted() {
    region.compact(Turbines.schema(Turbines.ALL, 10 * MINUTE + 30 * SECOND), NOW, true);
    region.reopen(KeyRange.ALL);

    assertThat(count()).isEqualTo(3 * 630);
  }

  @Test
  void norAreTheyByALaterFlushThatKeepsMore() {
    write(NOW);
    region.flush(Turbines.schema(Turbines.ALL, 10 * MINUTE), NOW);
    region.compact(Turbines.schema(Turbines.ALL, 10 * MINUTE), NOW, true);
    write(0);
    region.flush(Turbines.SCHEMA, NOW);
    region.reopen(KeyRange.ALL);

    assertThat(count()).isEqualTo(3 * 602);
  }

  @Test
  void aDroppedColumnTakesItsTotalsWithIt() {
    List<Expression.Column> others = new ArrayList<>(Turbines.ALL);
    others.remove(Turbines.POWER);
    TableSchema without = Turbines.schema(others, 0);
    region.compact(without, NOW, true);
    assertThat(region.manifest().primer()).isNull();

    write(NOW);
    region.flush(without, NOW);
    assertThat(region.manifest().primer().columnIds()).isEmpty();
  }

  @Test
  void theChildOfASplitDoesWithout() {
    ObjectName primer = region.manifest().primer().name();
    assertThat(region.store.liveObjects()).doesNotContain(primer);
    region.reopen(new KeyRange(Long.MIN_VALUE, -1));
    long lower = count();
    assertThat(region.store.retainedObjects()).doesNotContain(primer);
    region.reopen(new KeyRange(0, Long.MAX_VALUE));

    assertThat(lower + count()).isEqualTo(ROWS);
  }

  @Test
  void aPrimerThatIsGoneDamagedOrAnotherCostsOnlyTime() {
    byte[] earlier = region.folder.objects.get(region.manifest().primer().name());
    write(NOW);
    region.flush(Turbines.SCHEMA, NOW);
    ObjectName primer = region.manifest().primer().name();

    region.folder.objects.get(primer)[20] ^= 1;
    assertOpensWithout(primer);
    region.folder.objects.put(primer, earlier);
    assertOpensWithout(primer);
    region.folder.objects.remove(primer);
    assertOpensWithout(primer);
  }

  @Test
  void farmsThatDoNotFitAreComputedAgain() {
    region = new TestRegion(Runnable::run, 256 << 20, 1500);
    storeAnHour();
    region.reopen(KeyRange.ALL);

    assertThat(region.bytesOfMinutes()).isPositive();
    assertThat(region.rowsRead(COUNT)).isPositive();
    assertThat(count()).isEqualTo(ROWS);
  }

  private void assertOpensWithout(ObjectName primer) {
    region.reopen(KeyRange.ALL);
    assertThat(region.bytesOfMinutes()).isZero();
    assertThat(count()).isEqualTo(ROWS + 3);
    assertThat(region.store.retainedObjects()).doesNotContain(primer);
  }

  private long count() {
    return (long) region.query(COUNT).getFirst().getFirst();
  }

  private void write(long time) {
    region.apply(
        Turbines.batch(
            List.of(
                new Object[] {time, "east", "t", 1.0, null, null, null, null},
                new Object[] {time, "north", "t", 2.0, null, null, null, null},
                new Object[] {time, "west", "t", 3.0, null, null, null, null})));
  }
}
