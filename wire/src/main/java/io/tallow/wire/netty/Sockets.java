package io.tallow.wire.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Picks epoll where it exists and NIO elsewhere, and sets the options of sockets between nodes. */
public final class Sockets {
  /** The most that may wait to be sent on one connection before calls are refused. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final boolean EPOLL = Epoll.isAvailable();

  /** A fresh attempt finds a healed network sooner than the kernel's doubling retries do. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1_500;

  /** A connection between nodes closes once sent data has waited this long to be acknowledged. */
  static final Duration UNACKNOWLEDGED_LIMIT = Duration.ofSeconds(4);

  /**
   * A caller sends {@link KeepAlives} more often, so the kernel's only find those that are gone.
   */
  private static final int ABANDONED_SECONDS = 300;

  /** Sooner than the half minute after which firewalls and tunnels may forget an idle path. */
  private static final int IDLE_SECONDS = 20;

  private static final int PROBE_SECONDS = 5;

  private static final int LONGEST_SILENCE_MILLIS = 35_000;

  /** Caps the kernel's pauses between retries. Linux has it from 6.15 on. */
  private static final IntegerUnixChannelOption TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", /* level= */ 6, /* optname= */ 44);

  private static final int BACKLOG = 4096;

  private static final Map<ChannelOption<Object>, Object> OPTIONS = Map.copyOf(options());

  private Sockets() {}

  /** Returns a bootstrap for a listening socket, with no options for its connections yet. */
  public static ServerBootstrap listener(NettyLoop loop) {
    // Netty would accept one a turn, and on a busy loop leave the rest waiting for seconds.
    var acceptAll =
        new ServerChannelRecvByteBufAllocator()
            .respectMaybeMoreData(false)
            .maxMessagesPerRead(BACKLOG);
    return new ServerBootstrap()
        .group(loop.eventLoop())
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .option(ChannelOption.RECVBUF_ALLOCATOR, acceptAll)
        .childOption(ChannelOption.ALLOCATOR, loop.buffers);
  }

  /**
   * Closes a client's connection within about 40 s of the loss of its host, and not in hours.
   *
   * <p>Keep-alive rests while data waits to be sent, and TCP_USER_TIMEOUT would hit slow readers.
   * So this goes by how long the host has been silent. The host of a client that reads nothing
   * answers only the kernel's probes of its full window, whose pauses grow to two minutes. Where
   * they cannot be capped, such a client may be alive, and is closed only if it holds up others.
   */
  public static void closeWhenPeerVanishes(Channel connection, BooleanSupplier holdsUpOthers) {
    if (!(connection instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return;
    }
    socket.config().setTcpKeepIdle(IDLE_SECONDS).setTcpKeepIntvl(PROBE_SECONDS).setTcpKeepCnt(4);
    boolean probesOften = capPauses(socket);
    Runnable check =
        () -> {
          EpollTcpInfo state = socket.tcpInfo();
          if (Math.min(state.lastAckRecv(), state.lastDataRecv()) >= LONGEST_SILENCE_MILLIS
              && (probesOften || state.retransmits() > 0 || holdsUpOthers.getAsBoolean())) {
            socket.close();
          }
        };
    Future<?> checks =
        socket
            .eventLoop()
            .scheduleWithFixedDelay(check, PROBE_SECONDS, PROBE_SECONDS, TimeUnit.SECONDS);
    socket.closeFuture().addListener(_ -> checks.cancel(false));
  }

  /**
   * Nothing may be sent between a hello and its answer, so the kernel's probes must then show that
   * the other end has lost the connection.
   */
  static void awaitGreeting(Channel connection, boolean awaits) {
    if (connection instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setTcpKeepIdle(awaits ? 1 : ABANDONED_SECONDS);
    }
  }

  private static boolean capPauses(EpollSocketChannel socket) {
    try {
      return socket.config().setOption(TCP_RTO_MAX_MS, PROBE_SECONDS * 1000);
    } catch (ChannelException unknownOption) {
      return false;
    }
  }

  static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Makes a socket to call from. A node does so too seldom for the code to be compiled, and a
   * bootstrap would run much more of it.
   */
  static Channel client(NettyLoop loop) {
    Channel channel = EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    configure(channel, loop).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    return channel;
  }

  static ServerBootstrap server(NettyLoop loop) {
    ServerBootstrap bootstrap = listener(loop);
    OPTIONS.forEach(bootstrap::childOption);
    return bootstrap;
  }

  /** Gives a loop a connection that another loop has accepted. */
  static void adopt(Channel accepted, NettyLoop loop) {
    configure(accepted, loop);
    loop.eventLoop().register(accepted);
  }

  private static ChannelConfig configure(Channel channel, NettyLoop loop) {
    ChannelConfig config = channel.config().setAllocator(loop.buffers);
    try {
      OPTIONS.forEach(config::setOption);
    } catch (RuntimeException failure) {
      channel.unsafe().closeForcibly();
      throw failure;
    }
    return config;
  }

  private static Map<ChannelOption<Object>, Object> options() {
    Map<ChannelOption<Object>, Object> options = new HashMap<>();
    put(options, ChannelOption.TCP_NODELAY, true);
    put(options, ChannelOption.SO_KEEPALIVE, true);
    put(
        options,
        ChannelOption.RECVBUF_ALLOCATOR,
        new AdaptiveRecvByteBufAllocator(2048, 8192, 1 << 19));
    put(
        options,
        ChannelOption.WRITE_BUFFER_WATER_MARK,
        new WriteBufferWaterMark(MAX_QUEUED_BYTES * 3 / 4, MAX_QUEUED_BYTES));
    if (EPOLL) {
      put(options, EpollChannelOption.TCP_USER_TIMEOUT, (int) UNACKNOWLEDGED_LIMIT.toMillis());
      put(options, EpollChannelOption.TCP_KEEPIDLE, ABANDONED_SECONDS);
      put(options, EpollChannelOption.TCP_KEEPINTVL, 2);
    }
    return options;
  }

  @SuppressWarnings("unchecked") // The signature has checked that the value suits the option.
  private static <T> void put(
      Map<ChannelOption<Object>, Object> options, ChannelOption<T> option, T value) {
    options.put((ChannelOption<Object>) option, value);
  }
}
