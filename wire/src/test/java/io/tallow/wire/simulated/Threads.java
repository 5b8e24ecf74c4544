package io.tallow.wire.simulated;

import java.util.ArrayDeque;
import java.util.Queue;

/** Some threads of a process, which take tasks from one queue and pay their host for each. */
final class Threads {
  /** Going to sleep and waking again, which a thread with a queue is spared. */
  private static final long WAKE_NANOS = 60_000;

  private static final long TASK_NANOS = 15_000;

  private final SimulatedProcess process;
  private final World world;
  private final Cores cores;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int asleep;
  private int waking;
  long ranNanos;
  long waitedNanos;

  Threads(SimulatedProcess process, World world, Cores cores, int count) {
    this.process = process;
    this.world = world;
    this.cores = cores;
    this.asleep = count;
  }

  void add(Runnable task) {
    tasks.add(task);
    wake();
  }

  void wake() {
    while (asleep > 0 && waking < tasks.size() && process.canRun()) {
      asleep--;
      waking++;
      pay(
          (long) (WAKE_NANOS * cores.slowness()),
          () -> {
            waking--;
            takeTask();
          });
    }
  }

  private void takeTask() {
    if (tasks.isEmpty() || !process.canRun()) {
      asleep++;
      return;
    }
    Turn turn = new Turn(process.code, cores.slowness());
    turn.spend(this, TASK_NANOS);
    world.during(turn, tasks.remove());
    pay(
        turn.nanos(),
        () -> {
          turn.end();
          takeTask();
        });
  }

  private void pay(long nanos, Runnable then) {
    long start = world.nanoTime();
    cores.use(
        nanos,
        () -> {
          ranNanos += nanos;
          waitedNanos += Math.max(0, world.nanoTime() - start - nanos);
          then.run();
        });
  }
}
