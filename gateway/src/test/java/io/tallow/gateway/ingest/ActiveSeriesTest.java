package io.tallow.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ActiveSeriesTest {
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final long START = 30_000_000 * MINUTE;

  private final MemoryBudget memory = new MemoryBudget("memory", 4 << 20, ErrorCode.INTERNAL);

  @Test
  void aQuotaLargerThanItsMemoryRefusesOnlyNewSeriesAndGivesTheMemoryBack() {
    var series = new ActiveSeries(15_000_000, memory.open("d"));

    long[] admitted =
        LongStream.range(0, 1_000_000).filter(key -> admits(series, key, START)).toArray();

    assertThat(memory.held() / admitted.length).isLessThanOrEqualTo(11);
    assertThat(admitted.length).isBetween(280_000, 400_000);
    assertThat(series.lacksMemory()).isTrue();
    assertThat(LongStream.of(admitted).allMatch(key -> admits(series, key, START + 1))).isTrue();

    assertRoom(series, 15_000_000, START + 200 * MINUTE);
    assertThat(memory.held()).isZero();
  }

  @Test
  void countsAsAPlainMapDoesOverManyHours() {
    var random = new Random(1);
    var series = new ActiveSeries(20_000, memory.open("d"));
    Map<Long, Long> lastMinutes = new HashMap<>();
    for (long minute = 0;
        minute < 2000;
        minute += random.nextInt(50) == 0 ? random.nextInt(300) : 1) {
      long oldest = minute - 60;
      lastMinutes.values().removeIf(last -> last < oldest);
      long now = START + minute * MINUTE;
      boolean isWithdrawn = random.nextInt(5) == 0;
      LongList added = new LongArrayList();
      LongList newKeys = new LongArrayList();
      for (int row = 0; row < 700; row++) {
        long key = random.nextInt(60_000);
        boolean isKnown = lastMinutes.containsKey(key);
        assertThat(series.admit(1, key, now, added))
            .isEqualTo(isKnown || lastMinutes.size() < 20_000);
        if (isKnown || lastMinutes.size() < 20_000) {
          lastMinutes.put(key, minute);
          newKeys.addAll(isKnown ? LongList.of() : LongList.of(key));
        }
      }
      if (isWithdrawn) {
        series.withdraw(1, added, now);
        newKeys.forEach((long key) -> lastMinutes.remove(key));
      }
      assertRoom(series, 20_000 - lastMinutes.size(), now);
    }
  }

  @Test
  void aSeriesThatAnotherRequestHasWrittenIsNotWithdrawn() {
    var series = new ActiveSeries(2, memory.open("d"));
    LongList added = new LongArrayList();
    assertThat(series.admit(1, 7, START, added) && series.admit(1, 8, START, added)).isTrue();
    assertThat(admits(series, 7, START + 1)).isTrue();

    series.withdraw(1, added, START);

    assertThat(series.holds(1, 7)).isTrue();
    assertThat(series.holds(1, 8)).isFalse();
  }

  private static void assertRoom(ActiveSeries series, long room, long now) {
    assertThat(series.hasRoomFor(room, now)).isTrue();
    assertThat(series.hasRoomFor(room + 1, now)).isFalse();
  }

  private static boolean admits(ActiveSeries series, long key, long now) {
    return series.admit(1, key, now, new LongArrayList());
  }
}
