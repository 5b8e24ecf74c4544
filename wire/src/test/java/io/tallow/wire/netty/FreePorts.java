package io.tallow.wire.netty;

import io.tallow.wire.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Hands out loopback ports below the ephemeral range, so that a stopped node's stays free. */
public final class FreePorts {
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(6_000, 9_000));

  /** Holding the UDP port of the same number keeps the tests of other processes off a port. */
  private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

  private FreePorts() {}

  public static Address next() {
    int port = NEXT.getAndIncrement();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try {
      CLAIMS.add(new DatagramSocket(port, loopback));
      new ServerSocket(port, 1, loopback).close();
      return new Address(loopback.getHostAddress(), port);
    } catch (IOException taken) {
      return next();
    }
  }
}
