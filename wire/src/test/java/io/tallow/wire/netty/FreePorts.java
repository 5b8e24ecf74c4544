package io.tallow.wire.netty;

import io.tallow.wire.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Hands out loopback ports below the ephemeral range, so that a stopped node's stays free. */
public final class FreePorts {
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(6_000, 9_000));

  private FreePorts() {}

  public static Address next() {
    try (var socket =
        new ServerSocket(NEXT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
      return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    } catch (IOException taken) {
      return next();
    }
  }
}
