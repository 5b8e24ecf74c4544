package io.tallow.wire.netty;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when one loop's connections send a <em>keep-alive</em>: a frame that the receiver
 * ignores. Its kernel acknowledges the frame, or resets a connection that it does not know. So a
 * keep-alive holds a path open, and ends a connection whose other end is gone.
 *
 * <p>The kernel's own keep-alives do not serve here. Its timers are coarse, so thousands leave at
 * once. It sends one for each connection, from both ends, and closes the connection if one is lost.
 * A frame is sent again until it arrives, like any data.
 */
final class KeepAlives {
  /** With its jitter, sooner than the half minute after which a tunnel may forget an idle host. */
  private static final long HOST_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long JITTER_NANOS = Duration.ofSeconds(10).toNanos();

  /** Firewalls and load balancers forget an idle connection after four minutes or more. */
  private static final long CONNECTION_NANOS = Duration.ofMinutes(2).toNanos();

  private static final Duration WAITING = Duration.ofSeconds(1);

  /** The calling end of a connection. */
  interface Connection {
    boolean hasCalls();

    /** When it last sent a call or a keep-alive. */
    long sentAt();

    void sendKeepAlive();
  }

  private final Loop loop;
  private final Map<String, Host> hosts = new HashMap<>();

  KeepAlives(Loop loop) {
    this.loop = loop;
  }

  /** Looks after a connection until it is {@link Kept#closed}. */
  Kept keep(String hostName, Connection connection) {
    Host host = hosts.get(hostName);
    if (host == null) {
      host = new Host(hostName);
      hosts.put(hostName, host);
      host.lookAfter(loop.nanoTime());
    }
    var kept = new Kept(host, connection);
    host.connections.add(kept);
    return kept;
  }

  private final class Host {
    final String name;
    final List<Kept> connections = new ArrayList<>(2);

    Host(String name) {
      this.name = name;
    }

    void lookAfter(long sentAt) {
      long due = sentAt + HOST_NANOS + loop.random().nextLong(JITTER_NANOS);
      loop.schedule(Duration.ofNanos(due - loop.nanoTime()), this::look);
    }

    void look() {
      if (connections.isEmpty()) {
        hosts.remove(name);
        return;
      }
      long now = loop.nanoTime();
      for (Kept kept : connections) {
        kept.sendIfSilent(kept.connection.hasCalls() ? HOST_NANOS : CONNECTION_NANOS, now);
      }
      connections.sort(Comparator.comparingLong(kept -> kept.silence(now)));
      if (connections.getFirst().silence(now) >= HOST_NANOS) {
        connections.getLast().sendIfSilent(HOST_NANOS, now);
        lookAfter(now);
      } else {
        lookAfter(connections.getFirst().connection.sentAt());
      }
    }
  }

  /** One connection's share. */
  final class Kept {
    private final Host host;
    private final Connection connection;
    private boolean isWatchingCalls;
    private boolean isTested;
    private long testedAt;

    private Kept(Host host, Connection connection) {
      this.host = host;
      this.connection = connection;
    }

    /**
     * Tests the connection each second while calls wait on it. This is for one that carries no
     * pings, where nothing else would show a caller that the other end is gone.
     */
    void watchCalls() {
      if (!isWatchingCalls) {
        isWatchingCalls = true;
        loop.schedule(WAITING, this::lookAtCalls);
      }
    }

    private void lookAtCalls() {
      isWatchingCalls = connection.hasCalls();
      if (isWatchingCalls) {
        long now = loop.nanoTime();
        sendIfSilent(WAITING.toNanos(), now);
        loop.schedule(WAITING.minusNanos(silence(now)), this::lookAtCalls);
      }
    }

    /** If a keep-alive has ended it, the host's other idle connections are likely dead too. */
    void closed() {
      host.connections.remove(this);
      long now = loop.nanoTime();
      if (isTested && now - testedAt < 2 * Sockets.UNACKNOWLEDGED_LIMIT.toNanos()) {
        host.connections.forEach(other -> other.sendIfSilent(HOST_NANOS, now));
      }
    }

    private long silence(long now) {
      return Math.max(0, now - connection.sentAt());
    }

    private void sendIfSilent(long nanos, long now) {
      if (silence(now) >= nanos) {
        isTested = true;
        testedAt = now;
        connection.sendKeepAlive();
      }
    }
  }
}
