package io.tallow.bench.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the operating system says that a process uses. */
public final class ProcessUsage {
  /** Where {@code cutime} stands in {@code /proc/PID/stat}, counted from after the name. */
  private static final int CHILDREN_USER_TIME = 13;

  private static final double TICKS_A_SECOND = 100;

  private ProcessUsage() {}

  /** Zero once the process is gone. */
  public static double cpuSeconds(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(time -> time.toMillis() / 1e3)
        .orElse(0.0);
  }

  /**
   * The processor seconds of the programs that this process has started, ended or not. Nodes are
   * not among them, since their launchers detach them. Zero on systems other than Linux.
   */
  public static double ofChildren() {
    ProcessHandle self = ProcessHandle.current();
    // In this order, a child that ends meanwhile is missed for once, and never counted twice.
    return ofEndedChildren(self.pid())
        + self.children()
            .mapToDouble(child -> cpuSeconds(child.pid()) + ofEndedChildren(child.pid()))
            .sum();
  }

  private static double ofEndedChildren(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return (Long.parseLong(afterName[CHILDREN_USER_TIME])
              + Long.parseLong(afterName[CHILDREN_USER_TIME + 1]))
          / TICKS_A_SECOND;
    } catch (IOException gone) {
      return 0;
    }
  }

  /** Zero once the process is gone, and on systems other than Linux. */
  public static long residentBytes(long pid) {
    return 1024 * status(Path.of("/proc/" + pid), "VmRSS:");
  }

  /** How often each of its threads has gone to sleep, and so has had to be woken. Linux only. */
  public static Map<String, Long> sleepsByThread(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads.collect(
          Collectors.toMap(Path::toString, thread -> status(thread, "voluntary_ctxt_switches:")));
    }
  }

  /** The processor time of its threads whose names match. Linux only. */
  public static double cpuSeconds(long pid, Pattern threadName) throws IOException {
    double nanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (threadName.matcher(Files.readString(thread.resolve("comm")).strip()).matches()) {
            nanos +=
                Double.parseDouble(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
          }
        } catch (IOException ended) {
          // Short-lived threads come and go meanwhile.
        }
      }
    }
    return nanos / 1e9;
  }

  private static long status(Path process, String label) {
    try {
      return Files.readAllLines(process.resolve("status")).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }
}
