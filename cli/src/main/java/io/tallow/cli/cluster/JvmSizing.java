package io.tallow.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.tallow.cli.server.NodeKind;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Shares a machine's memory and cores among its nodes. */
final class JvmSizing {
  /** What a node needs beside its heap: classes, compiled code, threads and socket buffers. */
  private static final long OVERHEAD_MEGABYTES = 110;

  private static final long MIN_HEAP_MEGABYTES = 128;

  /** From here on, the nodes' optimizing compilers would starve their first requests. */
  private static final int CROWDED_NODES_PER_CORE = 5;

  private JvmSizing() {}

  static long machineMegabytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  static List<String> flags(Layout layout, NodeKind kind, int cores) {
    double share =
        (double) weight(kind) / layout.nodes().stream().mapToInt(node -> weight(node.kind())).sum();
    long heaps = layout.memoryMegabytes() - OVERHEAD_MEGABYTES * layout.nodes().size();
    long heap = Math.clamp((long) (heaps * share), MIN_HEAP_MEGABYTES, maxHeapMegabytes(kind));
    // Nodes are seldom busy all at once, so each may use several times its even share of the cores.
    int processors = Math.min(cores, Math.max(2, (int) Math.ceil(3 * share * cores)));
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-Xms64m",
                "-Xmx" + heap + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(heap, 512) + "m",
                "-XX:ActiveProcessorCount=" + processors,
                // A heap that has grown in a burst shrinks again, and leaves room for its
                // neighbours.
                "-XX:MaxNewSize=" + Math.clamp(heap / 12, 40, 1024) + "m",
                "-XX:MinHeapFreeRatio=15",
                "-XX:MaxHeapFreeRatio=35",
                "-XX:G1PeriodicGCInterval=30000",
                "-XX:MaxGCPauseMillis=" + Math.clamp(heap / 100, 10, 200)));
    // A disk node keeps so little on its heap that the cheapest collector pauses it only briefly.
    flags.add(cores == 1 || kind == NodeKind.DISK ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
    if (layout.nodes().size() >= CROWDED_NODES_PER_CORE * cores) {
      flags.add("-XX:TieredStopAtLevel=1");
    }
    return flags;
  }

  private static int weight(NodeKind kind) {
    return switch (kind) {
      case STORAGE -> 4;
      case DISK -> 3;
      case COORDINATOR -> 4;
      case GATEWAY, ALL -> 6;
    };
  }

  private static long maxHeapMegabytes(NodeKind kind) {
    return switch (kind) {
      case STORAGE, ALL -> 30 << 10;
      case COORDINATOR, GATEWAY -> 4 << 10;
      case DISK -> 1 << 10;
    };
  }
}
