package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.wire.runtime.CoreTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LinuxCoreTimesTest {
  @Test
  void countsTheWorkOfTheCallingThreadAndOfItsProcess() {
    assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    CoreTimes before = LinuxCoreTimes.read();

    long end = threads.getCurrentThreadCpuTime() + 100_000_000;
    while (threads.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }

    CoreTimes spent = LinuxCoreTimes.read().since(before);
    assertThat(spent.ranNanos()).isBetween(80_000_000L, threads.getCurrentThreadCpuTime());
    assertThat(spent.waitedNanos()).isNotNegative();
    assertThat(spent.usedNanos() * Runtime.getRuntime().availableProcessors())
        .isGreaterThan(60_000_000);
  }
}
