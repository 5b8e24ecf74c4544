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
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
