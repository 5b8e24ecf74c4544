package io.tallow.engine;

import static io.tallow.model.scan.MinuteStates.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Dashboards whose windows slide over live series, so that summaries are used again and again. */
class MinuteSummariesTest {
  private static final long TICK = MINUTE / 12;

  private final ReferenceTable reference = new ReferenceTable();
  private final TestRegion region = new TestRegion();
  private final List<Postponed> postponed = new ArrayList<>();
  private Random random = new Random(1);
  private long now;

  /** A query that has its snapshot, and runs after later ones. */
  private record Postponed(
      ScanPlan plan, RegionStore.Snapshot snapshot, List<List<Object>> expected) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsTheReferenceDoes(int seed) {
    random = new Random(seed * 104_729L);
    now = seed % 2 == 0 ? -20 * MINUTE : 1000 * MINUTE;
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(20)) {
        case 0 -> region.flush(Turbines.SCHEMA, now);
        case 1 -> region.flush(Turbines.SCHEMA, now, this::writeAndCheck);
        case 2 -> region.compact(Turbines.SCHEMA, now, random.nextBoolean());
        case 3 -> flushOften();
        case 4, 5 -> postpone();
        case 6, 7 -> runPostponed();
        case 8 -> writeLateRow(random.nextInt(40));
        case 9, 10 -> write();
        case 11 -> writeAtStartOfWindow();
        default -> writeAndCheck();
      }
    }
  }

  @Test
  void aRepeatedQueryReadsOnlyNewRowsEvenAfterAFlush() {
    ScanPlan plan = new RandomPlans(random).dashboard(0, Long.MAX_VALUE);
    for (; now < 30 * MINUTE; now += TICK) {
      apply(List.<Object[]>of(row(now, 0)));
    }
    region.flush(Turbines.SCHEMA, now);
    // With 12 rows a minute, the second scan makes the summaries.
    assertThat(region.rowsRead(plan)).isEqualTo(360);
    assertThat(region.rowsRead(plan)).isEqualTo(360);
    apply(List.<Object[]>of(row(now, 0)));
    assertThat(region.rowsRead(plan)).isEqualTo(1);
    apply(List.<Object[]>of(row(now + TICK, 0)));
    region.flush(Turbines.SCHEMA, now);
    region.compact(Turbines.SCHEMA, now, true);
    assertThat(region.rowsRead(plan)).isEqualTo(2);
  }

  /** More flushes between two queries than a region remembers, the first with a late row. */
  private void flushOften() {
    writeLateRow(10);
    for (int left = random.nextInt(4) == 0 ? 10 : 2; left > 0; left--) {
      region.flush(Turbines.SCHEMA, now);
      write();
    }
  }

  private void postpone() {
    ScanPlan plan = plan();
    postponed.add(new Postponed(plan, region.store.pin(), reference.query(plan)));
  }

  private void runPostponed() {
    if (!postponed.isEmpty()) {
      Postponed query = postponed.remove(random.nextInt(postponed.size()));
      assertSameRows(region.query(query.plan, query.snapshot), query.expected);
      query.snapshot.close();
    }
  }

  private void writeAndCheck() {
    write();
    check(plan());
  }

  private void writeAtStartOfWindow() {
    ScanPlan plan = plan();
    check(plan);
    apply(List.<Object[]>of(row(plan.minTime(), 0)));
    check(plan);
  }

  private void check(ScanPlan plan) {
    assertSameRows(region.query(plan), reference.query(plan));
  }

  private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    assertThat(actual).hasSameSizeAs(expected);
    assertThat(new HashSet<>(actual)).isEqualTo(new HashSet<>(expected));
  }

  private ScanPlan plan() {
    long end = now - (random.nextInt(4) == 0 ? random.nextLong(8 * MINUTE) : 0);
    long start = end - (random.nextInt(10) == 0 ? 25 : 12) * MINUTE;
    return new RandomPlans(random).dashboard(start, random.nextInt(4) == 0 ? Long.MAX_VALUE : end);
  }

  private void write() {
    List<Object[]> rows = new ArrayList<>();
    for (int ticks = random.nextInt(1, 6); ticks > 0; ticks--) {
      now += TICK;
      for (int turbine = 0; turbine < 3; turbine++) {
        // The last turbine is silent for minutes at a time.
        if (random.nextInt(10) > 0 && (turbine < 2 || now / (5 * MINUTE) % 2 == 0)) {
          rows.add(row(now - (random.nextInt(15) == 0 ? random.nextInt(30) * TICK : 0), turbine));
        }
      }
    }
    apply(rows);
  }

  private void writeLateRow(int minutes) {
    apply(List.<Object[]>of(row(now - minutes * MINUTE, random.nextInt(3))));
  }

  private Object[] row(long time, int turbine) {
    Double power = random.nextInt(8) == 0 ? null : random.nextInt(-400, 400) / 4.0;
    Long status = random.nextInt(3) == 0 ? null : (long) random.nextInt(100);
    return new Object[] {time, "f", "t" + turbine, power, status, null, null, 1.0};
  }

  private void apply(List<Object[]> rows) {
    rows.forEach(reference::write);
    region.apply(Turbines.batch(rows));
  }
}
