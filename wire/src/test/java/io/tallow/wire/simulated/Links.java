package io.tallow.wire.simulated;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The network between machines. Until told otherwise it delivers everything, once and in order. */
public final class Links {
  /** Sees every reply as its node gives it, even one that is then lost. */
  public interface Observer {
    void answered(Address node, Request<?> request, Object reply, Throwable failure);
  }

  private record Link(Address from, Address to) {}

  private final World world;
  private final Set<Link> cut = new HashSet<>();
  private final Map<Link, Long> lastArrival = new HashMap<>();
  private Observer observer = (_, _, _, _) -> {};
  private double dropRate;
  private double repeatRate;
  private double delayRate;
  private long longestDelayNanos = 1;

  Links(World world) {
    this.world = world;
  }

  /** Loses everything sent in this direction. */
  public void cut(Address from, Address to) {
    cut.add(new Link(from, to));
  }

  public void cutBothWays(Address one, Address other) {
    cut(one, other);
    cut(other, one);
  }

  public boolean isCut(Address from, Address to) {
    return !cut.isEmpty() && cut.contains(new Link(from, to));
  }

  public void heal() {
    cut.clear();
  }

  /** Sets the shares of messages that are lost, repeated, and delayed so that others pass them. */
  public void disturb(double dropRate, double repeatRate, double delayRate, Duration longestDelay) {
    this.dropRate = dropRate;
    this.repeatRate = repeatRate;
    this.delayRate = delayRate;
    this.longestDelayNanos = longestDelay.toNanos() + 1;
  }

  public void observeWith(Observer observer) {
    this.observer = observer;
  }

  void observe(Address node, Request<?> request, Object reply, Throwable failure) {
    observer.answered(node, request, reply, failure);
  }

  boolean breaksConnection() {
    return dropRate > 0 && world.random().nextDouble() < dropRate;
  }

  void sendLate(Address from, Address to, Runnable arrival) {
    if (!isCut(from, to)) {
      world.at(world.nanoTime() + world.random().nextLong(longestDelayNanos), arrival);
    }
  }

  /** Runs {@code arrival} when, and as often as, a message on this link arrives. */
  public void send(Address from, Address to, Runnable arrival) {
    RandomGenerator random = world.random();
    if (isCut(from, to) || random.nextDouble() < dropRate) {
      return;
    }
    long time = world.nanoTime() + random.nextLong(50_000, 1_000_000);
    if (random.nextDouble() < repeatRate) {
      world.at(time + random.nextLong(longestDelayNanos), arrival);
    }
    if (random.nextDouble() < delayRate) {
      world.at(time + random.nextLong(longestDelayNanos), arrival);
    } else {
      world.at(lastArrival.merge(new Link(from, to), time, Math::max), arrival);
    }
  }
}
