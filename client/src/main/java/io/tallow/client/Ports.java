package io.tallow.client;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports. A node's port looks free until the node has started, and again while
 * it is down, so each port handed out is claimed against other processes by holding the UDP port of
 * the same number.
 *
 * <p>Linux may give the same numbers to outgoing connections, depending on a setting. It passes
 * over a port that a socket is bound to, though a server can still listen there. So such a port is
 * held by a bound socket too.
 */
public final class Ports {
  // Below the usual range for outgoing connections.
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 18_400;

  /** Older claims lapse, so that a long series of clusters does not use up the ports. */
  private static final int MAX_CLAIMED_PORTS = 256;

  private static final Deque<Claim> CLAIMS = new ArrayDeque<>();

  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private record Claim(DatagramSocket againstPickers, Socket againstConnections) {
    void close() throws IOException {
      againstPickers.close();
      againstConnections.close();
    }
  }

  /** Ranges that follow one another leave the long gaps that large clusters need. */
  private static int next = HIGHEST;

  private Ports() {}

  /** The first of {@code count} consecutive ports that are free now. */
  public static int freeRange(int count) throws IOException {
    return freeRange(count, firstOutgoingPort());
  }

  private static int firstOutgoingPort() throws IOException {
    return Files.isReadable(OUTGOING_RANGE)
        ? Integer.parseInt(Files.readAllLines(OUTGOING_RANGE).getFirst().split("\\s+", 2)[0])
        : Integer.MAX_VALUE;
  }

  static synchronized int freeRange(int count, int firstOutgoing) throws IOException {
    while (!CLAIMS.isEmpty() && CLAIMS.size() + count > MAX_CLAIMED_PORTS) {
      CLAIMS.removeFirst().close();
    }
    for (int attempt = 0; attempt < 200; attempt++) {
      int first =
          attempt == 0 && next + count < HIGHEST
              ? next
              : ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
      if (claim(first, count, firstOutgoing)) {
        next = first + count;
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports from " + LOWEST + " to " + HIGHEST);
  }

  private static boolean claim(int first, int count, int firstOutgoing) throws IOException {
    List<Claim> claims = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        claims.add(new Claim(new DatagramSocket(address), new Socket()));
        new ServerSocket(port, 1, address.getAddress()).close();
        if (port >= firstOutgoing) {
          claims.getLast().againstConnections().setReuseAddress(true);
          claims.getLast().againstConnections().bind(address);
        }
      }
    } catch (IOException taken) {
      for (Claim claim : claims) {
        claim.close();
      }
      return false;
    }

    CLAIMS.addAll(claims);
    return true;
  }
}
