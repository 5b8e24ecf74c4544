package io.tallow.coordinator.raft;

import java.lang.reflect.Field;
import java.util.concurrent.ExecutorService;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ForwardingExecutorService;

/**
 * Holds a follower's thread after Ratis has checked an append and before it extends the log, as a
 * scheduler may. Ratis has no hook there, but it passes the work through an executor.
 */
final class AppendPauses extends ForwardingExecutorService {
  private final ExecutorService real;
  private final Runnable pause;

  private AppendPauses(ExecutorService real, Runnable pause) {
    this.real = real;
    this.pause = pause;
  }

  static void install(Object division, Runnable pause) throws ReflectiveOperationException {
    Field executor = division.getClass().getDeclaredField("serverExecutor");
    executor.setAccessible(true);
    executor.set(division, new AppendPauses((ExecutorService) executor.get(division), pause));
  }

  @Override
  protected ExecutorService delegate() {
    return real;
  }

  @Override
  public void execute(Runnable task) {
    if (StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("appendLog")))) {
      pause.run();
    }
    real.execute(task);
  }
}
