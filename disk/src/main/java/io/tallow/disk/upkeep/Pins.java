package io.tallow.disk.upkeep;

import io.tallow.disk.io.DiskCondition;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.runtime.Loop;

/**
 * Says whether this node puts off deleting, so that checkpoints can be copied. No safety rests on
 * that: a copy that misses something begins again. So pins end as soon as they cost too much.
 */
final class Pins {
  /** They end once so small a share of the free room has gone since the latest checkpoint. */
  private static final int SHARE_OF_ROOM = 16;

  private final Loop loop;
  private final DiskCondition condition;
  private Pin asked = Pin.NONE;
  private long askedAt;
  private long leastFreeBytes;

  Pins(Loop loop, DiskCondition condition) {
    this.loop = loop;
    this.condition = condition;
  }

  void take(Pin pin) {
    if (pin.latest() != asked.latest()) {
      leastFreeBytes = condition.freeBytes() - condition.freeBytes() / SHARE_OF_ROOM;
    }
    asked = pin;
    askedAt = loop.nanoTime();
  }

  boolean keepObjects() {
    if (condition.freeBytes() < leastFreeBytes) {
      // Deleting frees room, which must not begin the pins again.
      leastFreeBytes = Long.MAX_VALUE;
    }
    return asked.latest() != 0
        && loop.nanoTime() - askedAt < Pin.LASTS.toNanos()
        && leastFreeBytes != Long.MAX_VALUE
        && condition.hasRoomToSpare(0);
  }

  boolean keepLogs() {
    return asked.withLogs() && keepObjects();
  }
}
