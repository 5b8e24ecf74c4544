package io.tallow.wire.netty;

import io.netty.util.concurrent.AbstractEventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes tasks between a node's loop and another loop that runs some of its sockets.
 *
 * <p>Waking a thread costs more than most tasks do. So while there are many tasks, the helper wakes
 * itself at short intervals, and passes on all that it has gathered in one batch. The node's loop
 * then never has to wake it.
 */
final class HelperLoop {
  private static final Duration TICK = Duration.ofMillis(2);
  private static final Duration WINDOW = Duration.ofMillis(50);

  /** With fewer tasks in a window, batches would be too small to be worth their delay. */
  static final int BUSY_TASKS = 50;

  private final NettyLoop node;
  private final NettyLoop helper;
  private volatile boolean ticking;

  // These belong to the helper.
  private List<Runnable> gathered = new ArrayList<>();
  private long windowStart;
  private int tasksInWindow;

  HelperLoop(NettyLoop node, NettyLoop helper) {
    this.node = node;
    this.helper = helper;
    windowStart = helper.nanoTime();
  }

  /** Call it on the node's loop. */
  void toHelper(Runnable task) {
    if (!ticking) {
      helper.execute(task);
      return;
    }
    ((AbstractEventExecutor) helper.eventLoop()).lazyExecute(task);
    if (!ticking) {
      // The last tick may have passed before the task was added.
      helper.execute(() -> {});
    }
  }

  /** Call it on the helper's loop. */
  void toNode(Runnable task) {
    tasksInWindow++;
    if (ticking) {
      gathered.add(task);
    } else {
      node.execute(task);
      tickIfBusy();
    }
  }

  private void tick() {
    if (!gathered.isEmpty()) {
      List<Runnable> batch = gathered;
      gathered = new ArrayList<>();
      node.execute(() -> batch.forEach(NettyLoop::runLogged));
    }
    tickIfBusy();
  }

  private void tickIfBusy() {
    long now = helper.nanoTime();
    if (now - windowStart >= WINDOW.toNanos()) {
      ticking = tasksInWindow >= BUSY_TASKS;
      tasksInWindow = 0;
      windowStart = now;
    }
    if (ticking) {
      helper.schedule(TICK, this::tick);
    }
  }
}
