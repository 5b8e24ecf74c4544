package io.tallow.gateway.routing;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The regions that a read has lately waited for in vain, and that have not answered since.
 *
 * <p>A query needs all its regions. While one is away, each retry of a wide query would make all
 * the others work for nothing, just when their nodes are busy with the recovery. So reads ask the
 * doubted regions first. The price is one more round trip for the first read after an outage. Use
 * it on the loop.
 */
final class DoubtedRegions {
  /** It outlasts a client's pause before a retry. */
  private static final long KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Loop loop;
  private final Set<Long> regions = new HashSet<>();
  private long addedAt;

  DoubtedRegions(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    if (!regions.isEmpty() && loop.nanoTime() - addedAt > KEPT_NANOS) {
      regions.clear();
    }
    return regions.isEmpty();
  }

  boolean contains(long regionId) {
    return regions.contains(regionId);
  }

  void add(long regionId) {
    regions.add(regionId);
    addedAt = loop.nanoTime();
  }

  void remove(long regionId) {
    if (!regions.isEmpty()) {
      regions.remove(regionId);
    }
  }
}
