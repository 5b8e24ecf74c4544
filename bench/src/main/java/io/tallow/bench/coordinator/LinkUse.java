package io.tallow.bench.coordinator;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one process has sent and received, as the kernel counts it for each open connection. That
 * includes acknowledgements, keep-alives and TLS, which no counter in the process would see.
 */
record LinkUse(long atNanos, Map<String, Counts> connections) {
  /** Those of IPv4 and of TCP with timestamps. */
  private static final int HEADER_BYTES = 52;

  private static final Pattern COUNT =
      Pattern.compile(" (?:segs_(?:in|out)|(bytes)_(?:sent|received)):(\\d+)");

  /** Of both directions together. */
  record Counts(long packets, long payloadBytes) {}

  /** Of both directions together, with the packets' headers. */
  record Rate(long packets, double megabits) {}

  static LinkUse of(long pid) throws IOException {
    String sockets = Programs.run(List.of("ss", "-HOntip", "state", "established"));
    return parse(System.nanoTime(), sockets, pid);
  }

  static LinkUse parse(long atNanos, String sockets, long pid) {
    Map<String, Counts> connections = new HashMap<>();
    for (String line : sockets.lines().filter(l -> l.contains(",pid=" + pid + ",")).toList()) {
      long packets = 0;
      long bytes = 0;
      for (Matcher count = COUNT.matcher(line); count.find(); ) {
        if (count.group(1) == null) {
          packets += Long.parseLong(count.group(2));
        } else {
          bytes += Long.parseLong(count.group(2));
        }
      }
      String[] columns = line.split(" +", 5);
      connections.put(columns[2] + " " + columns[3], new Counts(packets, bytes));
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
