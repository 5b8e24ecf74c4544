package io.tallow.bench.tsbs;

import io.tallow.bench.data.Feed;
import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Times;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Devices that report at a fixed interval, which is called a tick, and the queries about them. */
public abstract class UseCase implements Feed {
  /** That of TSBS. */
  static final int TICK_SECONDS = 10;

  static final int MINUTE = 60;
  static final int HOUR = 3600;
  static final int DAY = 24 * HOUR;
  private static final int DEVICES_IN_LIVE_WRITE = 50;

  /** Leaves room for the live writes, which run faster than the clock. */
  private static final int SPARE_TICKS = 8640;

  final int devices;
  final long seed;
  final SplittableRandom random;
  private final long origin;
  private final int hours;
  private final int tickSeconds;
  private long liveRows;

  /** The ticks from the first up to the last, which is left out. */
  record Window(int from, int to, String condition) {}

  UseCase(long seed, int devices, int hours, int tickSeconds) {
    this.tickSeconds = tickSeconds;
    this.seed = seed;
    this.devices = devices;
    this.hours = hours;
    random = new SplittableRandom(seed);
    origin = (Clock.second() - (long) hours * HOUR - (long) SPARE_TICKS * tickSeconds) / DAY * DAY;
  }

  public abstract String name();

  /** What Tallow is told before the load. Writes make the tables that they go to. */
  public abstract List<String> tallowSetup();

  public abstract List<String> questDbSetup(boolean indexed);

  /** Each kind of query draws new parameters whenever it is asked for. */
  public abstract Map<String, Supplier<Query>> queries();

  /** Sums a field of all that these ticks held. */
  public abstract Query total(int ticks);

  abstract void appendRows(LineBuffer lines, int device, int tick, byte[] end);

  public int loadedTicks() {
    return hours * HOUR / tickSeconds;
  }

  @Override
  public int requestsPerTick() {
    return 1;
  }

  @Override
  public void render(LineBuffer lines, int tick) {
    render(lines, tick, 0, devices);
  }

  /** Renders the next rows of a few devices. Answers count them from now on. */
  public void renderLive(LineBuffer lines) {
    int first = (int) (liveRows % devices);
    int end = Math.min(devices, first + DEVICES_IN_LIVE_WRITE);
    render(lines, ticks(first), first, end);
    liveRows += end - first;
  }

  private void render(LineBuffer lines, int tick, int first, int end) {
    byte[] time = new LineBuffer().append(" " + second(tick) + "000000000\n").toBytes();
    for (int device = first; device < end; device++) {
      appendRows(lines, device, tick, time);
    }
  }

  /** How many ticks of a device have been written. */
  int ticks(int device) {
    return loadedTicks() + (int) (liveRows / devices) + (device < liveRows % devices ? 1 : 0);
  }

  long second(int tick) {
    return origin + (long) tick * tickSeconds;
  }

  long bucket(int tick, int seconds) {
    return second(tick) / seconds * seconds;
  }

  /** Where a device starts to read its signals. */
  long start(int device) {
    return Hashes.of(seed, device) >>> 16;
  }

  /** One of some choices that stays with a device. */
  int pick(int device, int trait, int choices) {
    return Hashes.below(choices, seed + 1 + trait, device);
  }

  Window anyWindow(int seconds) {
    int from = random.nextInt(hours * HOUR - seconds);
    return new Window(
        Math.ceilDiv(from, tickSeconds),
        Math.ceilDiv(from + seconds, tickSeconds),
        "time >= %s AND time < %s"
            .formatted(Times.literal(origin + from), Times.literal(origin + from + seconds)));
  }

  IntStream all() {
    return IntStream.range(0, devices);
  }

  int[] anyDevices(int count) {
    return random.ints(0, devices).distinct().limit(count).toArray();
  }

  static String listed(int[] devices, IntFunction<String> name) {
    return IntStream.of(devices).mapToObj(name).collect(Collectors.joining("', '", "('", "')"));
  }
}
