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
  private static final long WALL_START =
      Instant.parse("2027-01-01T00:00:00Z").getEpochSecond() * 1_000_000_000L;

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

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Address, Machine> machines = new LinkedHashMap<>();
  private final SplittableRandom random;
  private final Links links = new Links(this);
  private Runnable afterEachEvent = () -> {};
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
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds, and says whether it did within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      while (event != null && event.task == null) {
        events.remove();
        event = events.peek();
      }
      if (event == null || event.time > end) {
        now = end;
        return false;
      }
      events.remove();
      now = event.time;
      event.task.run();
      afterEachEvent.run();
    }
    return true;
  }

  /** Runs until the future completes, for at most a simulated minute, and joins it. */
  public <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, Duration.ofMinutes(1))) {
      throw new AssertionError("the future did not complete within a simulated minute");
    }
    return future.join();
  }
}
