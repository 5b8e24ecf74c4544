package io.tallow.cli.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has the collector give back memory that a burst made it take. G1 shrinks its heap only after a
 * marking cycle, and a steady load on a grown heap never starts one.
 *
 * <p>A cycle and the collections after it have the longest pauses, so a heap that keeps its size is
 * trimmed ever more seldom.
 */
final class HeapTrimmer {
  private static final Duration PERIOD = Duration.ofSeconds(40);
  private static final int MOST_PERIODS_OF_REST = 16;

  private HeapTrimmer() {}

  /** Trims only if the JVM's flags make such a collection run beside the node's work. */
  static void start(NodeKind kind, CompletableFuture<?> stopped) {
    keepRoomForZgc();
    if (kind == NodeKind.COORDINATOR) {
      keepHeap();
      return;
    }
    Thread trimmer =
        Thread.ofPlatform()
            .daemon()
            .name("heap-trimmer")
            .start(() -> {
              try {
                run();
              } catch (InterruptedException _) {
                // Its node has stopped.
              }
            });
    stopped.thenRun(trimmer::interrupt);
  }

  /**
   * ZGC plans to end a collection just as the heap is full, and stops every thread that allocates
   * if it is late. A flag would refuse to start with an operator's smaller {@code -Xmx}.
   */
  private static void keepRoomForZgc() {
    // ZGC has no compressed pointers. That spares most nodes the start of JMX.
    if (System.getProperty("java.vm.compressedOopsMode") != null) {
      return;
    }
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(flags.getVMOption("UseZGC").getValue())) {
      long soft = Long.parseLong(flags.getVMOption("SoftMaxHeapSize").getValue());
      long most = Runtime.getRuntime().maxMemory() / 4 * 3;
      flags.setVMOption("SoftMaxHeapSize", String.valueOf(Math.min(soft, most)));
    }
  }

  /**
   * On a virtual machine, memory that was given back can be so slow to touch again that one
   * collection costs a leader its place. See journal/the-leader-by-tables-and-hosts.md.
   */
  private static void keepHeap() {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("MaxHeapFreeRatio", "100");
  }

  private static void run() throws InterruptedException {
    Thread.sleep(PERIOD);
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean concurrent =
        Stream.of("UseG1GC", "ExplicitGCInvokesConcurrent")
            .allMatch(flag -> Boolean.parseBoolean(flags.getVMOption(flag).getValue()));
    long trimmedTo = 0;
    int periodsToRest = 1;
    while (concurrent) {
      long cycles = markingPauses();
      for (int rested = 0;
          rested == 0 || (rested < periodsToRest && !isMuchMore(committed(), trimmedTo));
          rested++) {
        cycles = markingPauses();
        // Nodes that started together must not collect together.
        Thread.sleep((long) (PERIOD.toMillis() * (0.5 + Math.random())));
      }
      long before = committed();
      if (markingPauses() == cycles) {
        System.gc();
      }
      boolean isSteady = !isMuchMore(before, Math.min(trimmedTo, committed()));
      periodsToRest = isSteady ? Math.min(4 * periodsToRest, MOST_PERIODS_OF_REST) : 1;
      trimmedTo = committed();
    }
  }

  private static boolean isMuchMore(long bytes, long than) {
    return bytes > than + than / 8;
  }

  private static long committed() {
    return Runtime.getRuntime().totalMemory();
  }

  /** A heap that is mostly full marks by itself, and needs no further cycle. */
  private static long markingPauses() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("G1 Concurrent GC"))
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
