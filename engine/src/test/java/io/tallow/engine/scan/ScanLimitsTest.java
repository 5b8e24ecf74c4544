package io.tallow.engine.scan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ScanLimitsTest {
  private final AtomicLong clock = new AtomicLong();
  private final ScanLimits limits = new ScanLimits(100, clock::get);

  @Test
  void theScanThatFindsTheNodeFullIsRefusedAndTheOthersGoOn() {
    ScanLimits.Account first = limits.open();
    ScanLimits.Account second = limits.open();
    first.grow(60);
    second.grow(30);

    assertRefused(ErrorCode.OVERLOADED, second, 20);
    assertRefused(ErrorCode.OVERLOADED, second, 0);
    first.grow(40);
    first.close();
    limits.open().grow(100);
  }

  @Test
  void aScanThatCouldNeverFitIsNotToldToRetry() {
    assertRefused(ErrorCode.LIMIT_EXCEEDED, limits.open(), 101);
  }

  @Test
  void aScanStopsAfterAMinute() {
    ScanLimits.Account scan = limits.open();
    clock.addAndGet(TimeUnit.SECONDS.toNanos(59));
    scan.grow(0);
    clock.addAndGet(TimeUnit.SECONDS.toNanos(2));

    assertRefused(ErrorCode.CANCELLED, scan, 0);
  }

  private static void assertRefused(ErrorCode code, ScanLimits.Account scan, long bytes) {
    assertThatThrownBy(() -> scan.grow(bytes)).hasFieldOrPropertyWithValue("code", code);
  }
}
