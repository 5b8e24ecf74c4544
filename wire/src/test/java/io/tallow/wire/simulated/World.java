package io.tallow.wire.simulated;

import io.tallow.wire.Address;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A seeded clock and event queue that runs any number of machines on the calling thread. */
public final class World {
  /** The kind of work that needs no warming. */
  public static final Object NATIVE_CODE = new Object();

  private static final long WALL_START =
      Instant.parse("2027-01-01T00:00:00Z").getEpochSecond() * 1_000_000_000L;

  private static final long SOON_NANOS = Duration.ofMillis(20).toNanos();

  static final class Event implements Comparable<Event>, Loop.Timer {
    final long time;
    final long order;
    Runnable task;

    Event(long time, long order, Runnable task) {
      this.time = time;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  /** Two queues, so that the many short steps need not sift through thousands of time-outs. */
  private final PriorityQueue<Event> soon = new PriorityQueue<>();

  private final PriorityQueue<Event> later = new PriorityQueue<>();
  private final Map<Address, Machine> machines = new LinkedHashMap<>();
  private final SplittableRandom random;
  private final Links links = new Links(this);
  private Runnable afterEachEvent = () -> {};
  private Turn turn;
  private long now;
  private long scheduled;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns the machine with this name, which has no process until it is booted. */
  public Machine machine(String name) {
    return machines.computeIfAbsent(new Address(name, 1), address -> new Machine(this, address));
  }

  Machine machineAt(Address address) {
    return machines.get(address);
  }

  public Links links() {
    return links;
  }

  public RandomGenerator random() {
    return random;
  }

  public long nanoTime() {
    return now;
  }

  public long wallNanos() {
    return WALL_START + now;
  }

  /** Returns how many events were ever scheduled, which two runs of one seed agree on. */
  public long eventCount() {
    return scheduled;
  }

  public void afterEachEvent(Runnable check) {
    afterEachEvent = check;
  }

  public Loop.Timer schedule(Duration delay, Runnable task) {
    return at(now + delay.toNanos(), task);
  }

  Event at(long time, Runnable task) {
    Event event = new Event(Math.max(time, now), scheduled++, task);
    (time - now < SOON_NANOS ? soon : later).add(event);
    return event;
  }

  /**
   * Charges the task that is running, if its machine has {@link Cores}.
   *
   * @param kind equal for work that runs the same code, and so warms it
   */
  public void spend(Object kind, long warmNanos) {
    if (turn != null) {
      turn.spend(kind, warmNanos);
    }
  }

  void during(Turn current, Runnable task) {
    turn = current;
    task.run();
    turn = null;
  }

  /** The time as the running task sees it, which includes what it has spent. */
  long taskTime() {
    return turn == null ? now : now + turn.nanos();
  }

  /** Holds an effect back until the running task has been paid for. */
  void afterTask(Runnable effect) {
    if (turn == null) {
      effect.run();
    } else {
      turn.atEnd(effect);
    }
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds, and says whether it did within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event near = first(soon);
      Event far = first(later);
      Event event = near == null || (far != null && far.compareTo(near) < 0) ? far : near;
      if (event == null || event.time > end) {
        now = end;
        return false;
      }
      (event == near ? soon : later).remove();
      now = event.time;
      event.task.run();
      afterEachEvent.run();
    }
    return true;
  }

  private static Event first(PriorityQueue<Event> events) {
    while (!events.isEmpty() && events.peek().task == null) {
      events.remove();
    }
    return events.peek();
  }

  /** Runs until the future completes, for at most a simulated minute, and joins it. */
  public <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, Duration.ofMinutes(1))) {
      throw new AssertionError("the future did not complete within a simulated minute");
    }
    return future.join();
  }
}
