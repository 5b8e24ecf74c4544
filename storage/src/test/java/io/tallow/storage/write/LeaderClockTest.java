package io.tallow.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.LeaderTime;
import io.tallow.wire.StorageRequest.ClockReading;
import io.tallow.wire.StorageRequest.ShareTime;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LeaderClockTest {
  private static final long MILLI = 1_000_000;
  private static final long OFFSET = -77_000_000 * MILLI;

  private final LeaderClock clock = new LeaderClock();

  @ParameterizedTest
  @ValueSource(doubles = {0.82, 0.92, 0.99, 0.99901, 1, 1.00099, 1.01, 1.08, 1.22})
  void aRecordsTimeLiesBetweenItsLoggingAndTheEndOfItsWait(double rate) {
    var random = new SplittableRandom(1);
    ShareTime.Echo echo = null;
    long leader = -5000 * MILLI;
    long last = Long.MIN_VALUE;
    for (int i = 0; i < 10_000; i++) {
      long until = leader + (random.nextBoolean() ? 0 : 4000 * MILLI);
      var call = new ShareTime(1, new LeaderTime(7, leader), until, echo);
      leader += random.nextLong(1000, 1L << random.nextInt(11, 28));
      ClockReading reading = clock.hear(call, OFFSET + (long) (leader * rate));
      assertThat(reading.fits()).isTrue();
      leader += random.nextLong(1000, 1L << random.nextInt(11, 28));
      echo = new ShareTime.Echo(reading.nanos(), leader);

      leader += random.nextLong(1L << random.nextInt(34));
      LeaderClock.Mark mark = clock.mark(OFFSET + (long) (leader * rate));
      assertThat(mark.time().nanos())
          .isBetween(
              Math.max(last, Math.min(leader, until)), leader + (long) (mark.holdNanos() / rate));
      last = mark.time().nanos();
    }
  }

  @Test
  void waitsEndWithThePromise() {
    measureRate();
    assertThat(clock.mark(OFFSET + 2000 * MILLI).holdNanos()).isBetween(4 * MILLI, 6 * MILLI);
    assertThat(clock.mark(OFFSET + 4010 * MILLI).holdNanos()).isZero();
  }

  @Test
  void beforeTheRateIsMeasuredWaitsAllowForTheWorstAndStillEnd() {
    share(7, 0, 0);
    assertThat(clock.mark(OFFSET + 4 * MILLI).holdNanos()).isBetween(3 * MILLI, 5 * MILLI);
    assertThat(clock.mark(OFFSET + 5340 * MILLI).holdNanos()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {190, 340})
  void aRateBeyondTheWorstShowsBeforeItIsMeasured(long millis) {
    assertThat(share(7, 0, 0)).isTrue();
    assertThat(share(7, 250 * MILLI, millis * MILLI)).isFalse();
  }

  @Test
  void aLateCallChangesNothing() {
    share(7, 0, 0);
    assertThat(clock.hear(new ShareTime(1, new LeaderTime(6, MILLI), 0, null), OFFSET).fits())
        .isFalse();
    assertThat(clock.hear(new ShareTime(1, new LeaderTime(7, -1), -1, null), OFFSET).fits())
        .isFalse();
    LeaderTime time = clock.mark(OFFSET + 100 * MILLI).time();
    assertThat(time.clock()).isEqualTo(7);
    assertThat(time.nanos()).isGreaterThan(100 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(longs = {240, 260})
  void anotherRateShowsUntilTheNextSpell(long millis) {
    measureRate();
    assertThat(share(7, 250 * MILLI, millis * MILLI)).isFalse();
    assertThat(share(8, 500 * MILLI, 2 * millis * MILLI)).isTrue();
  }

  /** Calls for some seconds, until the time 0. Each answer takes half a millisecond. */
  private void measureRate() {
    ShareTime.Echo echo = null;
    for (long time = -5000 * MILLI; time <= 0; time += 250 * MILLI) {
      var call = new ShareTime(1, new LeaderTime(7, time), time + 4000 * MILLI, echo);
      assertThat(clock.hear(call, OFFSET + time).fits()).isTrue();
      echo = new ShareTime.Echo(OFFSET + time, time + MILLI / 2);
    }
  }

  /** A call that takes no time, with an echo that took half a millisecond. */
  private boolean share(long spell, long leader, long owner) {
    var echo = new ShareTime.Echo(OFFSET + owner - MILLI / 2, leader);
    return clock
        .hear(
            new ShareTime(1, new LeaderTime(spell, leader), leader + 4000 * MILLI, echo),
            OFFSET + owner)
        .fits();
  }
}
