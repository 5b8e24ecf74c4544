package io.tallow.wire.simulated;

import io.tallow.wire.runtime.Loop;
import java.util.PriorityQueue;

/** A host's processor. Its runnable threads share it evenly, and none uses more than one core. */
public final class Cores {
  private record Runner(double finish, long order, Runnable then) implements Comparable<Runner> {
    @Override
    public int compareTo(Runner other) {
      int byFinish = Double.compare(finish, other.finish);
      return byFinish != 0 ? byFinish : Long.compare(order, other.order);
    }
  }

  private final World world;
  private final int count;
  private final PriorityQueue<Runner> runners = new PriorityQueue<>();
  private double available;
  private double slowness = 1;

  /** The processor time that a thread would have had by now, if it had always been runnable. */
  private double progress;

  private double usedNanos;
  private long updatedAt;
  private long started;
  private boolean finishing;
  private Loop.Timer nextFinish = () -> {};

  public Cores(World world, int count) {
    this.world = world;
    this.count = count;
    this.available = count;
  }

  public int count() {
    return count;
  }

  /** How many times its stated cost a piece of work takes here. */
  public double slowness() {
    return slowness;
  }

  public void setSlowness(double slowness) {
    this.slowness = slowness;
  }

  /** Lets the host's neighbours take this share of its cores from now on. */
  public void lose(double share) {
    catchUp();
    available = count * (1 - share);
    awaitNextFinish();
  }

  double lostShare() {
    return 1 - available / count;
  }

  /** The processor time that all threads have had so far. */
  public long usedNanos() {
    catchUp();
    return (long) usedNanos;
  }

  /** Keeps one thread runnable until it has had so much processor time. */
  void use(long nanos, Runnable then) {
    catchUp();
    runners.add(new Runner(progress + nanos, started++, then));
    awaitNextFinish();
  }

  private double shareOfEach() {
    return Math.min(1, available / runners.size());
  }

  private void catchUp() {
    if (!runners.isEmpty()) {
      double each = (double) (world.nanoTime() - updatedAt) * shareOfEach();
      progress += each;
      usedNanos += each * runners.size();
    }
    updatedAt = world.nanoTime();
  }

  private void awaitNextFinish() {
    nextFinish.cancel();
    if (!runners.isEmpty() && !finishing) {
      long nanos = (long) Math.ceil((runners.peek().finish() - progress) / shareOfEach());
      nextFinish = world.at(world.nanoTime() + nanos, this::finish);
    }
  }

  private void finish() {
    catchUp();
    finishing = true;
    runners.remove().then().run();
    finishing = false;
    awaitNextFinish();
  }
}
