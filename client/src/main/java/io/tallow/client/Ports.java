package io.tallow.client;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports. A node's port looks free until the node has started, and again while
 * it is down, so each port handed out is claimed against other processes by holding the UDP port of
 * the same number.
 */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes a dead node's port.
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 18_400;

  /** Older claims lapse, so that a long series of clusters does not use up the ports. */
  private static final int MAX_CLAIMED_PORTS = 256;

  private static final Deque<DatagramSocket> CLAIMS = new ArrayDeque<>();

  /** Ranges that follow one another leave the long gaps that large clusters need. */
  private static int next = HIGHEST;

  private Ports() {}

  /** The first of {@code count} consecutive ports that are free now. */
  public static synchronized int freeRange(int count) throws IOException {
    while (!CLAIMS.isEmpty() && CLAIMS.size() + count > MAX_CLAIMED_PORTS) {
      CLAIMS.removeFirst().close();
    }
    for (int attempt = 0; attempt < 200; attempt++) {
      int first =
          attempt == 0 && next + count < HIGHEST
              ? next
              : ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
      if (claim(first, count)) {
        next = first + count;
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports from " + LOWEST + " to " + HIGHEST);
  }

  private static boolean claim(int first, int count) {
    List<DatagramSocket> claims = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        claims.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (IOException taken) {
      claims.forEach(DatagramSocket::close);
      return false;
    }
    CLAIMS.addAll(claims);
    return true;
  }
}
