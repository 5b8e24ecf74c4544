package io.tallow.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.tallow.cli.server.NodeKind;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Shares a machine's memory and cores among its nodes. */
final class JvmSizing {
  static final String ZGC = "-XX:+UseZGC";

  /** What a node needs beside its heap: classes, compiled code, threads and socket buffers. */
  private static final long OVERHEAD_MEGABYTES = 110;

  private static final long MIN_HEAP_MEGABYTES = 128;

  /**
   * A smaller heap is soon collected whole, and has no room to spare for a concurrent collector.
   */
  private static final long SMALL_HEAP_MEGABYTES = 400;

  /** From here on, the optimizing compilers take more of the first minutes than they save. */
  private static final int CROWDED_NODES_PER_CORE = 5;

  /**
   * It needs no profile, so there is little reason to interpret a method for long. The start-up
   * cache's profiles would only have it compile what the rehearsal ran and this node may not.
   */
  private static final List<String> QUICK_COMPILER_ONLY =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:-AOTReplayTraining",
          "-XX:Tier3InvocationThreshold=40",
          "-XX:Tier3MinInvocationThreshold=20",
          "-XX:Tier3CompileThreshold=400",
          "-XX:Tier3BackEdgeThreshold=2000");

  /**
   * Copies of these in their callers were a ninth of all that the quick compiler read, and no tight
   * loop calls them. See journal/less-work-in-a-cold-node.md.
   */
  private static final List<String> FEWER_COPIES =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,java.util.concurrent.CompletableFuture::*",
          "-XX:CompileCommand=dontinline,java.util.stream.*::*",
          "-XX:CompileCommand=dontinline,java.lang.StringBuilder::*",
          "-XX:CompileCommand=dontinline,java.lang.String::format*");

  /** Two of the JVM's threads that otherwise wake 14 times a second, with next to nothing to do. */
  private static final List<String> FEW_WAKE_UPS =
      List.of("-XX:-G1UseConcRefinement", "-XX:AsyncDeflationInterval=60000");

  /**
   * What outlives one collection on a storage node is rows and pages that stay for minutes, so
   * copying it again only lengthens pauses. Nor is there code to unload, without a second compiler.
   */
  private static final List<String> SHORT_PAUSES =
      List.of(
          "-XX:MaxTenuringThreshold=0",
          "-XX:-ClassUnloadingWithConcurrentMark",
          "-XX:ReservedCodeCacheSize=128m");

  /** Up to this size, one thread collects a young generation in a few milliseconds. */
  private static final long MODEST_HEAP_MEGABYTES = 1536;

  /** Linux gives a thread this many times less of a full host for each step of niceness. */
  private static final double WEIGHT_PER_NICENESS = 1.25;

  private JvmSizing() {}

  /**
   * It is rounded, since it differs a little at each boot, and an image fits only its own flags.
   */
  static long machineMegabytes() {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return (bytes >> 20) / 32 * 32;
  }

  static List<String> flags(Layout layout, NodeKind kind, int cores) {
    double share =
        (double) weight(kind) / layout.nodes().stream().mapToInt(node -> weight(node.kind())).sum();
    long heaps = layout.memoryMegabytes() - OVERHEAD_MEGABYTES * layout.nodes().size();
    long floor = Math.max(MIN_HEAP_MEGABYTES, kind.leastHeapMegabytes());
    long heap = Math.clamp((long) (heaps * share), floor, maxHeapMegabytes(kind));
    long least = Math.min(heap, kind == NodeKind.GATEWAY ? 256 : MIN_HEAP_MEGABYTES);
    boolean small = kind == NodeKind.STORAGE && layout.withRole(kind).size() > cores;
    // G1 frees old garbage only along with young collections, which a small node seldom needs.
    long young = small ? Math.clamp(heap / 24, 24, 1024) : Math.clamp(heap / 12, 40, 1024);
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-XX:MinHeapSize=" + least + "m",
                // A heap that has to grow is collected all the time, just when its node is cold.
                // As a share, it yields to an operator's smaller -Xmx.
                "-XX:InitialRAMPercentage="
                    + BigDecimal.valueOf(100.0 * Math.min(heap / 4, 512) / machineMegabytes())
                        .toPlainString(),
                "-Xmx" + heap + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(heap, 512) + "m",
                "-XX:ActiveProcessorCount=" + processors(layout, kind, share, cores),
                // A heap that has grown in a burst shrinks again, and leaves room for its
                // neighbours.
                "-XX:MaxNewSize=" + young + "m",
                "-XX:MinHeapFreeRatio=15",
                "-XX:MaxHeapFreeRatio=35",
                "-XX:MaxGCPauseMillis=" + Math.clamp(heap / 100, 10, 200)));
    flags.addAll(collector(cores, heap));
    if (kind == NodeKind.STORAGE || kind == NodeKind.DISK) {
      // These use reflection only to start, and its quicker form generates classes.
      flags.add("-Djdk.reflect.useNativeAccessorOnly=true");
    }
    boolean passesBuffers = kind == NodeKind.GATEWAY || kind == NodeKind.DISK;
    if (cores > 1 && passesBuffers && heap >= 2 * MIN_HEAP_MEGABYTES) {
      // A buffer of over half a region starts a marking cycle, and after each cycle the first call
      // of every compiled method is slow.
      flags.add("-XX:G1HeapRegionSize=4m");
    }
    // A storage node with less than a core never earns back what the optimizing compiler costs.
    // Nor does a disk node on one core, whose work is mostly the kernel's.
    if (small
        || (cores == 1 && kind == NodeKind.DISK)
        || layout.nodes().size() >= CROWDED_NODES_PER_CORE * cores) {
      flags.addAll(QUICK_COMPILER_ONLY);
      flags.addAll(FEWER_COPIES);
      flags.addAll(FEW_WAKE_UPS);
      if (cores > 1 && heap <= MODEST_HEAP_MEGABYTES) {
        // G1 takes waits for a core for work, and would collect ever more often on a full host.
        flags.addAll(List.of("-XX:NewSize=" + young + "m", "-XX:ParallelGCThreads=1"));
        // It would also double the heap, which gains nothing once the young generation is fixed.
        flags.add("-XX:GCTimeRatio=1");
        flags.addAll(
            kind == NodeKind.STORAGE ? SHORT_PAUSES : List.of("-XX:MaxTenuringThreshold=2"));
      }
    }
    return flags;
  }

  /**
   * Every request passes the few threads of gateways and disks, and a failover those of the leader.
   * Many storage nodes would leave each of those too small a share, so together they get half.
   */
  static int niceness(Layout layout, NodeKind kind) {
    int storage = layout.withRole(NodeKind.STORAGE).size();
    int others = layout.nodes().size() - storage;
    return kind == NodeKind.STORAGE && others > 0 && storage > others
        ? (int) (Math.log((double) storage / others) / Math.log(WEIGHT_PER_NICENESS))
        : 0;
  }

  /** With one core to share a pause among, only ZGC's stay far from the silence limit. */
  private static List<String> collector(int cores, long heap) {
    if (cores > 1) {
      return List.of("-XX:+UseG1GC", "-XX:+ExplicitGCInvokesConcurrent");
    }
    return List.of(heap < SMALL_HEAP_MEGABYTES ? "-XX:+UseSerialGC" : ZGC);
  }

  /**
   * Nodes are seldom busy all at once, so each may use several times its even share of the cores.
   * Gateways may use them all between them, to parse what collectors send on the clock's tick.
   */
  private static int processors(Layout layout, NodeKind kind, double share, int cores) {
    int alike = layout.withRole(kind).size();
    double usable = kind == NodeKind.GATEWAY ? Math.max(3 * share, 1.0 / alike) : 3 * share;
    return Math.min(cores, Math.max(2, (int) Math.ceil(usable * cores)));
  }

  private static int weight(NodeKind kind) {
    return switch (kind) {
      case STORAGE -> 4;
      case DISK -> 3;
      case COORDINATOR, ARBITER -> 4;
      case GATEWAY, ALL -> 6;
    };
  }

  private static long maxHeapMegabytes(NodeKind kind) {
    return switch (kind) {
      case STORAGE, ALL -> 30 << 10;
      case COORDINATOR, ARBITER, GATEWAY -> 4 << 10;
      case DISK -> 1 << 10;
    };
  }
}
