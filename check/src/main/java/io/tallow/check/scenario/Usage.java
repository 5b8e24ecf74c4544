package io.tallow.check.scenario;

import io.tallow.check.faults.Node;
import io.tallow.check.faults.NodeProcess;
import io.tallow.check.faults.Testbed;
import io.tallow.client.Folders;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What each role's processes hold. */
final class Usage {
  private Usage() {}

  static Map<String, Long> sample(Testbed testbed) throws IOException {
    var usage = new LinkedHashMap<String, Long>();
    for (Node node : testbed.nodes()) {
      NodeProcess process = testbed.process(node);
      Path proc = process.procFolder();
      if (proc == null) {
        throw new IOException(node.name() + " is not running");
      }
      String role = node.role().label();
      usage.merge(role + " memory MB", residentKilobytes(proc) >> 10, Long::sum);
      usage.merge(role + " disk MB", Folders.bytesOnDisk(process.folder()) >> 20, Long::sum);
      try (Stream<Path> files = Files.list(proc.resolve("fd"))) {
        usage.merge(
            role + " open files", files.count() - checkerConnections(testbed, node), Long::sum);
      }
      // Last, since its collection would close leaked files and give memory back.
      usage.merge(role + " live heap MB", liveHeapBytes(proc) >> 20, Long::sum);
    }
    return usage;
  }

  /** Resident memory alone cannot tell a leak from a heap that is not yet full of garbage. */
  private static long liveHeapBytes(Path proc) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        Programs.run(List.of(jcmd, String.valueOf(proc.getFileName()), "GC.class_histogram"))
            .strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  /**
   * The connections that the checker itself holds open to a gateway. Its pool grows with each slow
   * moment. They are counted at the checker's end, so any other socket counts against the gateway.
   */
  private static long checkerConnections(Testbed testbed, Node node) throws IOException {
    if (node.role() != Node.Role.GATEWAY) {
      return 0;
    }
    Pattern established =
        Pattern.compile("\\s*\\d+: \\S+ \\w+:%04X 01 .*".formatted(testbed.port(node)));
    long count = 0;
    for (Path table : List.of(Path.of("/proc/self/net/tcp"), Path.of("/proc/self/net/tcp6"))) {
      if (Files.exists(table)) {
        count += Files.readAllLines(table).stream().filter(established.asMatchPredicate()).count();
      }
    }
    return count;
  }

  private static long residentKilobytes(Path proc) throws IOException {
    return Files.readAllLines(proc.resolve("status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
