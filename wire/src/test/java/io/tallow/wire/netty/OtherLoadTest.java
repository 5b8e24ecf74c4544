package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class OtherLoadTest {
  private static final long WORK_NANOS = 100_000_000;

  private final PoolTime pool = new PoolTime();

  @Test
  void aPoolsThreadsCountWhileTheyLiveAndAfterwards() throws InterruptedException {
    var hasRun = new Semaphore(0);
    var mayEnd = new Semaphore(0);
    Thread worker =
        pool.counting(Thread::new)
            .newThread(() -> {
              work();
              hasRun.release();
              mayEnd.acquireUninterruptibly();
            });
    worker.start();
    hasRun.acquire();

    long alive = pool.nanos();
    mayEnd.release();
    worker.join();

    assertThat(alive).isGreaterThanOrEqualTo(WORK_NANOS);
    assertThat(pool.nanos()).isBetween(alive, alive + WORK_NANOS / 2);
  }

  /** Other programs may add any load, so only the least is known. */
  @Test
  void aThreadOutsideThePoolIsOtherLoad() {
    assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
    var load = new OtherLoad(pool);
    long began = System.nanoTime();
    assertThat(load.sinceLastCall()).isZero();

    work();

    double share = load.sinceLastCall();
    assertThat(share * (System.nanoTime() - began) * LinuxCoreTimes.CORES)
        .isGreaterThan(0.6 * WORK_NANOS);
  }

  private static void work() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long end = threads.getCurrentThreadCpuTime() + WORK_NANOS;
    while (threads.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }
  }
}
