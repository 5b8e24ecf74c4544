package io.tallow.check.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free loopback ports. */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes a dead node's port.
  private static final int LOWEST = 28_500;
  private static final int HIGHEST = 32_700;

  private Ports() {}

  /** The first of {@code count} consecutive ports that are free now. */
  public static int freeRange(int count) throws IOException {
    for (int attempt = 0; attempt < 200; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
      if (IntStream.range(first, first + count).allMatch(Ports::isFree)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports from " + LOWEST + " to " + HIGHEST);
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
