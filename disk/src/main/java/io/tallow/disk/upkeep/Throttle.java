package io.tallow.disk.upkeep;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds the users of a shared budget to a number of bytes a second. */
final class Throttle {
  private final Loop loop;
  private final double nanosPerByte;
  private long paidUntil;

  Throttle(Loop loop, long bytesPerSecond) {
    this.loop = loop;
    this.nanosPerByte = 1e9 / bytesPerSecond;
    this.paidUntil = loop.nanoTime();
  }

  /** Completes when the bytes just moved are paid for. */
  CompletableFuture<Done> pay(long bytes) {
    long now = loop.nanoTime();
    long owed = Math.max(0, paidUntil - now) + (long) (bytes * nanosPerByte);
    paidUntil = now + owed;
    return loop.sleep(Duration.ofNanos(owed)).thenApply(_ -> Done.DONE);
  }

  CompletableFuture<Done> pay(List<byte[]> items) {
    return pay(items.stream().mapToLong(item -> item.length).sum());
  }
}
