package io.tallow.bench.coordinator;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one process has sent and received, as the kernel counts it for each open connection. That
 * includes acknowledgements, keep-alives and TLS, which no counter in the process would see.
 */
record LinkUse(long atNanos, Map<String, Counts> connections) {
  /** Those of IPv4 and of TCP with timestamps. */
  private static final int HEADER_BYTES = 52;

  private static final Pattern INODE = Pattern.compile(" ino:(\\d+)");
  private static final Pattern COUNT =
      Pattern.compile(" (?:segs_(?:in|out)|(bytes)_(?:sent|received)):(\\d+)");

  /** Of both directions together. */
  record Counts(long packets, long payloadBytes) {}

  /** Of both directions together, with the packets' headers. */
  record Rate(long packets, double megabits) {}

  static LinkUse of(long pid) throws IOException {
    // To name the processes itself, ss would go through the open files of the whole machine.
    String sockets = Programs.run(List.of("ss", "-HOntie", "state", "established"));
    return parse(System.nanoTime(), sockets, openFilesOf(pid));
  }

  private static Set<String> openFilesOf(long pid) throws IOException {
    Set<String> names = new HashSet<>();
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          names.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has been closed meanwhile.
        }
      }
    }
    return names;
  }

  static LinkUse parse(long atNanos, String sockets, Set<String> openFiles) {
    Map<String, Counts> connections = new HashMap<>();
    for (String line : sockets.lines().toList()) {
      Matcher inode = INODE.matcher(line);
      if (!inode.find() || !openFiles.contains("socket:[" + inode.group(1) + "]")) {
        continue;
      }
      long packets = 0;
      long bytes = 0;
      for (Matcher count = COUNT.matcher(line); count.find(); ) {
        if (count.group(1) == null) {
          packets += Long.parseLong(count.group(2));
        } else {
          bytes += Long.parseLong(count.group(2));
        }
      }
      connections.put(inode.group(1), new Counts(packets, bytes));
    }
    return new LinkUse(atNanos, connections);
  }

  /** For each second. It misses what a connection carried before it was closed. */
  Rate since(LinkUse earlier) {
    long packets = 0;
    long bytes = 0;
    for (var connection : connections.entrySet()) {
      Counts before = earlier.connections.getOrDefault(connection.getKey(), new Counts(0, 0));
      packets += connection.getValue().packets - before.packets;
      bytes += connection.getValue().payloadBytes - before.payloadBytes;
    }
    double seconds = (atNanos - earlier.atNanos) / 1e9;
    return new Rate(
        Math.round(packets / seconds), 8e-6 * (bytes + HEADER_BYTES * packets) / seconds);
  }
}
