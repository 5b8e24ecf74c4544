package io.tallow.engine;

import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTest {
  private static final int CACHE_BYTES = 8 << 20;
  private static final int ROWS = 100_000;
  private static final ScanPlan SUM =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(), List.of(Turbines.aggregate(Aggregate.Function.SUM, POWER)), 1));

  private final AtomicLong clock = new AtomicLong();
  private final TestRegion region = new TestRegion(Runnable::run, CACHE_BYTES, 1 << 20, clock::get);
  private final ColumnarEngine engine = region.engine;

  @Test
  void rowsStayChargedUntilTheirLastSnapshotHasClosed() {
    long first = write();
    RegionStore.Snapshot older = region.store.pin();
    region.flush(SCHEMA, 0);
    long second = write();
    RegionStore.Snapshot newer = region.store.pin();
    RegionStore.Snapshot alike = region.store.pin();
    RegionStore.Snapshot ofObjects = region.store.pinObjects();
    region.store.close();
    assertThat(engine.unflushedBytes()).isZero();
    assertThat(engine.memtableBytes()).isEqualTo(first + second);

    newer.close();
    assertThat(engine.memtableBytes()).isEqualTo(first + second);
    alike.close();
    assertThat(engine.memtableBytes()).isEqualTo(first);
    older.close();
    assertThat(engine.memtableBytes()).isZero();
    ofObjects.close();
  }

  @Test
  void onlyAScanThatHasLongHeldFlushedRowsIsStopped() {
    write();
    Queue<Runnable> turns = new ArrayDeque<>();
    Reservation memory = engine.scanMemory().open("north");
    var lingering = engine.scan(SUM, List.of(region.store.pin()), turns::add, memory);
    region.flush(SCHEMA, 0);
    write();
    var current =
        engine.scan(
            SUM, List.of(region.store.pin()), turns::add, engine.scanMemory().open("south"));

    engine.stopLingeringScans();
    memory.check();
    clock.addAndGet(2_000_000_000);
    engine.stopLingeringScans();
    while (!turns.isEmpty()) {
      turns.remove().run();
    }

    assertThat(TallowException.of(lingering.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(current).isCompleted();
  }

  @Test
  void displacedCachesShrinkAtOnceAndGrowAgain() {
    write();
    region.flush(SCHEMA, 0);
    List<List<Object>> sum = region.query(SUM);
    long cached = engine.cachedBytes();

    engine.displaceCaches(CACHE_BYTES - cached / 2);
    assertThat(region.query(SUM)).isEqualTo(sum);
    assertThat(engine.cachedBytes()).isLessThan(cached / 2);

    engine.displaceCaches(cached / 2 - CACHE_BYTES);
    region.query(SUM);
    assertThat(engine.cachedBytes()).isGreaterThan(cached / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void millionsOfRowsOfOneKeyCanBeFlushed(boolean ofTwoShapes) {
    Object[] power = {5L, "farm", "t", 1.0};
    Object[] status = {5L, "farm", "t", null, 7L};
    region.apply(Turbines.batch(List.<Object[]>of(new Object[] {4L, "farm", "t", 4.0})));
    region.apply(Turbines.batch(List.<Object[]>of(ofTwoShapes ? status : power)));
    byte[] repeats = Turbines.batch(Collections.nCopies(100_000, power));
    IntStream.range(0, 45).forEach(_ -> region.apply(repeats));
    region.apply(
        Turbines.batch(
            List.of(new Object[] {5L, "farm", "t", 2.0}, new Object[] {6L, "farm", "t", 6.0})));

    region.flush(SCHEMA, 0);

    assertThat(region.query(Turbines.rows(Turbines.TIME, POWER, Turbines.STATUS)))
        .hasToString(
            "[[4, 4.0, null], [5, 2.0, %s], [6, 6.0, null]]".formatted(ofTwoShapes ? 7 : null));
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 32, 48})
  void longTextsThatWereFlushedCanBeCompacted(int megabytes) {
    TestRegion region =
        new TestRegion(
            Runnable::run, CACHE_BYTES, megabytes << 16, () -> 0, (long) megabytes << 20);
    String filler = "x".repeat(65_000);
    for (long time = 0; time < 1500; time++) {
      Object[] row = {time, "farm", "t", null, null, time + filler};
      region.apply(Turbines.batch(List.<Object[]>of(row)));
    }
    region.flush(SCHEMA, 0);

    assertThat(region.compact(SCHEMA, 0, true)).isTrue();
  }

  private long write() {
    Random random = new Random(1);
    region.apply(
        Turbines.batch(
            LongStream.range(0, ROWS)
                .mapToObj(time -> new Object[] {time, "farm", "t" + time % 10, random.nextDouble()})
                .toList()));
    return region.store.unflushedBytes();
  }
}
