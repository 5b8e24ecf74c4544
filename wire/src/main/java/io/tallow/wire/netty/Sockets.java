package io.tallow.wire.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.HashMap;
import java.util.Map;

/** Picks epoll where it exists and NIO elsewhere, and sets the options of sockets between nodes. */
public final class Sockets {
  /** The most that may wait to be sent on one connection before calls are refused. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final boolean EPOLL = Epoll.isAvailable();

  /** A fresh attempt finds a healed network sooner than the kernel's doubling retries do. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1_500;

  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 4_000;

  private static final int BACKLOG = 4096;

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

  static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Bootstrap client(NettyLoop loop) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop.eventLoop())
            .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
            .option(ChannelOption.ALLOCATOR, loop.buffers)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    options().forEach(bootstrap::option);
    return bootstrap;
  }

  static ServerBootstrap server(NettyLoop loop) {
    ServerBootstrap bootstrap = listener(loop);
    options().forEach(bootstrap::childOption);
    return bootstrap;
  }

  /** Gives a loop a connection that another loop has accepted. */
  static void adopt(Channel accepted, NettyLoop loop) {
    accepted.config().setAllocator(loop.buffers).setOptions(Map.copyOf(options()));
    loop.eventLoop().register(accepted);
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
      put(options, EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
      // Sooner than the half minute after which firewalls and tunnels may forget an idle path.
      put(options, EpollChannelOption.TCP_KEEPIDLE, 20);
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
