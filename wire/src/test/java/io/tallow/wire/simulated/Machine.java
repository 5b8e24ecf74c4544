package io.tallow.wire.simulated;

import io.tallow.wire.Address;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** An address and a volume, with at most one process. */
public final class Machine {
  final World world;
  private final Address address;
  private SimulatedVolume volume;
  private SimulatedProcess process;
  private boolean powered = true;
  private Loop.Timer throttling;
  Cores cores;
  long calls;
  long timers;
  long handOvers;
  long clockOffsetNanos;
  long maxDiskNanos = 2_000_000;
  final SimulatedClock monotonic = new SimulatedClock();
  final SimulatedClock steady = new SimulatedClock();
  UnaryOperator<Callable<?>> outside = UnaryOperator.identity();
  CompletableFuture<?> outsideAnswers = CompletableFuture.completedFuture(null);

  Machine(World world, Address address) {
    this.world = world;
    this.address = address;
    this.volume = new SimulatedVolume();
  }

  public Address address() {
    return address;
  }

  /** The loop of the process that runs now. */
  public Loop loop() {
    return process();
  }

  public Stamp stamp() {
    return process.stamp();
  }

  public Cores cores() {
    return cores;
  }

  public SimulatedVolume volume() {
    return volume;
  }

  /** Starts a new process, killing any other. */
  public Environment boot() {
    kill();
    powered = true;
    process = new SimulatedProcess(this);
    return new Environment(process, process, volume);
  }

  /** From the next boot on, tasks take time on these cores, and more while their code is cold. */
  public void runOn(Cores hosts) {
    cores = hosts;
  }

  /** Makes all of the process's code warm, as if it had run for long. */
  public void warmUp() {
    process.code.setWarm(true);
  }

  /** Makes it all cold again, as if the process had had no load so far. */
  public void coolDown() {
    process.code.setWarm(false);
  }

  /** Gives the process one more loop, which can make calls but answers none. */
  public Environment addLoop() {
    SimulatedProcess added = process.addLoop();
    return new Environment(added, added, volume);
  }

  /** Runs when the process ends, unless that is for loss of power. */
  public void whenConnectionsBreak(Runnable action) {
    process.connectionBreaks.add(action);
  }

  public Counts counts() {
    return new Counts(calls, timers, handOvers);
  }

  /** Ends the process. Its connections break, and its unsynced writes survive. */
  public void kill() {
    if (process != null) {
      process.end(powered);
      process = null;
    }
  }

  /** Ends the process silently and loses some unsynced writes. Nothing answers until a boot. */
  public void losePower() {
    powered = false;
    kill();
    volume = volume.afterPowerLoss(world.random());
  }

  /** Kills the process and swaps its disk, for an empty one or an earlier copy. */
  public void replaceVolume(SimulatedVolume replacement) {
    kill();
    volume = replacement;
  }

  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Lets the process run for only a share of each period, as a quota of processor time does. */
  public void throttle(double share, Duration period) {
    unthrottle();
    Duration running = Duration.ofNanos((long) (share * period.toNanos()));
    throttling =
        world.schedule(
            running,
            () -> {
              pause();
              throttling = world.schedule(period.minus(running), () -> throttle(share, period));
            });
  }

  public void unthrottle() {
    if (throttling != null) {
      throttling.cancel();
      throttling = null;
      resume();
    }
  }

  public void shiftWallClock(Duration offset) {
    clockOffsetNanos = offset.toNanos();
  }

  /** Runs the wall clock, the monotonic one and the timers at a rate, as a time daemon does. */
  public void slew(double rate) {
    monotonic.setRate(rate, world.nanoTime());
  }

  /** Sets the rate of the clock that no time daemon slews. */
  public void setSteadyRate(double rate) {
    steady.setRate(rate, world.nanoTime());
  }

  /** Sets the longest that blocking work takes. */
  public void slowDisk(Duration longest) {
    maxDiskNanos = longest.toNanos();
  }

  /** Work on backups' and archives' folders goes through this, as through its own mounts. */
  public void reachOutsideBy(UnaryOperator<Callable<?>> mounts) {
    outside = mounts;
  }

  /** Thrown by the mounts, it makes that one piece of work hang for ever. */
  public static final class Hang extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Such work hangs until then, also if it has already begun. */
  public void holdOutsideUntil(CompletableFuture<?> release) {
    outsideAnswers = release;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns true if the process is running and not paused. */
  public boolean isAwake() {
    return process != null && !process.isPaused();
  }

  public boolean isPowered() {
    return powered;
  }

  SimulatedProcess process() {
    return process;
  }
}
