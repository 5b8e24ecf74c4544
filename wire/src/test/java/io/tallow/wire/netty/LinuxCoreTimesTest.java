package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.wire.runtime.CoreTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LinuxCoreTimesTest {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  @Test
  void countsTheWorkOfTheCallingThreadAndOfItsProcess() {
    assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
    CoreTimes before = LinuxCoreTimes.read();

    spin();

    CoreTimes spent = LinuxCoreTimes.read().since(before);
    assertThat(spent.ranNanos()).isBetween(80_000_000L, threads.getCurrentThreadCpuTime());
    assertThat(spent.waitedNanos()).isNotNegative();
    assertThat(spent.usedNanos() * Runtime.getRuntime().availableProcessors())
        .isGreaterThan(60_000_000);
  }

  @Test
  void countsAPoolsThreadsWhileTheyLiveAndAfterwards() throws InterruptedException {
    assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
    var times = new LinuxCoreTimes();
    var hasRun = new Semaphore(0);
    var mayEnd = new Semaphore(0);
    Thread worker =
        times
            .counting(Thread::new)
            .newThread(() -> {
              spin();
              hasRun.release();
              mayEnd.acquireUninterruptibly();
            });
    worker.start();
    hasRun.acquire();

    long alive = times.total().ranNanos();
    mayEnd.release();
    worker.join();

    assertThat(alive).isGreaterThan(80_000_000L);
    assertThat(times.total().ranNanos()).isBetween(alive, alive + 50_000_000L);
  }

  private void spin() {
    long end = threads.getCurrentThreadCpuTime() + 100_000_000;
    while (threads.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }
  }
}
