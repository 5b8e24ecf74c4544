package io.tallow.check.scenario;

import io.tallow.check.client.Folders;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.NodeProcess;
import io.tallow.check.faults.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** What each role's processes hold, as the operating system sees it. */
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
        usage.merge(role + " open files", files.count(), Long::sum);
      }
    }
    return usage;
  }

  private static long residentKilobytes(Path proc) throws IOException {
    return Files.readAllLines(proc.resolve("status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
