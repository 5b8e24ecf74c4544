package io.tallow.disk.upkeep;

import io.tallow.disk.io.DiskCondition;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.runtime.Loop;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.slf4j.LoggerFactory;

/**
 * Says which deletions this node puts off, so that checkpoints can be copied. No safety rests on
 * that: a copy that misses something takes a later checkpoint. So pins end when they cost too much.
 */
final class Pins {
  /** A pin ends once so small a share of the free room has gone since it last moved on. */
  private static final int SHARE_OF_ROOM = 16;

  private record Held(Pin pin, long askedAt, long leastFreeBytes) {}

  private final Loop loop;
  private final DiskCondition condition;
  private final Map<Pin.Holder, Held> held = new EnumMap<>(Pin.Holder.class);

  Pins(Loop loop, DiskCondition condition) {
    this.loop = loop;
    this.condition = condition;
  }

  void take(Pin pin) {
    Held earlier = held.get(pin.holder());
    long leastFreeBytes =
        earlier != null && earlier.pin.objectsFrom() == pin.objectsFrom()
            ? earlier.leastFreeBytes
            : condition.freeBytes() - condition.freeBytes() / SHARE_OF_ROOM;
    held.put(pin.holder(), new Held(pin, loop.nanoTime(), leastFreeBytes));
  }

  /** The lowest stamp at which an object's deletion is put off. */
  long objectsFrom() {
    return lowest(Pin::objectsFrom);
  }

  long logsFrom() {
    return lowest(Pin::logsFrom);
  }

  private long lowest(ToLongFunction<Pin> stamp) {
    held.replaceAll((_, each) -> isTooCostly(each) ? giveUp(each) : each);
    return held.values().stream()
        .filter(each -> loop.nanoTime() - each.askedAt < Pin.LASTS.toNanos())
        .filter(each -> each.leastFreeBytes != Long.MAX_VALUE && condition.hasRoomToSpare(0))
        .mapToLong(each -> stamp.applyAsLong(each.pin))
        .min()
        .orElse(Pin.NOTHING);
  }

  private boolean isTooCostly(Held each) {
    return each.pin.objectsFrom() != Pin.NOTHING
        && loop.nanoTime() - each.askedAt < Pin.LASTS.toNanos()
        && each.leastFreeBytes != Long.MAX_VALUE
        && condition.freeBytes() < each.leastFreeBytes;
  }

  /** Deleting frees room, which must not begin the pin again. */
  private static Held giveUp(Held each) {
    LoggerFactory.getLogger(Pins.class)
        .warn(
            "A sixteenth of the free room has gone, so deletions no longer wait for the {}",
            each.pin.holder().name().toLowerCase(Locale.ROOT));
    return new Held(each.pin, each.askedAt, Long.MAX_VALUE);
  }
}
