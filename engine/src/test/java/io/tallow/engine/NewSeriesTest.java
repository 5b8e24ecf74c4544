package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallow.model.KeyRange;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Totals by minute cost far more for each series than the row that brings it. */
class NewSeriesTest {
  private static final long AMPLE = 64 << 20;
  private static final long ROOM_FOR_TOTALS = 2 << 20;
  private static final int NEW_SERIES = 10_000;

  /** The totals of all new series would take 130 MB. Growing arrays allocate five times theirs. */
  private static final long MOST_ALLOCATED = 24 << 20;

  private long clock;
  private final TestRegion region =
      new TestRegion(
          Runnable::run,
          1 << 20,
          () -> clock += 1_000_000,
          new EngineMemory(AMPLE, AMPLE, 0, AMPLE, ROOM_FOR_TOTALS, AMPLE, AMPLE, AMPLE));
  private final ScanPlan dashboard = dashboard();

  @BeforeEach
  void keepTotals() {
    for (long time = 0; time < 30 * MINUTE; time += MINUTE / 20) {
      region.apply(rowsAt(time, 20, _ -> "f", "old"));
    }
    IntStream.range(0, 5).forEach(_ -> region.query(dashboard));
    region.flush(Turbines.SCHEMA, 30 * MINUTE);
    assertThat(region.rowsRead(dashboard)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWriteAndItsReplayTakeNoMoreThanThereIsRoomFor(boolean inNewFarms) {
    byte[] batch = rowsAt(30 * MINUTE, NEW_SERIES, n -> inNewFarms ? "f" + n : "f", "new");
    try (RegionStore.Snapshot before = region.store.pin()) {
      assertThat(allocatedBy(() -> region.apply(batch))).isLessThan(MOST_ALLOCATED);
      assertThat(region.query(dashboard, before).getFirst()).startsWith(12_000L);
    }
    assertThat(allocatedBy(() -> region.reopen(KeyRange.ALL))).isLessThan(MOST_ALLOCATED);

    assertThat(region.query(dashboard).getFirst()).startsWith(12_000L + NEW_SERIES);
    assertThat(region.bytesOfMinutes()).isLessThanOrEqualTo(ROOM_FOR_TOTALS);
  }

  @Test
  void anHeirDropsTheTotalsThatOutgrowItsRoom() {
    var room = new SmallRoom();
    HeirStore heir = region.openAsHeir(room);
    assertThat(room.held).isPositive();

    for (int write = 0; write < 100; write++) {
      byte[] batch = rowsAt(30 * MINUTE, NEW_SERIES / 100, _ -> "f", "new" + write);
      assertThat(allocatedBy(() -> heir.apply(batch))).isLessThan(MOST_ALLOCATED);
    }

    assertThat(room.held).isZero();
    region.store = heir.takeOver();
    assertThat(region.query(dashboard).getFirst()).startsWith(12_000L + NEW_SERIES);
  }

  @Test
  void aTakeoverMovesTheTotalsOutOfTheHeirsRoom() {
    var room = new SmallRoom();
    region.store.close();
    HeirStore heir = region.openAsHeir(room);
    long bytes = room.held;

    region.store = heir.takeOver();

    assertThat(room.held).isZero();
    assertThat(region.bytesOfMinutes()).isEqualTo(bytes);
    assertThat(region.rowsRead(dashboard)).isZero();
  }

  private static final class SmallRoom implements Room {
    long held;

    @Override
    public boolean tryTake(long bytes) {
      boolean fits = held + bytes <= ROOM_FOR_TOTALS;
      held += fits ? bytes : 0;
      return fits;
    }

    @Override
    public void giveBack(long bytes) {
      held -= bytes;
    }
  }

  private static ScanPlan dashboard() {
    List<Aggregate> aggregates = new ArrayList<>();
    for (var function :
        List.of(
            Aggregate.Function.COUNT,
            Aggregate.Function.MIN,
            Aggregate.Function.MAX,
            Aggregate.Function.FIRST)) {
      for (var field : List.of(Turbines.POWER, Turbines.STATUS, Turbines.PITCH)) {
        aggregates.add(Turbines.aggregate(function, field));
      }
    }
    return Turbines.plan(new ScanPlan.Groups(List.of(), aggregates, 1));
  }

  private static byte[] rowsAt(long time, int count, IntFunction<String> farm, String prefix) {
    return Turbines.batch(
        IntStream.range(0, count)
            .mapToObj(
                n -> new Object[] {time, farm.apply(n), prefix + "-" + n, 1.5, 1L, null, null, 1.0})
            .toList());
  }

  private static long allocatedBy(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
